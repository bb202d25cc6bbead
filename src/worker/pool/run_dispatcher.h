// Assigns runs to worker processes.
//
// A run waits in its program's queue until a worker can take it: an idle one while fewer than worker_count run, a busy
// one of the same program that has capacity for its weight, or else an idle one that becomes the successor of another
// program's worker. A worker with a successor takes no new task. Programs take turns, and one that finds no worker
// blocks those behind it, so that a busy worker drains and no program starves.
//
// A task that waits in a worker saves a wake-up of the site, but goes before more urgent ones. So while programs
// alternate, a task of kExclusiveTaskNs fills its worker.
// While every core has a long task, one short task may run in a further worker, which preempts one of them. An audit
// that finds no worker gets a further one too. So does any task for which a long one of backfill pauses (core_table.h).
//
// A suspended task resumes in the worker that holds its stack. If that worker is full and the task has barely run, the
// task is cancelled there and replayed in another, so that tasks which suspend early do not pile up in one worker.
#pragma once

#include "worker/pool/worker_set.h"
#include "worker/ring/cpu_selector.h"

namespace neap::pool {

class RunDispatcher {
 public:
  using FailureHandler = std::function<void(std::shared_ptr<TaskState>, std::string_view reason)>;

  /// `on_failure` receives each task of a program that has an error.
  RunDispatcher(EventLoop& loop, WorkerSet& workers, uint32_t worker_count, uint64_t max_replay_time_ns,
                FailureHandler on_failure)
      : loop_(loop),
        workers_(workers),
        worker_count_(worker_count),
        max_replay_time_ns_(max_replay_time_ns),
        on_failure_(std::move(on_failure)) {}

  bool has_capacity() const {
    return waiting_weight_ns_ + sent_weight_ns_ < uint64_t{worker_count_} * kWorkerCapacityNs &&
           run_count_ < kSharedRunCount + kRunCountPerWorker * worker_count_;
  }
  uint32_t get_core_count() const { return worker_count_; }
  /// Sets the number of workers that may run at once. Those that are busy continue.
  void set_core_count(uint32_t count) { worker_count_ = count; }
  /// See Executor::get_interrupting_microthreads().
  uint64_t get_interrupting_microthreads(const Program& program) const;
  const std::vector<Worker*>& get_busy_workers() const { return busy_workers_; }
  /// Whether progress may be possible with no event: a worker may be delaying reports, or a process failed to start.
  bool needs_polling() const;
  /// Whether a task waits in a worker behind another run, and so could be stranded.
  bool has_queued_start() const;

  /// Queues the next run of `task`, whose state determines the command.
  void queue_run(std::shared_ptr<TaskState> task);
  /// Sends the waiting runs for which there is a worker.
  void dispatch_runs();
  /// Lets parallel loops use the cores of the workers that have become idle. Until then, no loop is split for a core
  /// that only waits for its next task.
  void release_idle_cores();
  /// Removes and returns the oldest run of a busy `worker`.
  Run finish_run(Worker& worker);
  /// If a busy `worker` has answered nothing for kLongTaskNs, returns the tasks that were to start in it next. The
  /// caller queues them again or drops them.
  std::vector<std::shared_ptr<TaskState>> recall_stranded_tasks(Worker& worker);
  /// Destroys `worker`, and queues its runs again.
  void remove_worker(Worker& worker);
  /// Destroys the workers of `program` and drops its runs.
  void remove_program(Program& program);

 private:
  /// The site's thread limits the rate of tasks so short that more of them would fit. A deeper queue only widens the
  /// program's set of live frames until it falls out of the CPU's caches (journal/task-cost.md).
  static constexpr size_t kSharedRunCount = 384;
  static constexpr size_t kRunCountPerWorker = 8;

  /// Returns whether any run was sent.
  bool dispatch_first_program();
  bool dispatch_first_run(Program& program, Worker*& last_worker);
  Worker* select_worker(const Run& run, Worker* suspending_worker, Worker* last_worker);
  size_t count_running_workers() const { return busy_workers_.size() - successor_count_; }
  bool has_free_core() const { return count_running_workers() < worker_count_; }
  bool has_long_run_on_each_core() const;
  bool may_preempt_backfill(const Run& run) const;
  /// Returns an idle worker of `program`, which will run after the least loaded chain of workers, or null.
  Worker* add_successor(Program& program);
  /// Makes `successor` wait for `predecessor`, or run at once if that is null. `successor` may be null too.
  void link_workers(Worker* predecessor, Worker* successor);
  /// Wakes a `worker` that was idle, and gives it a core in the CoreTable.
  void wake_worker(Worker& worker);
  void append_run(Worker& worker, Run run);
  void set_weight(Worker& worker, uint64_t weight_ns);
  Run take_first_run(Program& program);

  EventLoop& loop_;
  WorkerSet& workers_;
  uint32_t worker_count_;
  uint64_t max_replay_time_ns_;
  FailureHandler on_failure_;
  /// Exactly the programs that have waiting runs.
  std::deque<Program*> waiting_programs_;
  std::vector<Worker*> busy_workers_;
  std::vector<std::weak_ptr<Worker>> newly_idle_workers_;
  ProgramUid last_program_;
  /// The runs still to be queued until `last_program_` counts as the only program.
  uint32_t contended_run_count_ = 0;
  std::vector<Worker*> newly_busy_workers_;  ///< Empty outside dispatch_runs().
  CpuSelector cpus_{worker_count_};
  size_t successor_count_ = 0;
  size_t run_count_ = 0;  ///< Waiting or sent, except sent cancellations.
  uint64_t waiting_weight_ns_ = 0;
  /// Each worker counts for at most its capacity, so that an overloaded one does not keep others idle.
  uint64_t sent_weight_ns_ = 0;
};

}  // namespace neap::pool
