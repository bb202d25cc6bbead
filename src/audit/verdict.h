// Attributes a mismatch to a site or to the module, from repeated runs of the task.
#pragma once

#include <map>
#include <set>

#include "catalog/catalog_protocol.h"
#include "membership/view.h"

namespace neap {

/// The result digests of the runs on each site. No set is empty, and there are at least two sites and two digests.
using DigestsBySite = std::map<SiteId, std::multiset<uint64_t>>;

struct Verdict {
  catalog::AuditFinding finding = catalog::AuditFinding::kUndecided;
  SiteId faulty_site = kNoSite;
  uint32_t wrong_run_count = 0;

  bool operator==(const Verdict&) const = default;
};

/// A site is at fault only if two sites have computed one result, and no other site has ever computed another.
/// `committed_digest` is that of the result that the program has used.
Verdict judge_results(const DigestsBySite& digests, uint64_t committed_digest);

}  // namespace neap
