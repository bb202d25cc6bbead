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
  std::map<SiteId, uint32_t> wrong_run_counts;  ///< By faulty site.

  bool operator==(const Verdict&) const = default;
};

inline constexpr size_t kMaxDisputeSiteCount = 5;

/// One site is at fault if two sites have computed one result, and no other site has ever computed another. Two are if
/// three others have always computed one result, and they never.
/// `committed_digest` is that of the result that the program has used.
Verdict judge_results(const DigestsBySite& digests, uint64_t committed_digest);
/// Returns whether the runs of further sites could show that two sites are at fault, and not the module.
bool may_have_two_faulty_sites(const DigestsBySite& digests);

}  // namespace neap
