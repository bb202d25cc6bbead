#pragma once

#include <deque>

#include "execution/lineage/confirmation.h"
#include "execution/lineage/replay_plan.h"
#include "platform/platform.h"
#include "replication/follower_machine.h"

namespace neap {

class TaskDispatcher;

/// A follower's side of confirmation.h, for one attempt: it repeats the logged tasks, and keeps their live outputs.
///
/// If a digest differs, the follower opens a dispute, and repeats the task again if the verdict is against itself.
/// Otherwise the program rolls back. A task that was retried on this very site is confirmed by a third one.
class AttemptFollower {
 public:
  struct Context {
    Platform& platform;
    SiteId local_site;
    TaskDispatcher& dispatcher;
    FollowedShard& shard;
    std::function<void()> on_progress;  ///< get_confirmation() has changed.
  };

  /// Starts from the records that the shard has now.
  AttemptFollower(const Context& context, const AttemptId& id);

  /// As in FollowerMachine. `key` lacks the attempt's prefix.
  void handle_mutation(Mutation::Kind kind, std::string_view key, const Message& value);
  void handle_batch_applied();
  const Buffer* find_output(BodyId id) const { return group_.find_body(id); }

  const AttemptConfirmation& get_confirmation() const { return confirmation_; }
  bool has_logged_tasks() const { return !tasks_.empty(); }
  /// Returns whether this object must be replaced by a new one, because its state does not follow from the records.
  bool is_invalid() const { return is_invalid_; }
  RepeatedLog get_repeated_log() const;

 private:
  struct LoggedTask {
    LogKey key;
    bool is_confirmed = false;
    std::vector<BodyId> input_ids;  ///< Retained until the task is confirmed, since a replay would need them.
    std::shared_ptr<void> check;    ///< A ResultChecker::Handle.
  };

  void read_link_record(const Message& value);
  void handle_body_mutation(Mutation::Kind kind, BodyId id, const Message& value);
  void erase_generation(uint64_t generation);
  void handle_outcome(RepetitionOutcome outcome);
  void handle_failure(RepetitionOutcome outcome);
  /// Hands a task to further sites, because its digest differs or only its origin has run it.
  void check_result(LoggedTask& task, RepetitionOutcome outcome);
  void confirm_task(LoggedTask& task);
  void report_damage(std::string_view description);
  void report_error(std::string error);

  const Context& context_;
  RepetitionGroup group_;
  std::deque<LoggedTask> tasks_;                                ///< In the order of the log.
  size_t confirmed_count_ = 0;                                  ///< The prefix of `tasks_` that `confirmation_` covers.
  absl::flat_hash_map<BodyId, LoggedTask*> unconfirmed_tasks_;  ///< By LogKey::first_output_id.
  /// The bodies that `group_` retains: those with records, and the outputs that the primary has not released.
  absl::flat_hash_set<BodyId> record_ids_;
  absl::btree_set<BodyId> output_ids_;
  /// The changes of the current batch.
  absl::btree_map<LogKey, Message> new_tasks_;
  std::vector<BodyId> released_ids_;
  AttemptConfirmation confirmation_;
  uint32_t damage_count_ = 0;
  bool is_invalid_ = false;
};

}  // namespace neap
