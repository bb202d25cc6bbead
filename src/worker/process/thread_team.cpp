#include "worker/process/thread_team.h"

#include <linux/futex.h>
#include <pthread.h>
#include <sys/syscall.h>
#include <unistd.h>
#include <x86gprintrin.h>

#include "worker/fiber.h"
#include "worker/running_call.h"

namespace neap {
namespace {

/// A site with N cores has N workers for each program, so this bounds its threads.
constexpr uint32_t kMaxThreadCount = 8;
constexpr size_t kStackGuardBytes = 1U << 20U;
constexpr timespec kPollInterval{.tv_nsec = 400'000};
/// Bounds the delay of a loop, since other tasks may never leave it a core.
constexpr int kMaxPollCount = 200;

}  // namespace

ThreadTeam::ThreadTeam(CoreTable& cores, uint32_t index, void (*initialize_thread)())
    : cores_(cores), index_(index), initialize_thread_(initialize_thread) {
  ranges_.reserve(kMaxThreadCount);
  pthread_attr_t attributes;
  ::pthread_attr_init(&attributes);
  ::pthread_attr_setstacksize(&attributes, kFiberStackBytes);
  ::pthread_attr_setguardsize(&attributes, kStackGuardBytes);
  const auto run_thread = [](void* team) -> void* { static_cast<ThreadTeam*>(team)->run_helper(); };
  Lock lock(mutex_);
  helpers_.reserve(kMaxThreadCount);
  size_t helper_count = 0;
  for (uint32_t count = 1; count < std::min(cores.get_core_count(), kMaxThreadCount); ++count) {
    pthread_t thread{};
    helper_count += ::pthread_create(&thread, &attributes, run_thread, this) == 0 ? 1 : 0;
  }
  ::pthread_attr_destroy(&attributes);
  caller_condition_.wait(lock, [&] { return helpers_.size() == helper_count; });
}

std::vector<pid_t> ThreadTeam::list_helper_threads() const {
  std::vector<pid_t> threads(helpers_.size());
  std::ranges::transform(helpers_, threads.begin(), &Helper::thread);
  return threads;
}

void ThreadTeam::mark_running(uint8_t priority) {
  priority_ = priority;
  cores_.set_use(index_, {1, 1, priority}, cpus_.get_current_cpu());
}

void ThreadTeam::run_loop(const abi::ParallelLoop& loop) {
  const ModuleCodeScope host_code(false);
  Lock lock(mutex_);
  loop_ = loop;
  poll_count_ = 0;
  loop_.min_range_length = std::max(loop.min_range_length, 1U);
  statistics_.useful_thread_count = std::clamp<uint32_t>(loop.part_count / loop_.min_range_length,
                                                         statistics_.useful_thread_count, helpers_.size() + 1);
  std::fegetenv(&floating_point_state_);
  allocation_policy_ = allocation_policy;
  allocation_policy_.allocated_bytes = 0;
  run_ranges({{}, this, 0, loop.part_count}, lock);
  caller_condition_.wait(lock, [this] { return running_count_ == helper_wake_count_; });
  // A helper that has not got a core yet must not delay the task.
  change_running_count(1 - running_count_);
  helper_wake_count_ = 0;
  for (Helper* helper : helpers_) {
    helper->state = Helper::State::kIdle;
  }
  mark_running(priority_);
  allocation_policy.allocated_bytes += allocation_policy_.allocated_bytes;
  is_loop_split_ = false;
}

void ThreadTeam::run_helper() {
  initialize_thread_();
  Lock lock(mutex_);
  Helper helper{::gettid()};
  helpers_.push_back(&helper);
  while (true) {
    helper.state = Helper::State::kIdle;
    helper.last_cpu = cpus_.get_current_cpu();
    if (ranges_.empty()) {
      caller_condition_.notify_one();
    }
    helper.condition.wait(lock, [&helper] { return helper.state == Helper::State::kWoken; });
    helper.state = Helper::State::kRunning;
    if (std::exchange(helper.bound_cpu, 0) != 0) {
      cpus_.unbind_thread(helper.thread);
    }
    record_elapsed_ticks();
    --helper_wake_count_;
    std::fesetenv(&floating_point_state_);
    allocation_policy = allocation_policy_;
    allocation_policy.allocated_bytes = 0;
    run_ranges(steal_range(), lock);
    allocation_policy_.allocated_bytes += allocation_policy.allocated_bytes;
  }
}

void ThreadTeam::run_ranges(Range range, Lock& lock) {
  ranges_.push_back(&range);
  while (range.count_unclaimed_parts() > 0) {
    range.first_part = range.next_part++;
    range.cpu = cpus_.get_current_cpu();
    range.claim_next_part = [](abi::PartRange* claiming_range) {
      auto& own_range = static_cast<Range&>(*claiming_range);
      return own_range.team->claim_part(own_range);
    };
    wake_threads(cores_.compute_limits(index_, priority_).start_count);
    lock.unlock();
    {
      const ModuleCodeScope module_code(true);
      loop_.run_range(loop_.closure, &range);
    }
    lock.lock();
    // To resume a paused range costs less than to start another.
    if (range.count_unclaimed_parts() == 0 && paused_count_ == 0 &&
        running_count_ <= cores_.compute_limits(index_, priority_).start_count) {
      range = steal_range();
    }
  }
  std::erase(ranges_, &range);
  change_running_count(-1);
  if (paused_count_ > 0) {
    wake_threads(std::min(running_count_ + 1,
                          std::max(cores_.compute_limits(index_, priority_).keep_count, 1) + helper_wake_count_));
  }
}

ThreadTeam::Range ThreadTeam::steal_range() {
  if (ranges_.empty()) {
    return {};
  }
  Range& victim = **std::ranges::max_element(ranges_, {}, &Range::count_unclaimed_parts);
  // The threads that were woken together get equal shares. The victim is still in the part that it claimed last.
  const uint32_t share = std::max((count_unclaimed_parts() + running_count_) / running_count_, loop_.min_range_length);
  const uint32_t length = std::min(share, (victim.count_unclaimed_parts() + 1) / 2);
  if (length < loop_.min_range_length) {
    return {};
  }
  victim.end_part -= length;
  return {{}, this, victim.end_part, victim.end_part + length};
}

bool ThreadTeam::claim_part(Range& range) {
  const ModuleCodeScope host_code(false);
  Lock lock(mutex_);
  const int thread_count = running_count_ - helper_wake_count_;
  const ThreadLimits limits = thread_count == 1 ? wait_for_core() : cores_.compute_limits(index_, priority_);
  if (range.count_unclaimed_parts() > 0 && thread_count > std::max(limits.keep_count, 1)) {
    ++paused_count_;
    range.cpu = 0;
    change_running_count(-1);
    pause_condition_.wait(lock, [this] { return pause_wake_count_ > 0; });
    --pause_wake_count_;
  }
  range.cpu = cpus_.get_current_cpu();
  if (range.count_unclaimed_parts() == 0) {
    return false;
  }
  ++range.next_part;
  wake_threads(limits.start_count);
  return true;
}

ThreadLimits ThreadTeam::wait_for_core() {
  ThreadLimits limits = cores_.compute_limits(index_, priority_);
  if (limits.keep_count == 0 && poll_count_ < kMaxPollCount) {
    change_running_count(-1);
    mark_sleeping();
    for (uint32_t word = 0; limits.keep_count == 0 && poll_count_ < kMaxPollCount; ++poll_count_) {
      ::syscall(SYS_futex, &word, FUTEX_WAIT_PRIVATE, 0, &kPollInterval);
      limits = cores_.compute_limits(index_, priority_);
    }
    change_running_count(1);
  }
  return limits;
}

uint32_t ThreadTeam::count_unclaimed_parts() const {
  uint32_t part_count = 0;
  for (const Range* range : ranges_) {
    part_count += range->count_unclaimed_parts();
  }
  return part_count;
}

int ThreadTeam::count_useful_threads() const {
  uint64_t thread_count = 0;
  for (const Range* range : ranges_) {
    thread_count += std::max((range->count_unclaimed_parts() + 1) / loop_.min_range_length, 1U);
  }
  return static_cast<int>(std::min<uint64_t>(thread_count, helpers_.size() + 1));
}

void ThreadTeam::wake_threads(int thread_count) {
  publish_use();
  for (; running_count_ < thread_count && paused_count_ > 0; change_running_count(1)) {
    --paused_count_;
    ++pause_wake_count_;
    pause_condition_.notify_one();
  }
  thread_count = std::min(thread_count, count_useful_threads());
  for (Helper* helper : helpers_) {
    if (running_count_ < thread_count && helper->state == Helper::State::kIdle) {
      wake_helper(*helper);
    }
  }
}

void ThreadTeam::wake_helper(Helper& helper) {
  if (const CpuMask cpu = cpus_.bind_thread(helper.thread, cores_.get_busy_cpu_mask(), helper.last_cpu); cpu != 0) {
    helper.bound_cpu = cpu;
  }
  helper.state = Helper::State::kWoken;
  change_running_count(1);
  is_loop_split_ = true;
  ++helper_wake_count_;
  helper.condition.notify_one();
}

void ThreadTeam::record_elapsed_ticks() {
  const uint64_t ticks = __rdtsc();
  const auto elapsed_ticks = static_cast<int64_t>(ticks - std::exchange(last_change_ticks_, ticks));
  statistics_.extra_ticks += std::max<int64_t>(elapsed_ticks, 0) * (running_count_ - helper_wake_count_ - 1);
}

void ThreadTeam::change_running_count(int change) {
  record_elapsed_ticks();
  running_count_ += change;
  publish_use();
}

void ThreadTeam::publish_use() {
  CpuMask cpu_mask = 0;
  for (const Range* range : ranges_) {
    cpu_mask |= range->cpu;
  }
  for (const Helper* helper : helpers_) {
    cpu_mask |= helper->state == Helper::State::kWoken ? helper->bound_cpu : 0;
  }
  // The caller keeps its core between the end of the last range and its own wake-up.
  cores_.set_use(index_,
                 {static_cast<uint8_t>(std::max(running_count_, 1)), static_cast<uint8_t>(count_useful_threads()),
                  priority_, true},
                 cpu_mask);
}

}  // namespace neap
