#include "audit/verdict.h"

namespace neap {

Verdict judge_results(const DigestsBySite& digests, uint64_t committed_digest) {
  using enum catalog::AuditFinding;
  std::map<uint64_t, size_t> site_counts;
  for (const auto& [site, site_digests] : digests) {
    for (const uint64_t digest : std::set(site_digests.begin(), site_digests.end())) {
      ++site_counts[digest];
    }
  }
  for (const auto& [digest, site_count] : site_counts) {
    const auto count_wrong_runs = [expected = digest](const auto& entry) {
      return static_cast<uint32_t>(entry.second.size() - entry.second.count(expected));
    };
    if (site_count >= 2 && std::ranges::count_if(digests, count_wrong_runs) == 1) {
      const auto& faulty = *std::ranges::find_if(digests, count_wrong_runs);
      return {digest == committed_digest ? kConfirmed : kWrongResult, faulty.first, count_wrong_runs(faulty)};
    }
  }
  // Of only two sites, one that agrees with itself may be healthy, and the other faulty.
  const auto is_consistent = [](const auto& entry) { return *entry.second.begin() == *entry.second.rbegin(); };
  return {digests.size() == 2 && std::ranges::any_of(digests, is_consistent) ? kUndecided : kImpureModule};
}

}  // namespace neap
