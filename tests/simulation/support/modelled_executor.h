// Workers whose task durations and data sizes come from a model, so that a simulation can have the load of a large
// program without its arithmetic or its memory.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "platform/simulation/simulated_event_loop.h"
#include "task/forwarding_executor.h"
#include "task/preemption_filter.h"
#include "task/task_priority.h"

namespace neap {

/// Bodies that start with kPrefix. They overlap in one buffer, so that 40 GB of simulated state need little memory.
class ModelledBodies {
 public:
  static constexpr std::string_view kPrefix = "\1\1\1\1\1\1\1\1";
  /// A distinct body is a sequence of these, with consecutive indexes.
  struct Element {
    uint64_t prefix = 0x0101010101010101;
    uint64_t index = 0;
  };

  /// Unless `are_distinct`, all bytes are 1. Checksums then cost nothing, but all blocks of a checkpoint are equal, and
  /// so are stored only once.
  explicit ModelledBodies(size_t max_size, bool are_distinct = false);

  /// Equal arguments give equal contents, as a repetition of a task needs.
  Buffer make_body(size_t size, uint64_t seed = 0);

 private:
  uint64_t get_chunk_checksum(size_t size);

  bool are_distinct_;
  Buffer storage_;
  std::vector<std::optional<uint64_t>> chunk_checksums_;  ///< By size.
  size_t body_count_ = 0;
};

struct WorkerModel {
  /// Multiplies each task's modelled duration.
  double slowdown = 1;
  /// The executor has capacity until each worker has this many tasks, of which it runs one.
  size_t task_count_per_worker = 1;
  /// A microthread whose tasks are all shorter than this waits for no worker.
  Duration max_interrupting_time{};
  /// Each result occupies the site's event loop for this long, plus `token_cpu_time` for each of its tokens.
  Duration task_cpu_time{};
  Duration token_cpu_time{};
  /// While all cores run tasks, they together lose this multiple of the event loop's CPU time. It is 0 if the daemon
  /// has a spare core, 1 if it has none, and more if the network stack has none either.
  double daemon_interference = 0;
  /// If set, it returns the CPU time so far of the host's kernel and hypervisor, which busy workers lose too.
  std::function<Duration()> get_system_cpu_time;
  /// Idle cores join a task, by Task::priority, until it has this many threads or `min_thread_time` for each.
  int max_thread_count = 1;
  Duration min_thread_time = std::chrono::milliseconds(4);
  /// Each thread that joins a task adds this fraction of its modelled duration to its work.
  double thread_overhead = 0.02;
  Duration max_pause_time = kMaxBackfillPause;  ///< Of a task of backfill that can use several threads.
};

/// Wraps an executor whose tasks take no time, and holds each result for as long as a worker would compute it.
class ModelledExecutor : public ForwardingExecutor, private ExecutorListener {
 public:
  /// `loop` is that of a SimulatedHost.
  ModelledExecutor(Executor& executor, EventLoop& loop, const WorkerModel& model);

  void set_listener(ExecutorListener* listener) override;
  bool has_capacity() const override;
  uint64_t get_interrupting_microthreads(const ProgramUid& program) const override;
  /// The models give a duration to each task, not to each call.
  bool can_fuse_keyed_frames() const override { return false; }
  void submit_task(Task task) override;
  void resume_task(TaskId task, ItemSnapshot snapshot) override;
  void cancel_task(TaskId task) override;
  void close_program(const ProgramUid& program) override;

  /// Returns the CPU time of the tasks that have ended, without what they have lost to the daemon and the system.
  Duration get_worker_cpu_time() const { return worker_cpu_time_; }
  uint64_t get_task_count() const { return task_count_; }

 private:
  struct Run {
    TaskResult result;
    uint8_t priority = 0;
    Duration modelled_time{};                 ///< Without add_work().
    Duration remaining_time = modelled_time;  ///< On one core.
    int thread_count = 1;                     ///< 0 while it is paused.
    int peak_thread_count = 1;
    Duration paused_time{};
    Duration lost_time{};  ///< The part of add_work() that the daemon and the system have caused.

    void add_work(Duration time) {
      remaining_time += time;
      result.run_time_ns += time.count();
    }
  };

  struct TaskInfo {
    ProgramUid program;
    uint64_t microthread_bit = 0;
    uint8_t priority = 0;
  };

  /// Replaces the large bodies of `task` by those that its module expects.
  virtual void shrink_inputs(Task& task) = 0;
  /// Gives the bodies of `result` their modelled sizes, and returns the modelled duration of its task.
  virtual Duration expand_result(TaskResult& result) = 0;

  void handle_task_result(TaskResult result) override;
  void handle_access_request(TaskId task, const abi::Access& access) override;
  void handle_capacity_change() override;
  Duration get_system_cpu_time() const;
  void apply_interference();
  bool can_pause(const Run& run) const;
  void start_runs();
  /// Starts waiting runs on free workers, and divides the other cores among the running ones.
  void assign_cores();
  Duration get_time_to_next_end() const;
  /// Brings the runs to the present. A worker starts its next task even while the event loop is busy.
  void advance_runs();
  void schedule_finish();
  void finish_runs();

  SimulatedEventLoop& loop_;
  WorkerModel model_;
  ExecutorListener* listener_ = nullptr;
  std::map<TaskId, TaskInfo> active_tasks_;
  std::map<TaskId, TaskInfo> suspended_tasks_;
  std::deque<Run> waiting_runs_;
  std::deque<Run> running_runs_;  ///< By decreasing priority, and then oldest first.
  std::deque<Run> ended_runs_;
  TimePoint model_time_;  ///< At which Run::remaining_time is valid.
  Duration applied_cpu_time_{};
  Duration applied_system_time_ = get_system_cpu_time();
  Duration worker_cpu_time_{};
  uint64_t task_count_ = 0;  ///< That have ended.
  PreemptionFilter preemption_filter_{[this] { return loop_.get_cpu_time(); }};
  uint64_t short_microthreads_ = 0;
  uint64_t long_microthreads_ = 0;
  bool has_freed_capacity_ = false;
  Timer timer_;
};

}  // namespace neap
