#include "repetition/audit/verdict.h"

namespace neap {
namespace {

/// Returns the number of sites that have computed each digest.
std::map<uint64_t, size_t> count_sites(const DigestsBySite& digests) {
  std::map<uint64_t, size_t> site_counts;
  for (const auto& [site, site_digests] : digests) {
    for (const uint64_t digest : std::set(site_digests.begin(), site_digests.end())) {
      ++site_counts[digest];
    }
  }
  return site_counts;
}

bool is_consistent(const DigestsBySite::value_type& entry) { return *entry.second.begin() == *entry.second.rbegin(); }

}  // namespace

Verdict judge_results(const DigestsBySite& digests, uint64_t committed_digest) {
  using enum catalog::AuditFinding;
  for (const auto& [digest, site_count] : count_sites(digests)) {
    Verdict verdict{digest == committed_digest ? kConfirmed : kWrongResult};
    for (const auto& [site, site_digests] : digests) {
      if (const size_t wrong_run_count = site_digests.size() - site_digests.count(digest); wrong_run_count > 0) {
        verdict.wrong_run_counts[site] = static_cast<uint32_t>(wrong_run_count);
      }
    }
    const size_t faulty_count = verdict.wrong_run_counts.size();
    if (site_count > faulty_count && (faulty_count == 1 || site_count + faulty_count == digests.size())) {
      return verdict;
    }
  }
  // Of only two sites, one that agrees with itself may be healthy, and the other faulty.
  return {digests.size() == 2 && std::ranges::any_of(digests, is_consistent) ? kUndecided : kImpureModule};
}

bool may_have_two_faulty_sites(const DigestsBySite& digests) {
  const std::map<uint64_t, size_t> site_counts = count_sites(digests);
  return digests.size() == 3 && std::ranges::any_of(digests, [&](const auto& entry) {
           return is_consistent(entry) && site_counts.at(*entry.second.begin()) == 1;
         });
}

}  // namespace neap
