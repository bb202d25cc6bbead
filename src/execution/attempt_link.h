#pragma once

#include <set>
#include <string>

#include "execution/frames/backlog_throttle.h"
#include "execution/frames/channel_throttle.h"
#include "membership/membership.h"
#include "platform/platform.h"
#include "program/shard_messages.h"
#include "repetition/task_description.h"
#include "replication/shard.h"

namespace neap {

class ConfirmationWindow;
class OutputSpool;

/// One shard's communication for one attempt: it counts the messages to and from peers, and reports to the program's
/// catalog shard (see termination_detector.h).
///
/// A report goes out when the shard has had no frames for a short delay, and otherwise at a slow interval, so
/// the catalog shard's load does not grow with the number of tasks. Reports name the peers that the shard has sent to.
/// Every participant is thus known to the catalog shard or to a known participant, which is how a lost one is noticed.
class AttemptLink {
 public:
  /// Sets `activity.is_passive`, `frame_count` and, for a probe, `details`.
  using Inspector = std::function<void(AttemptReport& report)>;

  /// Follows the attempt's key prefix.
  static constexpr char kKeyByte = 'l';

  AttemptLink(Platform& platform, const Membership& membership, Shard& shard, const AttemptId& id, std::string key,
              const RecordMap& records, Inspector inspector);

  /// Returns the records of a link that resumes from a checkpoint, and that has `message_count` recorded messages to
  /// receive.
  static std::vector<Mutation> make_resumed_records(const std::string& key, const AttemptInfo& info,
                                                    const std::optional<SiteFilter>& site_filter,
                                                    const CheckpointContext& context, uint64_t message_count);

  static AttemptInfo decode_info(const Message& state_record);

  const AttemptId& get_id() const { return id_; }
  const AttemptInfo& get_info() const { return state_.info; }
  const std::set<ShardId>& get_peers() const { return state_.peers; }
  /// Returns whether it is certain that no task that has committed in this shard has changed a named item.
  bool is_restartable() const { return *state_.is_restartable; }
  /// Returns the site that has committed the entry task, or kNoSite.
  SiteId get_entry_site() const { return state_.entry_site->value_or(kNoSite); }
  Platform& get_platform() { return platform_; }
  SiteId get_local_site() const { return membership_.get_local_process().site; }
  Shard& get_shard() { return shard_; }
  std::string get_microthread_name(uint32_t microthread) const;
  /// As describe_item(), but with the name of a named item if it is known here.
  std::string get_item_description(const ItemId& item) const;

  const SiteFilter& get_site_filter() const;
  uint64_t get_site_filter_hash() const { return site_filter_hash_; }
  void set_site_filter(std::optional<SiteFilter> filter);
  /// Returns whether `site` may run the attempt's tasks: see may_run_tasks().
  bool may_run_on(SiteId site) const { return may_run_tasks(membership_.get_view(), site, get_site_filter()); }
  /// Returns whether `shard` is on a live site that has workers and may run the attempt's tasks.
  bool may_run_in(ShardId shard) const;
  bool may_run_locally() const { return may_run_on(membership_.get_local_process().site); }

  TaskDescription describe_task(TaskInputs inputs) const;

  Urgency get_urgency() const;
  const ShareGroup& get_share_group() const { return *state_.share_group; }
  void set_share_group(const ShareGroup& group) {
    *state_.share_group = group;
    is_state_changed_ = true;
  }
  void set_core_share(float core_share) {
    *state_.peak_core_share = get_peak_core_share();
    state_.info.core_share = core_share;
    is_state_changed_ = true;  // It orders the replays after a failover.
  }
  /// Returns the cores that a stall of the attempt may idle. Unlike AttemptInfo::core_share, a stall does not lower it.
  float get_peak_core_share() const { return std::max(*state_.peak_core_share, state_.info.core_share); }

  void send_to_peer(ShardId receiver, AttemptMessage message);
  void send_to_catalog(const ShardMessage& message);
  void count_received(const AttemptEnvelope& envelope);
  /// Notes that the attempt uses a result of `site`.
  void add_task_site(SiteId site) { is_state_changed_ |= state_.task_sites->insert(site).second; }
  /// Adds a committed task to the totals, and sends its output and its names to the catalog.
  void record_result(const Frame& frame, TaskResult& result, bool has_read_named_item);
  /// The part of record_result() for one call of a fused task.
  void add_outputs(const Frame& frame, std::span<TaskOutput> outputs);
  /// See dataflow_ledger.h.
  void add_to_balance(uint64_t checksum);
  /// `spool` takes the output of record_result(). It is null during a replay.
  void set_output_spool(OutputSpool* spool) { output_spool_ = spool; }
  void send_name_registration(std::string name);

  /// Fails the program. The shard runs no more of its frames.
  void fail_program(std::string error, const LogTail& task_log = {});
  /// As fail_program(), for a failure that the catalog shard already knows.
  void mark_failed() { has_failed_ = true; }
  bool has_failed() const { return has_failed_; }
  void set_confirmation_window(const ConfirmationWindow* window) { confirmation_window_ = window; }
  bool is_throttled();
  BacklogThrottle& get_backlog_throttle() { return backlog_throttle_; }

  /// Returns the shard that now serves `shard`, which is from a handle.
  ShardId resolve_shard(ShardId shard) const { return state_.checkpoint_context->successors.resolve_shard(shard); }
  const ShardCounts& get_counts() const { return counts_; }
  CutId get_last_cut() const { return state_.checkpoint_context->last_cut; }
  /// Forgets the peers, so that the next message to each one marks `cut` and is reported.
  void record_cut(CutId cut);

  /// To be called after every change of the attempt's frames or counts.
  void schedule_report(bool is_passive, size_t frame_count);
  void send_report(uint64_t probe_id);

  /// Returns whether another shard depends on changes that have not been collected: a message was sent or consumed.
  bool is_exposed() const { return is_exposed_; }
  Duration get_age() const { return loop_.get_time() - start_time_; }
  /// Returns the number of messages sent since collect_changes().
  uint64_t get_uncollected_message_count() const { return uncollected_message_count_; }
  void collect_changes(std::vector<Mutation>& mutations);

 private:
  struct State {
    AttemptInfo info;
    std::set<ShardId> peers;
    std::vector<ShardId> unreported_peers;
    AppendedField<std::optional<SiteFilter>> site_filter;
    AppendedField<std::set<SiteId>> task_sites;
    AppendedField<CheckpointContext> checkpoint_context;
    AppendedField<float> peak_core_share;
    AppendedField<bool> is_restartable;
    AppendedField<std::optional<SiteId>> entry_site;
    AppendedField<ShareGroup> share_group;
  };

  using Counts = ShardCounts;

  void send_message(ShardId receiver, const ShardMessage& message);
  void mark_counts_changed();
  void schedule_progress_report();
  void report_if_empty();

  Platform& platform_;
  EventLoop& loop_ = platform_.loop;
  const Membership& membership_;
  Shard& shard_;
  ChannelThrottle throttle_{shard_};
  BacklogThrottle backlog_throttle_{loop_};
  const ConfirmationWindow* confirmation_window_ = nullptr;  ///< Set while the attempt runs with an active backup.
  OutputSpool* output_spool_ = nullptr;
  AttemptId id_;
  std::string state_key_;
  std::string counts_key_;
  Inspector inspector_;
  State state_;
  uint64_t site_filter_hash_ = 0;
  Counts counts_;
  std::set<ShardId> peers_without_names_;  ///< Their AttemptInfo had no microthread names. Not replicated.
  LogTail unreported_log_;                 ///< Not replicated.
  bool is_state_changed_ = false;
  bool are_counts_changed_ = false;
  uint64_t uncollected_message_count_ = 0;
  bool is_exposed_ = false;
  bool has_failed_ = false;
  bool has_committed_task_ = false;
  TimePoint start_time_;
  TimePoint share_sample_time_ = start_time_;
  uint64_t share_sample_ns_ = 0;
  float local_core_share_ = 0;
  /// The run time in this shard at which running out of frames is next taken for the end of the attempt.
  Duration final_run_time_ = std::chrono::milliseconds(250);
  Timer passive_timer_;
  Timer progress_timer_;
};

}  // namespace neap
