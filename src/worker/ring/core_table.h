// How the workers of a site divide its cores among their threads, with no message to the site.
//
// Each worker publishes how many threads it runs and how many it could use. Every task has one core. The other cores
// go to the parallel loops of the highest priority, and among equal ones to the first that takes them.
//
// A site may start more tasks than it has cores, if the surplus is backfill. The loops of the lowest priority then
// pause, until the site wakes them at the end of another task.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <cstdint>

namespace neap {

/// Outside loops, a worker does not notice when the kernel moves it to another CPU.
enum class WorkerPhase : uint8_t { kSerial, kInLoop, kWaking, kPaused };

struct alignas(uint32_t) CoreUse {
  uint8_t running_thread_count = 0;
  uint8_t useful_thread_count = 0;
  uint8_t priority = 0;  ///< See Task::priority.
  WorkerPhase phase = WorkerPhase::kSerial;
};

struct ThreadLimits {
  /// A worker starts further threads while it runs fewer than this.
  int start_count = 1;
  /// It pauses threads while it runs more than this. Only that of backfill can be 0.
  int keep_count = 1;
};

/// The CPUs of the other workers' threads, as one worker sees them.
struct CpuClaims {
  uint64_t busy_mask = 0;
  uint64_t certain_mask = 0;  ///< Those that cannot be out of date.
  uint64_t firm_mask = 0;     ///< Those of `certain_mask` whose threads do not pause for this worker.
  /// Those of the loop that is the first to give up a core, unless a further thread already waits for them.
  uint64_t yielding_mask = 0;
  bool has_loop = false;
};

/// In memory that a site shares with all of its workers. All zeros is the initial state. A race or a stray write
/// affects only speed.
class CoreTable {
 public:
  void set_core_count(uint32_t core_count) { core_count_ = core_count; }
  uint32_t get_core_count() const { return core_count_; }
  /// For the site, before it starts worker `index` and after that has ended.
  void reset_use(uint32_t index);
  /// `cpu_mask` has the CPUs on which the worker's threads were last seen.
  void set_use(uint32_t index, CoreUse use, uint64_t cpu_mask = 0);
  uint64_t get_busy_cpu_mask() const;
  CpuClaims compute_claims(uint32_t index, uint8_t priority) const;
  ThreadLimits compute_limits(uint32_t index, uint8_t priority) const;

  /// A paused loop reads this before compute_limits(), and passes it to wait_for_wake(), so that it misses no wake-up.
  uint32_t get_wake_count() const { return wake_count_; }
  /// `timeout` is under 1 s.
  void wait_for_wake(uint32_t wake_count, std::chrono::nanoseconds timeout);
  /// For the site. Wakes one paused loop for each core that has no task.
  void wake_paused_loops();

 private:
  /// Workers write theirs for each task, so no two share a cache line.
  struct alignas(64) Entry {
    std::atomic<CoreUse> use;
    std::atomic<uint64_t> cpu_mask;
  };

  size_t get_index_end() const { return std::min<size_t>(index_end_, entries_.size()); }

  std::atomic<uint32_t> core_count_;
  std::atomic<uint32_t> index_end_;
  std::atomic<uint32_t> wake_count_;  ///< A futex.
  std::array<Entry, 2048> entries_;
};

}  // namespace neap
