// How the workers of a site divide its cores among their threads, with no message to the site.
//
// Each worker publishes how many threads it runs and how many it could use. Every running task has one core. The other
// cores go to the parallel loops of the highest priority, and among equal ones to the first that takes them.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

namespace neap {

struct alignas(uint32_t) CoreUse {
  uint8_t running_thread_count = 0;
  uint8_t useful_thread_count = 0;
  uint8_t priority = 0;  ///< See Task::priority.
};

struct ThreadLimits {
  /// A worker starts further threads while it runs fewer than this.
  int start_count = 1;
  /// It pauses threads while it runs more than this, which is at least `start_count`.
  int keep_count = 1;
};

/// In memory that a site shares with all of its workers. All zeros is the initial state. A race or a stray write
/// affects only speed.
class CoreTable {
 public:
  void set_core_count(uint32_t core_count) { core_count_ = core_count; }
  uint32_t get_core_count() const { return core_count_; }
  /// For the site, before it starts worker `index` and after that has ended.
  void reset_use(uint32_t index);
  void set_use(uint32_t index, CoreUse use) { uses_[index % uses_.size()].store(use, std::memory_order_relaxed); }
  ThreadLimits compute_limits(uint32_t index, uint8_t priority) const;

 private:
  std::atomic<uint32_t> core_count_;
  std::atomic<uint32_t> index_end_;
  std::array<std::atomic<CoreUse>, 2048> uses_;
};

}  // namespace neap
