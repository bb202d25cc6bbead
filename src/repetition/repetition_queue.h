// Runs the repetitions of all of a site's groups (repetition_group.h) in its executor.
//
// The site's dispatcher calls the submit functions in the order of their purposes' precedence, with the site's own
// tasks between them, and forwards the executor's events for the tasks that has_task() claims.
#pragma once

#include <absl/functional/function_ref.h>

#include "catalog/catalog_protocol.h"
#include "membership/membership.h"
#include "platform/platform.h"
#include "repetition/repetition_group.h"
#include "repetition/task_description.h"
#include "task/executor.h"

namespace neap {

/// Sends a request to its catalog shard until it is answered. The handler never runs inside the call.
using CatalogRequester = std::function<void(catalog::Request, absl::AnyInvocable<void(catalog::Reply)>)>;

class RepetitionQueue {
 public:
  /// The site's dispatcher.
  class Host {
   public:
    virtual ~Host() = default;

    /// Dispatches once the current event loop callback has returned.
    virtual void request_dispatch() = 0;
    virtual TaskId allocate_task_id() = 0;
  };

  RepetitionQueue(Platform& platform, const Membership& membership, Executor& executor, Host& host,
                  CatalogRequester send_request);

  /// Returns the groups with `purpose`, by descending core share and then oldest first.
  const std::vector<RepetitionGroup*>& get_groups(RepetitionPurpose purpose) const { return groups_.at(purpose); }
  size_t get_running_count() const { return runs_.size(); }
  size_t count_running_tasks(RepetitionPurpose purpose) const;

  /// Submits the oldest ready repetition of `group`. Returns false if there is none, or the module is not here yet.
  bool submit_next_task(RepetitionGroup& group, uint8_t priority);
  /// Submits the backups' repetitions that precede the site's own tasks.
  void submit_urgent_tasks();
  /// Fills the remaining capacity.
  void submit_idle_tasks();
  /// Submits a few replays and backups' repetitions to an executor without capacity, which sends them to other sites.
  void submit_remote_tasks();
  /// Returns whether a replay or a backup may be waiting for a worker.
  bool needs_worker() const;
  /// Returns all running repetitions to their groups, and closes their programs.
  void cancel_runs();

  // The executor's events, and the questions of retries.
  bool has_task(TaskId task) const { return runs_.contains(task); }
  void handle_task_result(TaskResult result);
  void handle_access_request(TaskId task, const abi::Access& access);
  void take_back_task(TaskId task);
  void set_result_site(TaskId task, SiteId site) { runs_.at(task).site = site; }
  void append_running_tasks(std::vector<TaskId>& tasks) const;
  TaskDescription describe_task(TaskId task) const;

 private:
  friend class RepetitionGroup;

  struct Run {
    RepetitionGroup* group = nullptr;
    uint64_t index = 0;
    TaskInputs inputs;
    SiteId site = kNoSite;
    size_t request_count = 0;
  };

  void add_group(RepetitionGroup& group);
  void remove_group(RepetitionGroup& group);
  void cancel_runs(RepetitionGroup& group);
  /// Returns whether the group's program is open. If not, a dispatch follows when its module has been fetched.
  bool open_program(RepetitionGroup& group);
  void fetch_module(const ProgramUid& program, const Sha256Digest& module_digest);
  /// Submits the oldest ready repetition of the backups' groups that satisfy `is_eligible`.
  bool submit_oldest_backup_task(uint8_t priority, absl::FunctionRef<bool(const RepetitionGroup&)> is_eligible);
  Run take_run(TaskId task);

  Platform& platform_;
  const Membership& membership_;
  Executor& executor_;
  Host& host_;
  CatalogRequester send_request_;
  std::map<RepetitionPurpose, std::vector<RepetitionGroup*>> groups_{{RepetitionPurpose::kReplay, {}},
                                                                     {RepetitionPurpose::kBackup, {}}};
  absl::btree_map<TaskId, Run> runs_;
  std::map<ProgramUid, Timer> module_fetches_;  ///< A timer delays the next fetch after a failed one.
};

}  // namespace neap
