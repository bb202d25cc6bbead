// The stored state of a verified program, and the rules for comparing its runs. See run_verifier.h for the protocol.
#pragma once

#include "catalog/site_partition.h"

namespace neap {

/// What a finished run has computed, and where.
struct RunResult {
  /// The `output_digest` of every failed run, since it depends on timing which task fails first.
  static constexpr Uid kFailureDigest{UINT64_MAX, UINT64_MAX};

  bool has_failed() const { return output_digest == kFailureDigest; }
  bool shares_site(const RunResult& other) const;

  Uid output_digest;
  std::set<SiteId> sites;  ///< Those that did run its tasks, whatever its filter was.
};

struct Verification {
  /// With three or more sites, so many pairs outvote one faulty site.
  static constexpr uint32_t kMaxDisagreementCount = 3;
  static constexpr uint32_t kMaxOverlapCount = 3;

  /// Of the runs that others have replaced, also those with no entry in `earlier_results`.
  struct Totals {
    uint32_t run_count = 0;
    uint64_t run_time_ns = 0;
    uint64_t units_per_run = 0;
  };

  bool is_optional = false;  ///< See Submission::is_verification_optional.
  SitePartition partition;
  std::set<SiteId> avoided_sites;  ///< Of the current pair: see select_avoided_sites().
  std::vector<RunResult> earlier_results;
  Totals earlier_totals;
  uint32_t disagreement_count = 0;  ///< The pairs on disjoint sites whose results differed.
  uint32_t overlap_count = 0;       ///< The pairs that had a site in common.
};

/// Returns whether two of `results` have `digest` and no site in common.
bool is_digest_confirmed(std::span<const RunResult> results, const Uid& digest);
bool are_results_equal(std::span<const RunResult> results);
/// Returns the sites that may have caused a difference between `results`, which end with those of the last pair.
/// If one site is faulty, either the next pair avoids it, or one of its runs confirms the right result, and the pair
/// after it does.
std::set<SiteId> select_avoided_sites(std::span<const RunResult> results);

}  // namespace neap
