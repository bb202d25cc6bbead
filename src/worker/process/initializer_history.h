#pragma once

#include <algorithm>
#include <cstdint>
#include <map>

namespace neap {

/// One run of the initializer of a static local. Times are in ticks of the time-stamp counter, of which there are 2 to
/// 4 in a nanosecond, and digests are those of TrackedMemory.
struct InitializerRun {
  const void* guard = nullptr;
  uint64_t digest_before = 0;
  uint64_t digest_after = 0;
  uint64_t duration_ticks = 0;
};

/// What is known of the runs of one initializer from one state of the module's variables.
class InitializerRecord {
 public:
  void add_run(const InitializerRun& run) {
    has_varied_ = has_varied_ || (run_count_ > 0 && run.digest_after != digest_after_);
    digest_after_ = run.digest_after;
    min_duration_ticks_ = std::min(min_duration_ticks_, run.duration_ticks);
    ++run_count_;
  }

  /// Whether two runs gave different values, so that the value may depend on the task.
  bool has_varied() const { return has_varied_; }

  /// Returns the time that repeating the initializer has cost, or 0 if it is short enough for every call to run. The
  /// shortest run stands for all, because a worker can be preempted for long.
  uint64_t get_repetition_ticks() const {
    constexpr uint64_t kMaxShortRunTicks = 4096;
    return run_count_ > 1 && min_duration_ticks_ > kMaxShortRunTicks ? (run_count_ - 1) * min_duration_ticks_ : 0;
  }

 private:
  uint64_t digest_after_ = 0;
  uint64_t min_duration_ticks_ = UINT64_MAX;
  uint64_t run_count_ = 0;
  bool has_varied_ = false;
};

/// By InitializerRun::guard and InitializerRun::digest_before.
using InitializerHistory = std::map<std::pair<const void*, uint64_t>, InitializerRecord>;

}  // namespace neap
