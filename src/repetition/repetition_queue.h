// Runs the repetitions of all of a site's groups (repetition_group.h) in its executor.
//
//   Purpose          Starts                                               Gives up its worker to a waiting frame
//   kArbitration     As an awaited audit, in a new process                No
//   kRetry           On the next free worker                              No
//   kAwaitedAudit    The same, or beside long tasks after max_audit_delay No
//   kSecondRun       On the next free worker                              After twice its expected run time
//   kReplay          Before frames: see scheduler/replay_policy.h         No
//   kBackup          On an idle worker, or on its primary's share of      No
//                    the workers after urgent_backup_age: see below
//   kRequiredAudit   On an idle worker                                    Yes
//   kSample          The same, or after ten times its run time            When it is overdue
//
// A backup's repetitions rank by the priority that their primary has logged, a step below the site's own tasks:
//   - Those of backfill precede the site's backfill once they lag, and its other tasks after coupled_share_ratio times
//     as long.
//   - The others precede its backfill at once, and its other tasks once they lag.
// A repetition that does not precede the site's other tasks pauses for them.
//
// Each audit costs a worker process, so audits run one at a time. A required one is the exception if it is long and a
// worker is idle, or if it is awaited and only much longer ones of other programs run. So a program waits for a time in
// proportion to its own tasks.
//
// The site's dispatcher calls the submit functions in the order of their declarations, and forwards the executor's
// events for the tasks that is_repetition() claims.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>

#include "catalog/catalog_protocol.h"
#include "membership/membership.h"
#include "platform/platform.h"
#include "repetition/repetition_group.h"
#include "repetition/task_source.h"
#include "task/executor.h"

namespace neap {

/// Sends a request to its catalog shard until it is answered. The handler never runs inside the call.
using CatalogRequester = std::function<void(catalog::Request, absl::AnyInvocable<void(catalog::Reply)>)>;

class RemoteGroupService;

class RepetitionQueue {
 public:
  /// A backup's repetition has taken `run_time` here, and `origin_time` on `origin` unless that is kNoSite.
  using BackupRunHandler = std::function<void(Duration run_time, SiteId origin, Duration origin_time)>;

  /// `retrying_executor` wraps `executor`, and takes the runs for which is_for_replica() holds.
  RepetitionQueue(Platform& platform, const Membership& membership, Executor& executor, Executor& retrying_executor,
                  CatalogRequester send_request);
  void set_source(TaskSource& source) { source_ = &source; }
  void set_backup_run_handler(BackupRunHandler handler) { on_backup_run_ = std::move(handler); }

  void set_remote_groups(RemoteGroupService& service) { remote_groups_ = &service; }
  RemoteGroupService& get_remote_groups() const { return *remote_groups_; }

  /// As in Executor, but each of several users may open and close a program.
  bool open_program(const ProgramUid& program, const Sha256Digest& module_digest);
  void close_program(const ProgramUid& program);

  /// Returns the groups with `purpose`, by descending core share and then oldest first.
  const std::vector<RepetitionGroup*>& get_groups(RepetitionPurpose purpose) const {
    return groups_.at(static_cast<size_t>(purpose));
  }
  size_t count_running_tasks(RepetitionPurpose purpose) const;
  /// Returns the number of workers that repetitions occupy, apart from audits and the runs that a frame would displace.
  size_t count_reserved_workers() const;
  bool has_backups() const { return !get_groups(RepetitionPurpose::kBackup).empty(); }
  /// Returns the number of backups' running repetitions that pause for the site's own tasks, like its backfill.
  size_t count_pausable_tasks() const;
  /// Returns whether a worker has no task of any kind.
  bool has_idle_worker() const;
  /// Returns whether a retry or a second run is here, and has not started.
  bool has_waiting_retry() const;
  /// Returns whether a replay or a backup may be waiting for a worker.
  bool has_waiting_replica() const;
  /// Returns whether the running audits admit a further one.
  bool may_start_audit(RepetitionPurpose purpose, const ProgramUid& program, Duration run_time) const;
  /// While this is set, runs give up their workers as they do for a waiting frame.
  void set_has_retry_offer(bool has_retry_offer) { has_retry_offer_ = has_retry_offer; }
  /// While this is set, only arbitrations start among the audits.
  void set_has_dispute(bool has_dispute);

  /// Submits the tasks of other sites that precede replays.
  void submit_served_tasks();
  /// Submits a few replays and backups' repetitions to an executor without capacity, which sends them to other sites.
  void submit_remote_tasks();
  /// Submits the oldest ready repetition of `group`. Returns false if there is none, or the module is not here yet.
  bool submit_next_task(RepetitionGroup& group, uint8_t priority);
  /// Submits the backups' repetitions that precede the site's own tasks.
  void submit_lagging_tasks();
  /// Submits those that precede its backfill.
  void submit_tasks_before_backfill();
  /// Fills the capacity that the site's own tasks have left.
  void submit_idle_tasks();
  /// Returns all running repetitions to their groups, and ends their worker processes.
  void cancel_runs();

  void handle_task_result(TaskResult result);
  void handle_access_request(TaskId task, const abi::Access& access);
  /// As in ExecutorListener.
  bool take_back_task(TaskId task);

  // As in TaskSource.
  bool is_retriable(TaskId task) const { return is_for_replica(runs_.at(task).group->settings_.purpose); }
  void append_retriable_tasks(std::vector<TaskId>& tasks) const;
  TaskDescription describe_task(TaskId task) const;
  void set_result_site(TaskId task, SiteId site) { runs_.at(task).site = site; }

 private:
  friend class RepetitionGroup;

  struct Run {
    RepetitionGroup* group = nullptr;
    uint64_t index = 0;
    TaskInputs inputs;
    SiteId site = kNoSite;
    TimePoint start_time;  ///< Of an audit, after its worker has loaded the module.
    size_t request_count = 0;
    bool is_suspended = false;
    bool is_preemptible = false;
    std::optional<TimePoint> preemption_time;  ///< Set while a frame waits for its worker.
  };

  Executor& get_executor(const RepetitionGroup& group) const;
  void add_group(RepetitionGroup& group);
  void remove_group(RepetitionGroup& group);
  void cancel_runs(RepetitionGroup& group);
  void resume_task(TaskId task, ItemSnapshot answer);

  /// Returns whether the group's module is open. If not, a dispatch follows when it has been fetched.
  bool open_module(RepetitionGroup& group, bool may_delay_fetch = true);
  void delay_module_fetch(const ProgramUid& program);
  void fetch_module(const ProgramUid& program, const Sha256Digest& module_digest);
  /// Ends the worker processes of the oldest programs that have no running audit, until `kept_count` have some.
  void close_audit_workers(size_t kept_count = 0);

  /// Reports that the oldest ready repetition of `group` cannot start.
  void fail_next_task(RepetitionGroup& group, TaskResult failure);
  /// Submits the next audit of each group with `purpose` that may start, while `has_worker` holds.
  void submit_audits(RepetitionPurpose purpose, absl::FunctionRef<bool(const RepetitionGroup::Entry&)> has_worker);
  /// Submits the oldest ready repetition of the backups' groups that satisfy `is_eligible`.
  bool submit_oldest_backup_task(uint8_t priority, absl::FunctionRef<bool(const RepetitionGroup&)> is_eligible);
  /// Submits the repetitions that have waited for urgent_backup_age, or those of backfill for `max_backfill_age`, up to
  /// each primary's share of the workers.
  void submit_within_shares(Duration max_backfill_age, uint8_t priority);
  static bool is_pausable(const Run& run);

  void schedule_poll();
  void poll_runs();
  /// Returns whether `run` must now give up its worker.
  bool update_preemption(Run& run, bool is_worker_needed);
  Run take_run(TaskId task);
  /// Takes the run of a task that is still in the executor.
  Run stop_run(TaskId task);
  static void finish_run(const Run& run, RepetitionOutcome outcome);

  Platform& platform_;
  const Membership& membership_;
  Executor& executor_;
  Executor& retrying_executor_;
  CatalogRequester send_request_;
  TaskSource* source_ = nullptr;
  RemoteGroupService* remote_groups_ = nullptr;
  BackupRunHandler on_backup_run_;
  std::array<std::vector<RepetitionGroup*>, kRepetitionPurposeCount> groups_;
  absl::btree_map<TaskId, Run> runs_;
  TaskId last_task_id_ = kMaxOwnTaskId;
  absl::flat_hash_map<ProgramUid, uint32_t> open_counts_;
  std::deque<ProgramUid> audit_worker_groups_;  ///< The open ones, oldest first. See Task::get_worker_group().
  std::map<ProgramUid, Timer> module_fetches_;  ///< A timer delays an audit's fetch, or one after a failure.
  bool has_retry_offer_ = false;
  bool has_dispute_ = false;
  TimePoint last_capacity_time_;
  TimePoint last_sample_end_time_;
  Timer poll_timer_{platform_.loop};
  Timer audit_close_timer_{platform_.loop};
};

}  // namespace neap
