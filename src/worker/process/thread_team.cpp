#include "worker/process/thread_team.h"

#include <pthread.h>
#include <x86gprintrin.h>

#include "task/task_priority.h"
#include "worker/fiber.h"
#include "worker/running_call.h"

namespace neap {
namespace {

/// A site with N cores has N workers for each program, so this bounds its threads.
constexpr uint32_t kMaxThreadCount = 8;
constexpr size_t kStackGuardBytes = 1U << 20U;
/// The site wakes a paused loop. This timeout only covers a race, or a core that no report frees.
constexpr auto kPollInterval = std::chrono::milliseconds(10);
constexpr int kMaxPollCount = kMaxBackfillPause / kPollInterval;
constexpr int kMaxLockAttemptCount = 500;

}  // namespace

void ThreadTeam::SpinningMutex::lock() {
  for (int count = 0; count < kMaxLockAttemptCount; ++count) {
    if (try_lock()) {
      return;
    }
    __builtin_ia32_pause();
  }
  std::mutex::lock();
}

ThreadTeam::ThreadTeam(CoreTable& cores, uint32_t index, void (*initialize_thread)())
    : cores_(cores), index_(index), initialize_thread_(initialize_thread) {
  ranges_.reserve(kMaxThreadCount);
  pthread_attr_t attributes;
  ::pthread_attr_init(&attributes);
  ::pthread_attr_setstacksize(&attributes, kFiberStackBytes);
  ::pthread_attr_setguardsize(&attributes, kStackGuardBytes);
  const auto run_thread = [](void* team) -> void* { static_cast<ThreadTeam*>(team)->run_helper(); };
  threads_.reserve(kMaxThreadCount);
  uint32_t helper_count = 0;
  for (uint32_t count = 1; count < std::min(cores.get_core_count(), kMaxThreadCount); ++count) {
    pthread_t thread{};
    helper_count += ::pthread_create(&thread, &attributes, run_thread, this) == 0 ? 1 : 0;
  }
  ::pthread_attr_destroy(&attributes);
  for (uint32_t count = 0; count < helper_count; count = started_helper_count_) {
    started_helper_count_.wait(count);
  }
}

std::vector<pid_t> ThreadTeam::list_threads() const {
  std::vector<pid_t> threads(threads_.size());
  std::ranges::transform(threads_, threads.begin(), [](const Thread* thread) { return thread->parker.get_thread(); });
  return threads;
}

void ThreadTeam::mark_running(uint8_t priority) {
  priority_ = priority;
  cores_.set_use(index_, {1, 1, priority}, cpus_.get_current_cpu());
}

void ThreadTeam::run_loop(const abi::ParallelLoop& loop) {
  const ModuleCodeScope host_code(false);
  Lock lock(mutex_);
  is_loop_running_ = true;
  loop_ = loop;
  loop_.min_range_length = std::max(loop.min_range_length, 1U);
  statistics_.useful_thread_count =
      std::clamp<uint32_t>(loop.part_count / loop_.min_range_length, statistics_.useful_thread_count, threads_.size());
  std::fegetenv(&floating_point_state_);
  allocation_policy_ = allocation_policy;
  allocation_policy_.allocated_bytes = 0;
  caller_.state = Thread::State::kRunning;
  run_ranges(caller_, {{}, this, 0, loop.part_count}, lock);
  if (!ranges_.empty()) {
    wait_until_woken(caller_, lock);
  }
  // A helper that has not got a core yet must not delay the task.
  change_running_count(1 - running_count_);
  helper_wake_count_ = 0;
  for (Thread* thread : threads_) {
    thread->state = Thread::State::kIdle;
  }
  mark_running(priority_);
  allocation_policy.allocated_bytes += allocation_policy_.allocated_bytes;
  is_loop_running_ = false;
}

void ThreadTeam::run_helper() {
  initialize_thread_();
  Thread helper{{cores_, cpus_}};
  Lock lock(mutex_);
  threads_.push_back(&helper);
  // It must not read `threads_` without the mutex before its first wake-up.
  helper.parker.prepare_sleep();
  lock.unlock();
  ++started_helper_count_;
  started_helper_count_.notify_one();
  helper.parker.wait_for_wake();
  lock.lock();
  while (true) {
    wait_until_woken(helper, lock);
    record_elapsed_ticks();
    --helper_wake_count_;
    std::fesetenv(&floating_point_state_);
    errno = 0;
    allocation_policy = allocation_policy_;
    allocation_policy.allocated_bytes = 0;
    run_ranges(helper, steal_range(), lock);
    allocation_policy_.allocated_bytes += allocation_policy.allocated_bytes;
    if (ranges_.empty() && caller_.state == Thread::State::kJoining) {
      request_wake(caller_);
      publish_use();
    }
  }
}

ThreadTeam::Thread& ThreadTeam::find_thread(Thread::State state) const {
  return **std::ranges::max_element(threads_, {}, [&](const Thread* thread) {
    return std::pair(thread->state == state, thread->parker.is_spinning());
  });
}

void ThreadTeam::request_wake(Thread& thread) {
  thread.state = Thread::State::kWoken;
  if (!thread.parker.is_spinning()) {
    // The CPU of this thread is free if it is about to wait, and needs no interrupt.
    const CpuClaims claims = cores_.compute_claims(index_, priority_);
    const CpuMask own_cpus = get_own_cpus(&thread);
    const CpuMask busy_cpus = claims.busy_mask | own_cpus;
    const CpuMask current_cpu = cpus_.get_current_cpu() & ~busy_cpus;
    thread.cpu = cpus_.select_cpu(busy_cpus, current_cpu != 0 ? current_cpu : thread.cpu);
    thread.cpu = thread.cpu != 0 ? thread.cpu : cpus_.select_cpu(~claims.yielding_mask | own_cpus, 0);
  }
  thread.parker.request_wake(thread.cpu);
}

void ThreadTeam::unlock_and_deliver_wakes(Lock& lock) {
  lock.unlock();
  for (Thread* thread : threads_) {
    thread->parker.deliver_wake();
  }
}

void ThreadTeam::wait_until_woken(Thread& thread, Lock& lock) {
  while (thread.state != Thread::State::kWoken) {
    thread.cpu = cpus_.get_current_cpu();
    thread.parker.prepare_wait();
    unlock_and_deliver_wakes(lock);
    thread.parker.wait_for_wake();
    lock.lock();
  }
  thread.state = Thread::State::kRunning;
}

void ThreadTeam::run_ranges(Thread& thread, Range range, Lock& lock) {
  ranges_.push_back(&range);
  while (range.count_unclaimed_parts() > 0) {
    range.first_part = range.next_part++;
    range.thread = &thread;
    thread.cpu = cpus_.get_current_cpu();
    range.claim_next_part = [](abi::PartRange* claiming_range) {
      auto& own_range = static_cast<Range&>(*claiming_range);
      return own_range.team->claim_part(own_range);
    };
    wake_threads(cores_.compute_limits(index_, priority_).start_count);
    unlock_and_deliver_wakes(lock);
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
  thread.state = &thread == &caller_ ? Thread::State::kJoining : Thread::State::kIdle;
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
  Thread& thread = *range.thread;
  thread.cpu = cpus_.get_current_cpu();
  const CpuClaims claims = cores_.compute_claims(index_, priority_);
  const CpuMask own_cpus = get_own_cpus(&thread);
  CpuMask next_cpu =
      (thread.cpu & (claims.certain_mask | own_cpus)) != 0 ? cpus_.select_cpu(claims.busy_mask | own_cpus, 0) : 0;
  const bool must_yield_cpu = next_cpu == 0 && (thread.cpu & (claims.firm_mask | own_cpus)) != 0;
  if (range.count_unclaimed_parts() > 0 && thread_count > (must_yield_cpu ? 1 : std::max(limits.keep_count, 1))) {
    ++paused_count_;
    thread.state = Thread::State::kPaused;
    change_running_count(-1);
    wait_until_woken(thread, lock);
    next_cpu = 0;
  }
  thread.cpu = next_cpu != 0 ? next_cpu : cpus_.get_current_cpu();
  const bool has_part = range.count_unclaimed_parts() > 0;
  range.next_part += has_part ? 1 : 0;
  wake_threads(has_part ? cores_.compute_limits(index_, priority_).start_count : 0);
  unlock_and_deliver_wakes(lock);
  if (cpus_.bind_thread(thread.parker.get_thread(), next_cpu)) {
    cpus_.unbind_thread(thread.parker.get_thread());
  }
  return has_part;
}

ThreadLimits ThreadTeam::wait_for_core() {
  ThreadLimits limits = cores_.compute_limits(index_, priority_);
  if (limits.keep_count == 0 && poll_count_ < kMaxPollCount) {
    change_running_count(-1);
    // Its claim keeps other loops from splitting for the next core that becomes free.
    cores_.set_use(index_, {1, 1, priority_, WorkerPhase::kPaused});
    for (; poll_count_ < kMaxPollCount; ++poll_count_) {
      const uint32_t wake_count = cores_.get_wake_count();
      limits = cores_.compute_limits(index_, priority_);
      if (limits.keep_count > 0) {
        break;
      }
      cores_.wait_for_wake(wake_count, kPollInterval);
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
  return static_cast<int>(
      std::min<uint64_t>(thread_count, threads_.size() - (caller_.state == Thread::State::kJoining ? 1 : 0)));
}

void ThreadTeam::wake_threads(int thread_count) {
  publish_use();
  for (; running_count_ < thread_count && paused_count_ > 0; change_running_count(1)) {
    --paused_count_;
    request_wake(find_thread(Thread::State::kPaused));
  }
  thread_count = std::min(thread_count, count_useful_threads());
  while (running_count_ < thread_count) {
    request_wake(find_thread(Thread::State::kIdle));
    change_running_count(1);
    ++helper_wake_count_;
  }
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

CpuMask ThreadTeam::get_own_cpus(const Thread* excluded) const {
  CpuMask cpus = 0;
  for (const Thread* thread : threads_) {
    if (thread != excluded && (thread->state == Thread::State::kWoken || thread->state == Thread::State::kRunning)) {
      cpus |= thread->cpu;
    }
  }
  return cpus;
}

void ThreadTeam::publish_use() {
  // The caller keeps its core between the end of the last range and its own wake-up.
  cores_.set_use(index_,
                 {static_cast<uint8_t>(std::max(running_count_, 1)), static_cast<uint8_t>(count_useful_threads()),
                  priority_, WorkerPhase::kInLoop},
                 get_own_cpus());
}

}  // namespace neap
