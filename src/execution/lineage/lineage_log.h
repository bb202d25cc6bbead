// Replication of task outputs by lineage, for one attempt in one recomputable shard.
//
// A core rewrites tiles several times faster than a link carries them, and a token leaves only when the state that
// produced it is saved. So a batch omits the large outputs of tasks, and carries the tasks' inputs instead:
//   - In the attempt's records, each large attachment is replaced by a reference to a body.
//   - A body has a record of its own, or it is derived: an output of a logged task.
//   - A logged task refers to its large inputs in the same way, so each input is replicated once at most.
//   - So does the stub of a sent message (see shard.h): a token or a moved item does not travel to the backup.
// Everything else is replicated in each batch. After a failover, attempt_replay.h recomputes the derived bodies.
//
// A flush bounds that work. It closes the log's generation, streams the derived bodies that records refer to in
// the background, and then gives them records in the batch that erases the generation.
//
// If the attempt has an active backup (confirmation.h), every task is logged, and a flush streams nothing: it ends once
// the followers have computed the bodies themselves.
//
// Invariant: after every batch, each reference is to a body with a record or to an output of a task in the log.
#pragma once

#include "base/key_map.h"
#include "execution/lineage/body_table.h"
#include "execution/lineage/confirmation_window.h"
#include "execution/lineage/flush_policy.h"

namespace neap {

class LineageLog {
 public:
  enum class Mode : uint8_t {
    kLogging,
    kEvacuating,  ///< Logs, but starts only overdue flushes, since the derived bodies are on their way to other shards.
    kMoving,      ///< Logs nothing. Saves the derived bodies in the next batch, or stages them if they are many.
    kSaving,      ///< Logs nothing. Saves the derived bodies in the next batch.
  };

  /// `records` and `sent_messages` were resolved by a ReplayPlan, or are empty. `lag_throttle` is null unless the
  /// attempt has an active backup.
  LineageLog(Platform& platform, Shard& shard, const std::string& key_prefix, const RecordMap& records,
             std::span<const Message> sent_messages, LagThrottle* lag_throttle);

  /// Returns whether `outputs`, from list_output_bodies(), are cheaper to recompute than to replicate.
  bool is_worth_logging(std::span<Buffer* const> outputs, Duration run_time) const;
  /// Logs a task and tags its outputs, unless its inputs would cost too much to replicate. Call it before the task
  /// commits. If it never does, no record refers to its outputs, and no replay runs it. `origin` has computed `result`.
  /// With an active backup, it returns false only if the result is damaged or the record would be too large.
  bool log_task(const TaskInputs& inputs, const TaskResult& result, std::span<Buffer* const> outputs, SiteId origin,
                SiteId local_site);

  /// Returns null unless the attempt has an active backup.
  const ConfirmationWindow* get_window() const { return window_ ? &*window_ : nullptr; }
  /// Returns whether each task so far is confirmed, or needs no confirmation.
  bool is_confirmed() const { return !window_ || window_->is_confirmed(window_->get_last_position()); }
  bool has_uncollected_tasks() const { return !uncollected_tasks_.empty(); }
  /// See ConfirmationWindow::set_positions().
  void set_follower_positions(TaskPosition fastest, TaskPosition slowest);
  /// Returns whether the last batch has given a record to body `id`, which the followers have computed.
  bool is_derived_by_followers(BodyId id) const { return std::ranges::binary_search(confirmed_body_ids_, id); }

  /// Replaces the attachments of `message` that the backup holds or can recompute by references, and retains their
  /// bodies until release_references(). Returns whether there is one.
  bool insert_references(Message& message);
  Message resolve_references(Message message) const;
  void release_references(const Message& message);

  /// Starts a checkpoint's flush with the next batch, or after the current flush. Returns the argument for
  /// is_flushed().
  uint64_t request_flush() {
    flush_policy_.record_checkpoint();
    generation_.is_overdue = true;
    return generation_.number;
  }
  /// With an active backup, retains the bodies `ids` in place of those of the previous call. Their records would
  /// otherwise last for one generation, which is too short for the backup to store its blocks of a checkpoint.
  void pin_bodies(std::vector<BodyId> ids);
  bool is_flushed(uint64_t generation_number) const { return generation_number < oldest_generation_number_; }

  void set_mode(Mode mode) { mode_ = window_ ? Mode::kLogging : mode; }
  /// Rewrites the attempt's mutations, which start at `first_index`, and appends its own.
  void collect_changes(std::vector<Mutation>& mutations, size_t first_index, const CrashExposure& exposure);
  /// Returns the size of the bodies that unacknowledged messages refer to.
  uint64_t get_sent_bytes() const { return sent_bytes_; }
  uint64_t get_derived_bytes() const { return bodies_.get_derived_bytes(); }
  bool has_unfinished_flush() const { return flush_.has_value(); }
  const BodyTable& get_bodies() const { return bodies_; }
  /// Returns the id of `body`, unless that is unknown, or the backup lacks it because a lender holds it.
  std::optional<BodyId> find_unborrowed_body(const Buffer& body) const;
  /// Returns whether `body` is an output of a task in the open generation, which no active backup may have dropped.
  bool is_derivable(const Buffer& body) const {
    const BodyId id = body.get_tag();
    return first_output_id_ <= id && id < next_id_ && (!window_ || id >= first_uncollected_id_ || bodies_.has_body(id));
  }

 private:
  struct Generation {
    uint64_t number = 0;
    uint64_t task_count = 0;
    TimePoint start_time;
    LoggedWork work;
    /// For each output from `first_output_id_` on, the duration of the longest chain of tasks that leads to it.
    std::vector<Duration> path_times;
    bool is_overdue = false;
    std::vector<BodyId> input_ids;
    /// Retained for a further generation, so that an item that every round reads is replicated once.
    std::vector<BodyId> read_ids;
  };

  struct Flush {
    Generation generation;
    std::vector<BodyId> body_ids;  ///< In ascending order.
    TaskPosition last_position;    ///< With an active backup.
    std::unique_ptr<StagedChanges> staged_changes;
    bool is_staged = false;
    /// The range of `body_ids` in `staged_changes`. A large flush is saved in parts, which a further site can prefetch.
    size_t begin_index = 0;
    size_t end_index = 0;
  };

  /// Adds a reference to the body of `attachment` and returns its id, unless it would need a new record.
  std::optional<BodyId> retain_known_body(const Buffer& attachment);
  /// As retain_known_body(), but gives a record to a large new body.
  std::optional<BodyId> retain_attachment(const Buffer& attachment);
  void rewrite_mutations(std::span<Mutation> mutations);
  /// Returns whether a task may be logged for a passive backup, and charges its `record` to `input_budget_`.
  bool reserve_input_budget(const TaskInputs& inputs, const Message& record, uint64_t new_bytes, uint64_t output_bytes);
  void start_age_timer(Duration age);
  /// These end the current flush and start the next one, if they are due.
  void advance_staged_flush(std::vector<Mutation>& mutations, const CrashExposure& exposure);
  void advance_confirmed_flush(std::vector<Mutation>& mutations);
  /// Logs the outputs of the open generation that have become unused since the last batch.
  void log_releases(std::vector<BodyId> dropped_ids);
  bool is_logging() const { return mode_ == Mode::kLogging || mode_ == Mode::kEvacuating; }
  bool should_flush(const CrashExposure& exposure);
  Flush close_generation();
  void stage_flush(Flush& flush);
  void save_bodies(std::span<const BodyId> ids);
  void finish_flush(Flush flush, std::vector<Mutation>& mutations);

  Platform& platform_;
  Shard& shard_;
  std::string task_key_prefix_;
  std::string release_key_prefix_;
  BodyTable bodies_;
  /// For each record that has references.
  KeyMap<std::vector<BodyId>> body_ids_by_key_;
  /// Starts at a random value, so that no two primaries assign the same id.
  BodyId next_id_;
  BodyId first_output_id_ = next_id_;
  BodyId first_uncollected_id_ = next_id_;
  Mode mode_ = Mode::kSaving;
  /// The bytes that new inputs may still cost: a share of the bytes that logging could have saved.
  uint64_t input_budget_ = 0;
  uint64_t sent_bytes_ = 0;
  FlushPolicy flush_policy_{platform_};
  Generation generation_;
  uint64_t oldest_generation_number_ = 0;
  std::vector<Mutation> uncollected_tasks_;
  uint64_t uncollected_task_bytes_ = 0;
  uint64_t uncollected_input_bytes_ = 0;  ///< Those records, and the new bodies that they refer to.
  /// The Generation::read_ids of the flushes since `read_rotation_time_`, and of those of the period before.
  std::vector<BodyId> recent_read_ids_;
  std::vector<BodyId> previous_read_ids_;
  bool has_read_input_ = false;  ///< A step of a stencil has read an input of the program.
  TimePoint read_rotation_time_ = platform_.loop.get_time();
  std::optional<ConfirmationWindow> window_;
  std::vector<BodyId> pinned_ids_;
  std::vector<BodyId> uncollected_output_ids_;
  std::vector<BodyId> confirmed_body_ids_;  ///< In ascending order.
  std::optional<Flush> flush_;
  Timer age_timer_;
  Timer staging_timer_;
};

}  // namespace neap
