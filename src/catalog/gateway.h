// Carries client requests from the site that took them to the primary of their catalog shard, and the replies back.
//
// The gateway keeps no replicated state. It sends a request again when the shard is reconfigured, the link is
// interrupted, the receiver is not the primary, or a poll shows that the request or its reply was lost; every request
// is idempotent. A poll and its answer have the priority of large transfers, so they never overtake and repeat one.
//
// Large requests and replies wait for capacity in the send queue. A reply whose polls have stopped meanwhile is
// dropped, so that clients that time out and retry cannot fill the link with replies that nobody awaits.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "catalog/catalog_protocol.h"
#include "membership/membership.h"
#include "membership/messenger.h"
#include "platform/platform.h"

namespace neap {

class CatalogShard;
class CheckpointStore;

class Gateway {
 public:
  using RequestId = uint64_t;
  using ReplyHandler = absl::AnyInvocable<void(catalog::Reply)>;
  /// Returns null unless this site is the primary of the catalog shard.
  using ShardFinder = std::function<CatalogShard*(ShardId shard)>;

  /// `checkpoint_store` is null where no checkpoints are taken.
  Gateway(Platform& platform, const Membership& membership, Messenger& messenger, CheckpointStore* checkpoint_store,
          ShardFinder find_shard);

  /// These three are as in Engine.
  RequestId submit_request(catalog::Request request, ReplyHandler on_reply);
  void cancel_request(RequestId id) { outgoing_requests_.erase(id); }
  std::string explain_request(RequestId id) const;

  void handle_view_change();
  void handle_interruption(SiteId peer);

  struct ForwardedRequest {
    uint64_t incarnation = 0;
    RequestId id = 0;
    catalog::Request request;
  };

  struct ForwardedReply {
    uint64_t incarnation = 0;  ///< Of the requesting process: a restarted one uses the same request ids again.
    RequestId id = 0;
    std::optional<catalog::Reply> reply;  ///< Empty if the site does not serve the request.
  };

  /// Answered with an empty ForwardedReply unless the request is being served.
  struct RequestPoll {
    uint64_t incarnation = 0;
    RequestId id = 0;
  };

  using GatewayMessage = std::variant<ForwardedRequest, ForwardedReply, RequestPoll>;

 private:
  struct OutgoingRequest {
    explicit OutgoingRequest(EventLoop& loop) : timer(loop) {}

    RequestId id = 0;
    ShardId shard = kNoShard;
    std::optional<ProgramUid> program;
    Message message;
    ReplyHandler on_reply;
    ProcessId receiver;
    uint64_t epoch = 0;
    uint32_t retry_count = 0;
    uint32_t send_count = 0;
    PendingSend pending_send;
    std::shared_ptr<void> block_load;  ///< Of a GetResultBlock, which has no shard.
    std::vector<SiteId> block_holders;
    Timer timer;
  };

  /// The incarnation of the requesting process, and its id of the request.
  using IncomingKey = std::pair<uint64_t, RequestId>;

  struct UnsentReply {
    TimePoint poll_time;
    PendingSend pending_send;
  };

  ShardId resolve_shard(ShardId shard, const std::optional<ProgramUid>& program) const;
  void load_block(OutgoingRequest& request, const catalog::GetResultBlock& get);
  void send_request(OutgoingRequest& request);
  void schedule_poll(OutgoingRequest& request, Duration delay);
  void handle_poll(SiteId sender, const RequestPoll& poll);
  void schedule_retry(OutgoingRequest& request);
  void handle_request(SiteId sender, ForwardedRequest& request);
  void handle_reply(ForwardedReply& reply);
  void complete_request(RequestId id, catalog::Reply reply);
  void send_reply(SiteId receiver, ForwardedReply reply);

  Platform& platform_;
  const Membership& membership_;
  Messenger& messenger_;
  CheckpointStore* checkpoint_store_;
  ShardFinder find_shard_;
  RequestId last_request_id_ = 0;
  std::map<RequestId, OutgoingRequest> outgoing_requests_;
  /// (incarnation, id) of the requests being served here, so that resends do not pile up behind a stalled one.
  std::set<IncomingKey> incoming_requests_;
  std::map<IncomingKey, UnsentReply> unsent_replies_;
};

}  // namespace neap
