// A *repetition* is a further run of a task, and commits nothing. Whatever needs one creates a RepetitionGroup, adds
// repetitions to it, and gets an outcome for each. The site's RepetitionQueue decides when they run.
//
// A repetition is *waiting* while a body that its inputs refer to is missing, then *ready*, then *running*. A body
// arrives through supply_body(), or as an output of a repetition of the same group that has matched its digest. Ready
// repetitions start in the order in which they were added.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "platform/event_loop.h"
#include "program/shard_messages.h"
#include "repetition/purpose.h"
#include "repetition/task_inputs.h"

namespace neap {

class RepetitionQueue;

struct Repetition {
  Message inputs;  ///< An encoded TaskInputs. Any attachment may be a body reference.
  uint64_t expected_digest = kNoDigest;
  BodyId first_output_id = 0;  ///< If not 0, the buffers of list_output_bodies() have consecutive ids from this one.
  SiteId origin = kNoSite;     ///< It has computed `expected_digest`.
  Duration origin_run_time{};  ///< For a retry, this site's estimate.
  Perturbation perturbation = Perturbation::kNone;
};

struct RepetitionOutcome {
  Repetition repetition;  ///< Its inputs have no references.
  /// kNoDigest if the run has failed, which says nothing about the task's result. `result.error` is then the reason.
  /// If its kind is kDamage, the inputs may not be decodable.
  uint64_t digest = kNoDigest;
  /// A replay or a backup's run that fails or is overdue here is retried, so this may be any site.
  SiteId site = kNoSite;
  TaskResult result;
  TimePoint start_time;
  // These concern only the runs of other sites' tasks.
  bool has_started = true;
  bool is_stopped = false;    ///< After a timeout, or because of the next.
  bool is_preempted = false;  ///< It has given up its worker.

  bool is_match() const { return digest != kNoDigest && digest == repetition.expected_digest; }
};

/// The repetitions of one attempt for one purpose. Destroying it cancels them.
class RepetitionGroup {
 public:
  struct Settings {
    RepetitionPurpose purpose = RepetitionPurpose::kReplay;
    AttemptId attempt;
    Sha256Digest module_digest{};  ///< The queue fetches the module if the site lacks it.
    std::vector<std::string> microthread_names;
    SiteId primary = kNoSite;        ///< kBackup: the groups of one primary have one share of the workers.
    float core_share = 0;            ///< kReplay: the cores that wait for it. The highest runs first.
    std::set<ShardId> peer_shards;   ///< Retries prefer their sites.
    bool avoids_origin = false;      ///< Set for kBackup. Retries go to a task's origin only as a last resort.
    bool must_copy_outputs = false;  ///< See Task.
    std::function<void(const abi::Access&)> on_access_request;  ///< For a retry. answer_request() must follow.
  };
  /// It never runs inside a call of the group, and may destroy the group.
  using OutcomeHandler = std::function<void(RepetitionOutcome outcome)>;

  RepetitionGroup(RepetitionQueue& queue, Settings settings, OutcomeHandler on_outcome);
  RepetitionGroup(const RepetitionGroup&) = delete;
  RepetitionGroup& operator=(const RepetitionGroup&) = delete;
  ~RepetitionGroup();

  /// All but the first three may be changed.
  Settings& get_settings() { return settings_; }
  const Settings& get_settings() const { return settings_; }

  /// Resolves the references to retained bodies at once, and the others when their bodies arrive.
  void add_repetition(Repetition repetition);
  /// Changes a kRequiredAudit to a kAwaitedAudit.
  void set_purpose(RepetitionPurpose purpose);
  void answer_request(ItemSnapshot answer);
  /// No further repetition starts until resume_repetitions().
  void pause_repetitions() { is_paused_ = true; }
  void resume_repetitions();
  /// Drops all repetitions, with no outcome.
  void cancel_repetitions();
  /// Returns the number of repetitions that have had no outcome.
  size_t get_unfinished_count() const { return entries_.size(); }
  /// Returns them in their order. The inputs have references only to the bodies that are still missing.
  std::vector<const Repetition*> list_unfinished_repetitions() const;
  size_t get_ready_count() const { return ready_indexes_.size(); }
  size_t get_running_count() const { return running_tasks_.size(); }
  /// Returns when the oldest unfinished one was added, or nullopt.
  std::optional<TimePoint> get_oldest_add_time() const;
  /// Returns the number of cores that the running ones can use.
  size_t count_useful_threads() const { return running_tasks_.size() * max_thread_count_; }
  /// Returns whether the group's only repetition has no worker.
  bool is_queued() const;
  /// Returns when the oldest running repetition was submitted, or nullopt.
  std::optional<TimePoint> find_start_time() const;

  /// Gives `body` to the waiting repetitions, and keeps it only if `id` is retained.
  void supply_body(BodyId id, const Buffer& body);
  /// Keeps body `id`, which may not have arrived yet, until as many calls of release_body().
  void retain_body(BodyId id);
  void release_body(BodyId id);
  /// Returns null unless `id` is retained and has arrived.
  const Buffer* find_body(BodyId id) const;
  /// Returns the ids that are retained and have not arrived.
  std::set<BodyId> list_missing_bodies() const;

 private:
  friend class RepetitionQueue;

  struct Entry {
    Repetition repetition;
    TimePoint add_time;
    size_t missing_body_count = 0;
  };

  struct Body {
    Buffer contents;
    size_t retain_count = 0;
    std::vector<std::pair<uint64_t, size_t>> consumers;  ///< The indexes of a waiting entry and of its attachment.
  };

  /// Returns the entry that starts next, or null.
  const Entry* find_ready_entry() const;
  void mark_ready(uint64_t index);
  /// `outcome` lacks its repetition. The group may be destroyed afterwards.
  void finish_repetition(uint64_t index, RepetitionOutcome outcome);

  RepetitionQueue& queue_;
  Settings settings_;
  OutcomeHandler on_outcome_;
  absl::btree_map<uint64_t, Entry> entries_;
  uint64_t next_index_ = 0;
  absl::btree_set<uint64_t> ready_indexes_;
  absl::flat_hash_map<BodyId, Body> bodies_;
  std::vector<TaskId> running_tasks_;
  size_t max_thread_count_ = 1;
  bool is_program_open_ = false;
  bool is_paused_ = false;
  bool is_backfill_ = false;  ///< kBackup: by the logged priority of the last started task.
  Timer failure_timer_;       ///< Reports a repetition that cannot start. None starts meanwhile.
};

}  // namespace neap
