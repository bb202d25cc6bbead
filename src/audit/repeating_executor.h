// Repeats the tasks of other sites between the site's own tasks.
//
// A repetition starts when a worker is idle. On a site that is never idle, it starts after a delay in proportion to its
// run time. It runs in a worker process of its own, so that no earlier task of the program has left anything in memory.
// Nothing retries a repetition elsewhere, so one that is overdue gives up its worker to the site's own frames. One that
// a program waits for takes the next free worker, or else runs beside the site's long tasks.
//
// Repetitions run one at a time. The exception is one that a program waits for, which starts beside much longer ones of
// other programs. So a program waits for a time in proportion to its own tasks, and few run at once.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <functional>
#include <map>

#include "catalog/catalog_protocol.h"
#include "execution/engine_counters.h"
#include "execution/sampling/audit_protocol.h"
#include "repetition/repetition_queue.h"
#include "task/forwarding_executor.h"

namespace neap {

struct AuditRun {
  /// `digest` is empty if the run failed or timed out, which says nothing about the task's result.
  using ResultHandler = absl::AnyInvocable<void(std::optional<uint64_t> digest, TaskResult result)>;

  ProgramUid program;
  RepeatableTask task;
  /// If set, the run arbitrates a mismatch: it starts at once, and in a new process, which has other addresses.
  std::optional<Perturbation> perturbation;
  ResultHandler on_result;
  uint64_t required_id = 0;
  /// If set, the run gives up its worker when a frame of the site needs it, and calls only this.
  Callback on_preemption;
  /// If it is set and returns true, a repetition that has not begun is dropped, with no call of `on_result`.
  std::function<bool()> is_obsolete = nullptr;

  bool is_awaited() const { return (required_id != 0 && !on_preemption) || perturbation; }
};

/// The site, as its repetitions see it.
struct RepetitionHost {
  std::function<bool()> has_idle_worker;
  std::function<bool()> has_ready_frames;
  /// The site's worker failed in, or delayed, a task that had succeeded on another site.
  using WastedRunHandler = std::function<void(TimePoint start_time, Duration run_time, const std::string& reason)>;
  WastedRunHandler on_failed_run;
  WastedRunHandler on_overdue_run;
};

class RepeatingExecutor final : public ForwardingExecutor, private ExecutorListener {
 public:
  RepeatingExecutor(Executor& executor, EventLoop& loop, EngineCounters& counters, CatalogRequester send_request,
                    RepetitionHost host);

  void set_listener(ExecutorListener* listener) override;
  /// Returns whether add_repetition() would begin such a repetition at once.
  bool may_begin_run(const ProgramUid& program, uint64_t run_time_ns, bool is_awaited) const;
  /// The result handler never runs inside this call.
  void add_repetition(AuditRun repetition);
  bool is_idle() const { return runs_.empty(); }
  /// Drops the run that has `required_id`, if there is one, without calling its handler.
  void cancel_repetition(uint64_t required_id);
  /// Drops all repetitions without calling their handlers.
  void cancel_repetitions();

 private:
  struct Run {
    Run(EventLoop& event_loop, AuditRun run_repetition) : loop(event_loop), repetition(std::move(run_repetition)) {}

    EventLoop& loop;
    AuditRun repetition;
    TaskInputs inputs;
    bool is_due = false;
    bool ignores_capacity = false;
    bool is_fetching_module = false;
    bool is_submitted = false;
    bool is_overdue = false;
    std::optional<TimePoint> preemption_time;  ///< Set while a frame waits for its worker.
    size_t request_count = 0;
    TimePoint start_time;
    Timer run_timer{loop};
    Timer overdue_timer{loop};
    Timer load_timer{loop};
    Timer capacity_timer{loop};
    Timer program_timer{loop};
  };

  void handle_task_result(TaskResult result) override;
  void handle_access_request(TaskId task, const abi::Access& access) override;
  bool take_back_task(TaskId task) override { return !runs_.contains(task) && listener_->take_back_task(task); }
  void handle_capacity_change() override;

  Run* find_run(TaskId task);
  /// The visitor may finish any run.
  void visit_runs(absl::FunctionRef<void(Run&)> visitor);
  void begin_queued_runs();
  void begin_run(AuditRun repetition);
  void submit_if_ready(Run& run);
  void start_timeout_timer(Run& run);
  void start_overdue_timer(Run& run);
  void poll_module_load(Run& run);
  void poll_overdue_run(Run& run);
  void poll_preemption(Run& run);
  /// Ends `run` once its program has failed or is cancelled.
  void poll_program(Run& run);
  void abandon_run(Run& run);
  void report_wasted_run(const RepetitionHost::WastedRunHandler& handler, const Run& run, const std::string& reason);
  bool open_worker_group(const Run& run);
  /// Spares the groups of the runs that have been submitted.
  void close_worker_groups(size_t remaining_count = 0);
  void fetch_module(Run& run);
  /// Cancels the task if it is still in the executor, and destroys `run`.
  void finish_run(Run& run, std::optional<uint64_t> digest, TaskResult result = {});

  EventLoop& loop_;
  EngineCounters& counters_;
  CatalogRequester send_request_;
  RepetitionHost host_;
  ExecutorListener* listener_ = nullptr;
  std::deque<AuditRun> queue_;
  std::map<TaskId, Run> runs_;
  TaskId last_task_id_ = TaskId{1} << 62U;  ///< Above the ids of the site's own tasks.
  std::deque<ProgramUid> open_groups_;      ///< Oldest first.
  TimePoint last_result_time_;              ///< Of the site's own tasks.
  Timer close_timer_{loop_};
};

/// Returns how long to wait for a run that took `run_time_ns` on another site.
Duration compute_repetition_timeout(uint64_t run_time_ns);

}  // namespace neap
