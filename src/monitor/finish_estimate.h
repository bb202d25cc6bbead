// Predicts when running programs end (journal/finish-estimates.md).
//
// A program's remaining work is its remaining units at the cost of its *recent* ones. Until it has run enough, that
// cost comes from its *peers*, the concurrent programs with the same unit type. It keeps the cores that it has had
// recently, and in a busy pool, the cores of a program that ends pass to those with the earliest deadline.
// There, programs with one deadline that have declared their rounds divide their cores as in round_sharing.h.
#pragma once

#include <neap/history.h>

#include <span>

namespace neap {

struct PoolLoad {
  double core_count = 0;
  double busy_core_count = 0;  ///< At one instant.
  size_t site_count = 0;
  int64_t last_end_age_ms = INT64_MAX;  ///< Since any program ended.
  double min_half_core_count = 0;       ///< A lower bound on the cores that one run of a verified program may use.
};

/// The times are from now. If unknown, the minimum is 0 and the others are infinite.
struct FinishEstimate {
  double min_remaining_ms = 0;
  double expected_remaining_ms = 0;
  double max_remaining_ms = 0;
  double core_count = 0;  ///< The program's recent mean use.
  // The range that is shown. It also allows for a cost or a share of the cores that differs from the prediction.
  double earliest_remaining_ms = 0;
  double latest_remaining_ms = 0;
  double min_run_time_ms = 0;  ///< A lower bound on the remaining run time of its tasks, whatever cores it gets.
};

/// Returns an estimate for each of `programs`, which are in order of priority.
std::vector<FinishEstimate> estimate_finishes(std::span<const OpenProgram> programs,
                                              std::span<const ProgramInfo> ended_programs, const PoolLoad& pool);

}  // namespace neap
