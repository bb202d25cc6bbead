// The two sides of group_protocol.h.
#pragma once

#include <deque>
#include <map>

#include "membership/membership.h"
#include "membership/messenger.h"
#include "platform/platform.h"
#include "repetition/group_protocol.h"
#include "repetition/task_source.h"

namespace neap {

class RemoteGroup;

/// One side's outgoing messages of one group. Those of each priority stay in order.
class GroupChannel {
 public:
  GroupChannel(Messenger& messenger, SiteId peer, uint64_t group_id, bool is_server)
      : messenger_(messenger), peer_(peer), group_id_(group_id), is_server_(is_server) {}

  /// Sends a small message at once, even before start_sending().
  void send_control(repetition::GroupContent content) const;
  /// Returns false, and sends nothing, if `content` is damaged or too large for one message.
  [[nodiscard]] bool send_data(repetition::GroupContent content, Priority priority);
  /// Data is queued until this call.
  void start_sending();

 private:
  Message encode_content(repetition::GroupContent content) const;
  void send_queued_messages();

  Messenger& messenger_;
  SiteId peer_;
  uint64_t group_id_;
  bool is_server_;
  bool is_started_ = false;
  std::vector<Message> bulk_messages_;
  std::deque<Message> background_messages_;
  PendingSend pending_send_;
};

/// Serves the groups of other sites, and routes the replies for the RemoteGroups of this one.
class RemoteGroupService {
 public:
  /// Returns whether a shard of this site has taken `body`.
  using HandoverHandler = std::function<bool(const repetition::GroupHandover& handover, const Buffer& body)>;
  using ResultObserver = std::function<void(const TaskResult& result, const TaskSource& source)>;

  RemoteGroupService(Platform& platform, Membership& membership, Messenger& messenger, RepetitionQueue& queue);

  void set_handover_handler(HandoverHandler handler) { on_handover_ = std::move(handler); }
  /// `observer` sees each successful result of the site's own tasks while `source` can still describe the task.
  void set_result_observer(ResultObserver observer) { on_result_ = std::move(observer); }
  void observe_result(const TaskResult& result, const TaskSource& source) const {
    if (on_result_ && !is_repetition(result.id) && result.error.empty()) {
      on_result_(result, source);
    }
  }
  void handle_message(const ProcessId& sender, uint64_t group_id, bool is_from_server,
                      repetition::GroupContent content);

  Platform& get_platform() const { return platform_; }
  const Membership& get_membership() const { return membership_; }

 private:
  friend class RemoteGroup;
  using Key = std::pair<SiteId, uint64_t>;

  struct ServedGroup {
    ServedGroup(RemoteGroupService& service, const Key& key, repetition::GroupOpening opening);

    GroupChannel channel;
    RepetitionGroup group;
    std::set<BodyId> returned_ids;
    std::set<BodyId> retained_ids;
    std::optional<repetition::GroupHandover> handover;
    repetition::GroupProgress progress;
    Timer idle_timer;
  };

  bool may_serve_group(const repetition::GroupOpening& opening) const;
  void handle_client_message(const Key& key, repetition::GroupContent content);
  void handle_outcome(const Key& key, RepetitionOutcome outcome);
  /// Makes the handover if it is due, and tells the client of the progress.
  void advance_group(const Key& key);
  void end_group(const Key& key);
  void handle_view_change();

  Platform& platform_;
  const Membership& membership_;
  Messenger& messenger_;
  RepetitionQueue& queue_;
  HandoverHandler on_handover_;
  ResultObserver on_result_;
  std::map<Key, ServedGroup> served_groups_;
  std::map<uint64_t, RemoteGroup*> client_groups_;
};

/// The client's handle of a group on another site. Destroying it ends the group.
class RemoteGroup {
 public:
  /// `on_change` follows each progress, result and failure. It never runs inside a call, and may destroy the group.
  RemoteGroup(RemoteGroupService& service, SiteId server, repetition::GroupOpening opening, Callback on_change);
  RemoteGroup(const RemoteGroup&) = delete;
  RemoteGroup& operator=(const RemoteGroup&) = delete;
  ~RemoteGroup();

  void send_body(BodyId id, const Buffer& body, Priority priority);
  void send_task(repetition::GroupTask task, Priority priority);
  void send_handover(const repetition::GroupHandover& handover);
  /// The group fails after this long without a message from the server.
  void set_timeout(Duration timeout);
  void fail_group();

  bool has_failed() const { return has_failed_; }
  const repetition::GroupProgress& get_progress() const { return progress_; }
  uint64_t count_pending_bodies() const { return sent_body_count_ - progress_.body_count; }
  uint64_t count_pending_tasks() const { return sent_task_count_ - progress_.task_count; }
  std::vector<repetition::GroupResult> take_results() { return std::exchange(results_, {}); }

 private:
  friend class RemoteGroupService;

  void send_data(repetition::GroupContent content, Priority priority);
  void handle_server_message(repetition::GroupContent content);
  void restart_timer();

  RemoteGroupService& service_;
  SiteId server_;
  uint64_t id_ = service_.platform_.loop.generate_random();
  GroupChannel channel_{service_.messenger_, server_, id_, /*is_server=*/false};
  std::shared_ptr<Callback> on_change_;
  Duration timeout_ = std::chrono::seconds(3);
  bool has_failed_ = false;
  uint64_t sent_body_count_ = 0;
  uint64_t sent_task_count_ = 0;
  repetition::GroupProgress progress_;
  std::vector<repetition::GroupResult> results_;
  Timer timer_{service_.platform_.loop};
};

}  // namespace neap
