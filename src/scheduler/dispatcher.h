#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>
#include <vector>

#include "execution/task_dispatcher.h"
#include "platform/platform.h"
#include "repetition/repetition_service.h"
#include "scheduler/idle_account.h"
#include "scheduler/task_monitor.h"
#include "task/executor.h"

namespace neap {

/// Shares a site's executor among the attempts in its shards: earliest deadline first, then by least run time.
class Dispatcher final : public TaskDispatcher, public TaskSource, private ExecutorListener {
 public:
  /// The callbacks run before and after the executor is given all that it can take.
  Dispatcher(Platform& platform, RepetitionService& service, Callback on_dispatching, Callback on_dispatched);

  void add_runner(FrameRunner& runner) override;
  void remove_runner(FrameRunner& runner) override;
  const std::vector<FrameRunner*>& get_runners() const { return runners_; }
  /// Returns the runners with frames that wait for a worker, most urgent first.
  std::vector<FrameRunner*> list_backlogged_runners(bool counts_previews = false) const;

  void request_dispatch() override;
  void stop_workers();
  bool is_evacuating() const override { return is_evacuating_; }
  void set_evacuating(bool is_evacuating);
  Duration get_run_time() const { return total_run_time_; }
  /// `program` has a runner.
  Duration get_run_time(const ProgramUid& program) const { return programs_.at(program).total_run_time; }
  bool is_replaying() const { return !get_replays().empty(); }
  /// Sets the speed by which all runners convert between their run times and work.
  void set_speed(double speed);
  double get_speed() const { return speed_; }
  uint32_t get_worker_count() const override { return is_stopped_ ? 0 : executor_.get_worker_count(); }
  /// Omits the workers that long tasks of attempts other than `attempt` block.
  uint32_t count_available_workers(const AttemptId& attempt) const {
    return get_worker_count() - std::min(task_monitor_.count_blocked_workers(attempt), get_worker_count());
  }
  bool has_idle_worker() const override {
    return running_tasks_.size() + repetitions_.count_reserved_workers() < get_worker_count();
  }
  void fill_counters(EngineCounters& counters) const;

  Executor& get_executor() override { return executor_; }
  RepetitionQueue& get_repetition_queue() override { return repetitions_; }
  AuditSender& get_audit_sender() override { return service_.audit_sender; }
  ResultChecker& get_result_checker() override { return service_.arbiter; }
  bool open_program(const ProgramUid& program, const Sha256Digest& module_digest) override {
    return repetitions_.open_program(program, module_digest);
  }
  void close_program(const ProgramUid& program) override { repetitions_.close_program(program); }
  uint8_t compute_priority(const FrameRunner& runner) const override;
  TaskId allocate_task_id() override { return ++last_task_id_; }
  void submit_task(FrameRunner& runner, Task task) override;
  void resume_task(FrameRunner& runner, TaskId task, ItemSnapshot snapshot) override;
  void cancel_task(TaskId task) override;
  void count_commits(uint64_t frame_count) override;

  std::vector<TaskId> list_running_tasks() const override;
  TaskDescription describe_task(TaskId task) const override;
  size_t get_own_task_count() const override { return running_tasks_.size(); }
  bool is_retriable(TaskId task) const override { return !is_repetition(task) || repetitions_.is_retriable(task); }
  void set_result_site(TaskId task, SiteId site, Duration run_time) override;
  void set_request_site(TaskId task, SiteId site) override;
  Duration get_peak_run_time(const ProgramUid& program, uint32_t microthread) const override;
  bool has_ready_frames() const override;
  void set_blocked_programs(std::set<ProgramUid> programs) override;

 private:
  struct Program {
    uint32_t reference_count = 0;
    Duration run_time{};
    Duration total_run_time{};  ///< Not weighted.
    double thread_count = 1;    ///< That a task can use: a mean, weighted by run time.
  };

  struct Group {
    Duration run_time{};  ///< Divided by its weight.
    /// The run time of its program that was served last. A program that was idle restarts here, so idling earns no
    /// credit.
    Duration program_time_floor{};
  };

  void handle_task_result(TaskResult result) override;
  void handle_access_request(TaskId task, const abi::Access& access) override;
  bool take_back_task(TaskId task) override;
  void handle_capacity_change() override { dispatch_tasks(); }
  /// The least runs first: by deadline, then by the run time of its group, then by its own. Among the programs that
  /// have run for less than their share, the spanning collection with the most remaining rounds is first.
  std::tuple<int64_t, int64_t, int64_t, double> get_rank(const FrameRunner& runner) const;
  /// Returns whether `runner` may start a task although the executor has no capacity, because backfill pauses for it.
  bool may_preempt_backfill(const FrameRunner& runner) const;
  const std::vector<RepetitionGroup*>& get_replays() const {
    return repetitions_.get_groups(RepetitionPurpose::kReplay);
  }
  /// Returns whether replays or backups have found no free worker for a long time.
  bool update_replay_wait();
  bool has_capacity() const { return !service_.server.is_reserving_worker() && executor_.has_capacity(); }
  /// Returns the number of running tasks of frames, replays and backups.
  size_t count_local_tasks() const;
  void dispatch_tasks();
  void retain_program(const ProgramUid& program);
  void release_program(const ProgramUid& program);

  Platform& platform_;
  RepetitionService& service_;
  Executor& executor_ = service_.retrying_executor;
  RepetitionQueue& repetitions_ = service_.queue;
  Callback on_dispatching_;
  Callback on_dispatched_;
  std::vector<FrameRunner*> runners_;
  absl::flat_hash_map<ProgramUid, Program> programs_;
  absl::flat_hash_map<TaskId, FrameRunner*> running_tasks_;
  /// The start times of the tasks that can pause. dispatch_tasks() erases those that have left `running_tasks_`.
  absl::flat_hash_map<TaskId, TimePoint> backfill_tasks_;
  std::map<ShareGroup, Group> groups_;  ///< The default one, and those of `runners_` that have run a task.
  Duration group_time_floor_{};         ///< As Group::program_time_floor.
  TaskId last_task_id_ = 0;
  std::set<ProgramUid> blocked_programs_;
  bool is_stopped_ = false;
  bool is_evacuating_ = false;
  double speed_ = 1;
  uint64_t committed_frame_count_ = 0;
  Duration total_run_time_{};
  IdleAccount idle_account_{platform_};
  TaskMonitor task_monitor_{platform_.loop, executor_, runners_, running_tasks_, [this] { request_dispatch(); }};
  Timer dispatch_timer_;
  bool is_replay_waiting_ = false;
  Timer replay_wait_timer_{platform_.loop};
  Timer throttle_timer_{platform_.loop};
};

}  // namespace neap
