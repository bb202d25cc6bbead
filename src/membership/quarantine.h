// The view counts the wrong results that audits have attributed to each site. A site with repeated ones is quarantined:
// it keeps its replicas and its vote, but runs no tasks until an operator readmits it. Its record outlives its
// membership, so neither a restart nor a leave ends a quarantine.
#pragma once

#include "membership/membership.h"

namespace neap {

bool is_quarantined(const View& view, SiteId site);
uint64_t count_wrong_results(const View& view, SiteId site);
/// Returns kNoSite if none of `sites` is quarantined.
SiteId find_quarantined_site(const View& view, const std::set<SiteId>& sites);

/// Counts a task of `module_digest` that `site` got wrong in `run_count` runs, and quarantines it if it has too many.
void record_wrong_result(Membership& membership, SiteId site, const Sha256Digest& module_digest, uint32_t run_count);
/// Forgets the wrong results of `site` in a module that may have caused them, unless the site is quarantined.
void dismiss_wrong_results(Membership& membership, SiteId site, const Sha256Digest& module_digest);
/// Forgets the wrong results of `site` and ends its quarantine, unless its record changes first.
void propose_readmission(Membership& membership, SiteId site);

}  // namespace neap
