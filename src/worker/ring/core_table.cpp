#include "worker/ring/core_table.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <tuple>

#include "task/task_priority.h"

namespace neap {

void CoreTable::reset_use(uint32_t index) {
  set_use(index, {});
  index_end_ = std::max(index_end_.load(), index + 1);
}

void CoreTable::set_use(uint32_t index, CoreUse use, uint64_t cpu_mask) {
  Entry& entry = entries_[index % entries_.size()];
  entry.use.store(use, std::memory_order_relaxed);
  entry.cpu_mask.store(cpu_mask, std::memory_order_relaxed);
}

uint64_t CoreTable::get_busy_cpu_mask() const {
  uint64_t cpu_mask = 0;
  for (size_t index = get_index_end(); index-- > 0;) {
    cpu_mask |= entries_[index].cpu_mask.load(std::memory_order_relaxed);
  }
  return cpu_mask;
}

CpuClaims CoreTable::compute_claims(uint32_t index, uint8_t priority) const {
  CpuClaims claims;
  uint64_t shared_mask = 0;
  std::tuple<bool, int, int> yielding_rank;
  for (size_t other_index = get_index_end(); other_index-- > 0;) {
    const CoreUse use = entries_[other_index].use.load(std::memory_order_relaxed);
    const uint64_t cpu_mask = other_index == index ? 0 : entries_[other_index].cpu_mask.load(std::memory_order_relaxed);
    shared_mask |= claims.busy_mask & cpu_mask;
    claims.busy_mask |= cpu_mask;
    if (cpu_mask == 0 || use.phase == WorkerPhase::kSerial) {
      continue;
    }
    const bool is_split = use.running_thread_count > 1;
    const bool may_pause = is_split || (use.priority <= kMaxBackfillPriority && priority > kMaxBackfillPriority);
    claims.has_loop |= use.phase == WorkerPhase::kInLoop;
    claims.certain_mask |= cpu_mask;
    claims.firm_mask |= may_pause && use.priority < priority ? 0 : cpu_mask;
    if (const std::tuple<bool, int, int> rank(is_split, -use.priority, use.running_thread_count);
        may_pause && (claims.yielding_mask == 0 || rank > yielding_rank)) {
      claims.yielding_mask = cpu_mask;
      yielding_rank = rank;
    }
  }
  claims.yielding_mask &= ~shared_mask;
  return claims;
}

ThreadLimits CoreTable::compute_limits(uint32_t index, uint8_t priority) const {
  const auto core_count = static_cast<int>(std::min<size_t>(core_count_, entries_.size()));
  ThreadLimits limits{core_count, core_count};
  int preceding_count = 0;  // The tasks that keep their cores if this one, as backfill, can pause instead.
  bool has_foreground = false;
  const size_t index_end = get_index_end();
  for (size_t other_index = 0; other_index < index_end; ++other_index) {
    const CoreUse use = entries_[other_index].use.load(std::memory_order_relaxed);
    if (other_index != index && use.running_thread_count > 0) {
      const int claimed_count = std::max(use.useful_thread_count, use.running_thread_count);
      limits.start_count -= use.priority > priority ? claimed_count : use.running_thread_count;
      limits.keep_count -= use.priority > priority ? claimed_count : 1;
      // The threads of a lower priority will pause.
      limits.start_count += use.priority < priority ? use.running_thread_count - 1 : 0;
      has_foreground |= use.priority > kMaxBackfillPriority;
      // The order is that of CpuClaims::yielding_mask.
      const bool pauses_first = use.phase == WorkerPhase::kInLoop &&
                                std::pair(use.priority, size_t{index}) < std::pair(priority, other_index);
      preceding_count += pauses_first || use.phase == WorkerPhase::kPaused ? 0 : 1;
    }
  }
  if (priority <= kMaxBackfillPriority && has_foreground && preceding_count >= core_count) {
    return {0, 0};
  }
  return {std::max(limits.start_count, 1), std::max(limits.keep_count, 1)};
}

void CoreTable::wait_for_wake(uint32_t wake_count, std::chrono::nanoseconds timeout) {
  const timespec time{.tv_nsec = timeout.count()};
  ::syscall(SYS_futex, &wake_count_, FUTEX_WAIT, wake_count, &time);
}

void CoreTable::wake_paused_loops() {
  auto idle_count = static_cast<int>(std::min<size_t>(core_count_, entries_.size()));
  bool has_paused_loop = false;
  for (size_t index = get_index_end(); index-- > 0;) {
    const CoreUse use = entries_[index].use.load(std::memory_order_relaxed);
    has_paused_loop |= use.phase == WorkerPhase::kPaused;
    idle_count -= use.running_thread_count > 0 && use.phase != WorkerPhase::kPaused ? 1 : 0;
  }
  if (has_paused_loop && idle_count > 0) {
    ++wake_count_;
    ::syscall(SYS_futex, &wake_count_, FUTEX_WAKE, idle_count);
  }
}

}  // namespace neap
