// When a lineage log flushes (journal/flush-interval.md).
//
// A crash at time t after a flush repeats the logged tasks, and stalls the cores that wait for them. That loss grows in
// proportion to t. The sum of flushes and losses is least if each flush comes when the expected loss so far equals its
// cost, which is Young's formula:
//
//   crash_rate * age / 2 * (run_time + stalled cores * replay time) = state_bytes * cost of a byte
//
// Two corrections apply:
//   - A checkpoint flushes the log, and the attempt's end discards it. If either is due in under age / 2, a flush helps
//     only until then, so that time replaces age / 2.
//   - An attempt that is far from its end, and that shares the pool, has *slack*: other work fills its stall, and it
//     catches up afterwards. Only the replay time beyond the slack counts in full.
#pragma once

#include <optional>

#include "platform/platform.h"

namespace neap {

/// An idle log flushes at this age, which releases its inputs before their loans expire. It exceeds the
/// interval of checkpoints, which flush anyway.
inline constexpr Duration kMaxGenerationAge = std::chrono::seconds(45);
static_assert(kMaxGenerationAge < kDefaultSiteLimits.min_loan_time);

/// What a crash of the site would affect.
struct CrashExposure {
  double crash_rate = 0;          ///< See Shard::get_crash_rate().
  double coupled_core_count = 0;  ///< Those that run the attempt, if its tasks here exchange tokens with other shards.
  uint32_t worker_count = 0;
  size_t site_count = 1;          ///< Of the pool.
  double attempt_core_count = 0;  ///< Those that run the attempt.
  /// The part of their frames that the attempt's anchors here have yet to run. It is 1 if they report no progress.
  double remaining_fraction = 1;
};

/// The tasks that were logged since the last flush began.
struct LoggedWork {
  Duration age{};
  Duration run_time{};
  Duration critical_path_time{};  ///< Of their longest chain, on any number of cores.
  uint64_t log_bytes = 0;
};

/// The policy for one attempt in one shard. Its state is soft: without it, flushes come sooner.
class FlushPolicy {
 public:
  explicit FlushPolicy(const Platform& platform) : platform_(platform) {}

  /// Notes that a checkpoint flushes the log now.
  void record_checkpoint() { checkpoint_time_ = platform_.loop.get_time(); }
  /// `state_bytes` is what the flush would send. Each call also samples the attempt's progress.
  bool is_flush_due(const LoggedWork& work, uint64_t state_bytes, const CrashExposure& exposure);

 private:
  /// Extrapolates from the highest `remaining_fraction` so far. Returns nullopt if the attempt has not advanced since.
  std::optional<double> estimate_remaining_time_s(double remaining_fraction);
  /// Returns infinity if no checkpoint is expected.
  double estimate_checkpoint_delay_s() const;

  const Platform& platform_;
  std::optional<TimePoint> checkpoint_time_;
  double max_remaining_fraction_ = 0;
  TimePoint max_fraction_time_;
};

}  // namespace neap
