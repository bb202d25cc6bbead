#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "execution/lineage/lineage_records.h"

namespace neap {

/// What an active backup has computed before it becomes the primary.
struct RepeatedLog {
  absl::flat_hash_map<BodyId, Buffer> bodies;
  absl::flat_hash_set<BodyId> repeated_task_ids;  ///< The LogKey::first_output_id of each task that has matched.
};

using RepeatedLogs = std::map<AttemptId, RepeatedLog>;

/// The logged tasks that must run again before an attempt's records are whole, and the bodies of those records.
class ReplayPlan {
 public:
  /// Copies the records under `key_prefix`. The bodies that `sent_messages` refer to are restored too. A body whose
  /// record is empty is awaited until supply_body(). A task whose outputs are unused is skipped, but with a
  /// `repeated_log` only if that has it.
  ReplayPlan(const std::string& key_prefix, const RecordMap& records, std::span<const Message> sent_messages,
             const RepeatedLog* repeated_log = nullptr);

  bool has_awaited_bodies() const { return !awaited_ids_.empty(); }
  bool is_complete() const { return repetitions_.empty() && derived_ids_.empty() && !has_awaited_bodies(); }
  /// Moves the tasks to `group`, and has it retain the bodies that the records need.
  void start_replay(RepetitionGroup& group);
  void supply_body(const std::string& key, const Message& value, RepetitionGroup& group);
  /// Takes those bodies, after all tasks of `group` have matched.
  void finish_replay(const RepetitionGroup& group);

  bool are_records_decodable() const;
  /// When the plan is complete, returns the records with each reference replaced by its body. A body is tagged with its
  /// id, and no other attachment has a tag. The records of logged tasks have empty values.
  RecordMap take_records();
  /// Does the same for one record or sent message.
  Message resolve_references(Message record) const;

 private:
  void select_tasks(absl::btree_map<LogKey, Message> log, std::span<const Message> sent_messages,
                    const RepeatedLog* repeated_log);

  RecordMap records_;
  std::vector<Repetition> repetitions_;  ///< In the order of the log.
  absl::btree_map<BodyId, Buffer> bodies_;
  absl::flat_hash_set<BodyId> awaited_ids_;
  absl::flat_hash_set<BodyId> derived_ids_;  ///< The missing bodies of records and sent messages.
};

}  // namespace neap
