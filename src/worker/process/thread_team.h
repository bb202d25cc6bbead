// The threads with which a worker runs parallel loops.
//
// The calling thread starts with all parts as its range. Whenever a thread claims a part, it compares the worker's
// running threads with the limits of the CoreTable. Below them it wakes helpers, each of which takes the end of the
// longest range. Above them it pauses. So a loop on a busy site is one range, and costs nothing but the claims.
//
// Linux can leave two threads on one CPU for milliseconds while another idles. So a thread that finds its CPU claimed
// by another moves to a free one, or else pauses if the other will not.
//
// No thread wakes another while it holds the mutex. A thread that waits leaves its core to other workers, even while it
// still spins.
//
// Invariant: while a range is open, at least one thread runs or polls the CoreTable.
#pragma once

#include <cfenv>
#include <mutex>
#include <vector>

#include "worker/parallel_loop.h"
#include "worker/process/module_allocator.h"
#include "worker/process/thread_parker.h"

namespace neap {

/// Times are in ticks of the time-stamp counter.
struct LoopStatistics {
  int64_t extra_ticks = 0;          ///< The time for which helpers have run, less that for which the caller has waited.
  uint8_t useful_thread_count = 1;  ///< The most threads that a loop could have used.
};

/// Never destroyed, since its threads end with the process.
class ThreadTeam final : public LoopRunner {
 public:
  /// Starts the helpers, which the sandbox would forbid later. `index` is the worker's in `cores`. If the system
  /// refuses a thread, the team is smaller. Each helper first calls `initialize_thread`.
  ThreadTeam(CoreTable& cores, uint32_t index, void (*initialize_thread)());

  std::vector<pid_t> list_threads() const;

  /// These two tell the other workers whether the calling thread needs a core.
  void mark_running(uint8_t priority);
  void mark_sleeping() { cores_.set_use(index_, {}); }

  void run_loop(const abi::ParallelLoop& loop) override;
  bool is_loop_running() const { return is_loop_running_; }
  /// Returns those of the loops since the last call.
  LoopStatistics take_statistics() {
    poll_count_ = 0;
    return std::exchange(statistics_, {});
  }

 private:
  /// Spins before it sleeps, since it is held for far less time than a wake-up takes.
  struct SpinningMutex : std::mutex {
    void lock();
  };
  using Lock = std::unique_lock<SpinningMutex>;

  struct Thread {
    /// The caller is kJoining while it waits for the ranges of the helpers.
    enum class State : uint8_t { kIdle, kWoken, kRunning, kPaused, kJoining };

    ThreadParker parker;
    State state = State::kIdle;
    CpuMask cpu = 0;  ///< On which it was last seen, or is to wake.
  };

  struct Range : abi::PartRange {
    ThreadTeam* team = nullptr;
    uint32_t next_part = 0;
    uint32_t end_part = 0;
    Thread* thread = nullptr;

    uint32_t count_unclaimed_parts() const { return end_part - next_part; }
  };

  [[noreturn]] void run_helper();
  /// Returns a thread that has `state`, if possible one that still spins.
  Thread& find_thread(Thread::State state) const;
  /// Returns the CPUs of the threads that run or have been woken, except that of `excluded`.
  CpuMask get_own_cpus(const Thread* excluded = nullptr) const;
  void request_wake(Thread& thread);
  void unlock_and_deliver_wakes(Lock& lock);
  /// Waits until the state of `thread`, the calling one, is kWoken.
  void wait_until_woken(Thread& thread, Lock& lock);
  /// Runs `range`, and then further ones while the limits permit. `thread` then counts as stopped.
  void run_ranges(Thread& thread, Range range, Lock& lock);
  /// Takes the end of the longest range, or returns an empty range if that is too short.
  Range steal_range();
  bool claim_part(Range& range);
  /// Lets the last running thread sleep while the worker has no core, and returns the limits then.
  ThreadLimits wait_for_core();
  uint32_t count_unclaimed_parts() const;
  int count_useful_threads() const;
  /// Wakes paused threads, and then helpers, until `thread_count` run.
  void wake_threads(int thread_count);
  void record_elapsed_ticks();
  void change_running_count(int change);
  void publish_use();

  CoreTable& cores_;
  uint32_t index_;
  void (*initialize_thread_)();
  CpuSelector cpus_{cores_.get_core_count()};
  uint8_t priority_ = 0;
  std::atomic<bool> is_loop_running_ = false;
  std::atomic<uint32_t> started_helper_count_ = 0;

  SpinningMutex mutex_;
  abi::ParallelLoop loop_;
  std::fenv_t floating_point_state_{};
  /// The caller's, whose `allocated_bytes` sums those of the helpers.
  AllocationPolicy allocation_policy_;
  std::vector<Range*> ranges_;
  Thread caller_{{cores_, cpus_}};
  std::vector<Thread*> threads_{&caller_};  ///< Constant once the constructor has returned.
  int running_count_ = 1;                   ///< Includes the threads that have been woken, and have not noticed yet.
  int paused_count_ = 0;
  int helper_wake_count_ = 0;
  int poll_count_ = 0;  ///< In the running task.
  uint64_t last_change_ticks_ = 0;
  LoopStatistics statistics_;
};

}  // namespace neap
