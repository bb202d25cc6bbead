// The retry core of a client. It has no threads and no I/O of its own, so it also runs in the simulator.
//
// A call is queued, then open on its primary or else on the selected site. It is queued again when that site is given
// up or refuses it. It ends with the first answer or at its deadline. Invariants:
// - A write gets its WriteId when it is first sent and keeps it, so that the cluster applies it once. It gets a new
//   one only if its only copy was refused as outdated.
// - At most one write for each name has been sent and has not ended.
// - A call ends as kOutcomeUnknown only if it changes state and a copy of it was sent and not refused.
// - Neither long polls nor the calls of an unavailable shard keep the calls of another shard queued.
// - No call goes to a site that knows of fewer forced recoveries than the session does.
#pragma once

#include <map>
#include <set>

#include "client/primary_routes.h"
#include "client/recovery_memory.h"
#include "client/site_selector.h"

namespace neap {

struct SessionOptions {
  std::vector<Address> seed_addresses;  ///< Not empty.
  /// Whether the session may call members that are not among the seeds.
  bool is_discovery_enabled = true;
  /// The session ignores the sites of any other cluster. By default, it is the cluster that answers first.
  std::optional<Uid> cluster_id;
  std::shared_ptr<RecoveryMemory> recovery_memory;  ///< May be null.
};

class ClientSession {
 public:
  using ReplyHandler = absl::AnyInvocable<void(client_protocol::Reply)>;

  /// Takes over Port::kClient of `network`, which must call no handler once the session is destroyed.
  ClientSession(EventLoop& loop, Network& network, const SessionOptions& options);

  /// Calls `on_reply` once, never inside this call. The session fills in the WriteId of a write. There is no bound on
  /// the calls that wait here: each belongs to a caller that waits for it.
  void send_request(client_protocol::Request request, Duration timeout, ReplyHandler on_reply);
  /// Ends all calls with `code`, or with kOutcomeUnknown where that applies.
  void fail_calls(ClientError::Code code, const std::string& reason);

  const SiteSelector& get_selector() const { return selector_; }

 private:
  using CallId = client_protocol::CallId;

  struct PendingCall {
    client_protocol::Request request;
    ReplyHandler on_reply;
    TimePoint start_time;
    Duration timeout;
    Address site;           ///< Where the call is open; empty while it is queued.
    size_t open_bytes = 0;  ///< The size of the message, while the call is open.
    uint32_t unrefused_copy_count = 0;
    std::optional<std::string> locked_name;
    std::string stall_reason;
    std::optional<ShardId> shard;  ///< Empty if a site answers the request itself.
    bool was_held_back = false;    ///< Whether it is a long poll for which the limits had no room.
  };

  /// What the open calls use of the session's limits.
  struct OpenCalls {
    void add_call(const PendingCall& call);

    size_t long_poll_count = 0;
    std::set<std::optional<ShardId>> awaited_shards;  ///< Those of the calls that are not long polls.
  };

  void handle_message(const Address& sender, const Message& message);
  void handle_pong(const Address& sender, const client_protocol::Pong& pong);
  /// Returns why the site that sent `pong` must not be used, or an empty string.
  std::string check_history(const client_protocol::Pong& pong);
  void ignore_site(const Address& site, const std::string& reason);
  void handle_answer(const Address& sender, client_protocol::Answer answer);
  void handle_refusal(const Address& sender, const client_protocol::Refusal& refusal);
  void handle_disconnect(const Address& peer, DisconnectReason reason, const std::string& detail);
  void handle_tick();
  void fail_calls_if_rejected();

  void send_queued_calls();
  bool is_sendable(const PendingCall& call) const;
  /// Returns whether the limits on open calls admit `call`. A long poll for which they have no room waits in the
  /// queue instead of on the site, and that time is subtracted from its `wait_ms`.
  bool admit_call(PendingCall& call, const OpenCalls& open_calls) const;
  /// Returns false if `call` is a write that must wait for another write to the same name.
  bool assign_write_id(PendingCall& call);
  void requeue_call(CallId id, PendingCall& call);
  void requeue_open_calls(const Address& site, bool is_connected);
  void send_release(const Address& site, CallId id);
  void fail_call(CallId id, ClientError::Code code, const std::string& reason);
  void finish_call(CallId id, client_protocol::Reply reply);

  EventLoop& loop_;
  Network& network_;
  bool is_discovery_enabled_;
  std::optional<Uid> cluster_id_;
  std::shared_ptr<RecoveryMemory> recovery_memory_;
  std::optional<uint64_t> recovery_count_;  ///< The highest that is known, once a site has named the cluster.
  SiteSelector selector_;
  PrimaryRoutes routes_;
  Timer tick_timer_;
  Uid client_id_;
  uint64_t last_sequence_number_ = 0;
  CallId last_call_id_ = 0;
  std::map<CallId, PendingCall> calls_;
  std::set<CallId> queued_calls_;
  size_t open_bytes_ = 0;
  std::set<std::string> locked_names_;
  std::map<ShardId, int64_t> min_write_times_unix_ms_;  ///< From OutdatedWrite replies.
};

}  // namespace neap
