#include "catalog/gateway.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>

#include "base/codec.h"
#include "base/overloaded.h"
#include "catalog/catalog_shard.h"
#include "catalog/explanation.h"
#include "catalog/request_routing.h"
#include "membership/program_homes.h"
#include "replication/shard_health.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxControlBytes = 16384;
constexpr Duration kRetryDelay = 5ms;
constexpr uint32_t kMaxRetryDoublingCount = 6;
/// No interruption announces a loss at a relay, or on the path of the reply.
constexpr Duration kPollInterval = 1s;
/// An unanswered poll also makes the messenger look for a relay.
constexpr Duration kFirstPollDelay = 250ms;
/// Polls wait behind the large transfers of the opposite direction.
constexpr Duration kUnpolledReplyTimeout = 10 * kPollInterval;

Priority select_priority(const Message& message) {
  return message.get_byte_count() <= kMaxControlBytes ? Priority::kControl : Priority::kBackground;
}

PendingSend await_send_capacity(Messenger& messenger, SiteId receiver, Priority priority, Callback send) {
  if (priority != Priority::kControl) {
    return messenger.await_send_capacity(receiver, priority, std::move(send));
  }
  send();
  return nullptr;
}

}  // namespace

Gateway::Gateway(Platform& platform, const Membership& membership, Messenger& messenger,
                 CheckpointStore* checkpoint_store, ShardFinder find_shard)
    : platform_(platform),
      membership_(membership),
      messenger_(messenger),
      checkpoint_store_(checkpoint_store),
      find_shard_(std::move(find_shard)) {
  messenger.set_message_handler(Service::kGateway, [this](const ProcessId& sender, const Message& message) {
    auto decoded = decode<GatewayMessage>(message);
    std::visit(Overloaded{[&](ForwardedRequest& request) { handle_request(sender.site, request); },
                          [&](RequestPoll& poll) { handle_poll(sender.site, poll); },
                          [&](ForwardedReply& reply) { handle_reply(reply); }},
               decoded);
  });
}

Gateway::RequestId Gateway::submit_request(catalog::Request request, ReplyHandler on_reply) {
  const RequestId id = ++last_request_id_;
  OutgoingRequest& outgoing = outgoing_requests_.try_emplace(id, platform_.loop).first->second;
  outgoing.id = id;
  outgoing.on_reply = std::move(on_reply);
  if (auto failure = validate_request(request)) {
    outgoing.timer.start({}, [this, id, failure = *std::move(failure)] { complete_request(id, failure); });
    return id;
  }
  if (const auto* get = std::get_if<catalog::GetResultBlock>(&request)) {
    load_block(outgoing, *get);
    return id;
  }
  outgoing.shard = get_request_shard(request);
  outgoing.program = get_request_program(request);
  outgoing.message =
      encode(GatewayMessage(ForwardedRequest{membership_.get_local_process().incarnation, id, std::move(request)}));
  send_request(outgoing);
  return id;
}

void Gateway::load_block(OutgoingRequest& request, const catalog::GetResultBlock& get) {
  const catalog::Failure failure{
      catalog::Failure::Code::kLost,
      fmt::format("no site has an intact copy of a block of the output of program {}, or it has been removed",
                  format_uid(get.owner))};
  if (checkpoint_store_ == nullptr) {
    return request.timer.start({}, [this, id = request.id, failure] { complete_request(id, failure); });
  }
  request.block_holders = get.block.holders;
  request.block_load = checkpoint_store_->load_object(
      get.owner, get.block, [this, id = request.id, failure](const std::optional<Message>& contents) {
        catalog::Reply reply = failure;
        try {
          if (contents) {
            reply = decode<ResultBlock>(*contents);
          }
        } catch (const DecodeError&) {
          reply = catalog::Failure{catalog::Failure::Code::kInvalidRequest, "the object is not a block of output"};
        }
        complete_request(id, std::move(reply));
      });
}

ShardId Gateway::resolve_shard(ShardId shard, const std::optional<ProgramUid>& program) const {
  return program ? follow_relocation(membership_.get_view(), *program, shard) : shard;
}

void Gateway::send_request(OutgoingRequest& request) {
  const auto& shards = membership_.get_view().shards;
  const auto config = shards.find(resolve_shard(request.shard, request.program));
  if (config == shards.end()) {
    return;
  }
  if (!request.message.is_intact()) {
    platform_.logger.warn("checksum mismatch in a client's request");
    request.timer.start({}, [this, id = request.id] {
      complete_request(id, catalog::Failure{catalog::Failure::Code::kOutcomeUnknown,
                                            "the request was damaged in the memory of a site: repeat it"});
    });
    return;
  }
  request.receiver = config->second.primary;
  request.epoch = config->second.epoch;
  request.timer.cancel();
  const Priority priority = select_priority(request.message);
  request.pending_send = await_send_capacity(messenger_, request.receiver.site, priority, [this, &request, priority] {
    ++request.send_count;
    messenger_.send_message(request.receiver.site, Service::kGateway, priority, request.message);
    schedule_poll(request, kFirstPollDelay);
  });
}

void Gateway::schedule_poll(OutgoingRequest& request, Duration delay) {
  request.timer.start(delay, [this, &request, delay] {
    const RequestPoll poll{membership_.get_local_process().incarnation, request.id};
    messenger_.send_message(request.receiver.site, Service::kGateway, Priority::kBackground,
                            encode(GatewayMessage(poll)));
    schedule_poll(request, std::min(2 * delay, kPollInterval));
  });
}

void Gateway::handle_poll(SiteId sender, const RequestPoll& poll) {
  if (const auto reply = unsent_replies_.find({poll.incarnation, poll.id}); reply != unsent_replies_.end()) {
    reply->second.poll_time = platform_.loop.get_time();
  } else if (!incoming_requests_.contains({poll.incarnation, poll.id})) {
    messenger_.send_message(sender, Service::kGateway, Priority::kBackground,
                            encode(GatewayMessage(ForwardedReply{poll.incarnation, poll.id})));
  }
}

void Gateway::schedule_retry(OutgoingRequest& request) {
  request.timer.start(kRetryDelay * (1U << std::min(request.retry_count++, kMaxRetryDoublingCount)),
                      [this, &request] { send_request(request); });
  request.receiver = {};
  request.pending_send.reset();
}

void Gateway::handle_view_change() {
  const auto& shards = membership_.get_view().shards;
  for (auto& [id, request] : outgoing_requests_) {
    const auto config = shards.find(resolve_shard(request.shard, request.program));
    if (config != shards.end() &&
        (config->second.epoch != request.epoch || config->second.primary != request.receiver)) {
      request.retry_count = 0;
      send_request(request);
    }
  }
}

void Gateway::handle_interruption(SiteId peer) {
  for (auto& [id, request] : outgoing_requests_) {
    if (request.receiver.site == peer) {
      schedule_retry(request);
    }
  }
}

std::string Gateway::explain_request(RequestId id) const {
  const auto found = outgoing_requests_.find(id);
  if (found == outgoing_requests_.end()) {
    return "";
  }
  const View& view = membership_.get_view();
  if (found->second.block_load) {
    std::string reason = "a block of the output is being read from";
    for (const SiteId holder : found->second.block_holders) {
      reason += fmt::format(" {}{}", describe_site(view, holder), view.is_site_live(holder) ? "" : " (absent)");
    }
    return reason;
  }
  if (std::string reason = explain_shard(view, resolve_shard(found->second.shard, found->second.program));
      !reason.empty()) {
    return reason;
  }
  for (const auto& [shard, config] : view.shards) {
    if (config.kind != ShardKind::kCatalog && get_shard_health(view, config).is_unavailable) {
      return "the request may need an item or a task in a work shard, and " + explain_shard(view, shard);
    }
  }
  return "";
}

void Gateway::handle_request(SiteId sender, ForwardedRequest& request) {
  const std::pair key(request.incarnation, request.id);
  CatalogShard* shard =
      find_shard_(resolve_shard(get_request_shard(request.request), get_request_program(request.request)));
  if (shard == nullptr) {
    send_reply(sender, {key.first, key.second});
  } else if (!unsent_replies_.contains(key) && incoming_requests_.insert(key).second) {
    absl::Cleanup registration = [this, key] { incoming_requests_.erase(key); };
    shard->handle_request(std::move(request.request),
                          [this, sender, key, registration = std::move(registration)](catalog::Reply reply) {
                            send_reply(sender, {key.first, key.second, std::move(reply)});
                          });
  }
}

void Gateway::handle_reply(ForwardedReply& reply) {
  const auto found = outgoing_requests_.find(reply.id);
  if (found == outgoing_requests_.end() || reply.incarnation != membership_.get_local_process().incarnation) {
    return;
  }
  if (reply.reply && std::holds_alternative<catalog::OutdatedWrite>(*reply.reply)) {
    std::get<catalog::OutdatedWrite>(*reply.reply).has_other_copy = found->second.send_count > 1;
  }
  if (reply.reply) {
    complete_request(reply.id, *std::move(reply.reply));
  } else {
    schedule_retry(found->second);
  }
}

void Gateway::complete_request(RequestId id, catalog::Reply reply) {
  outgoing_requests_.extract(id).mapped().on_reply(std::move(reply));
}

void Gateway::send_reply(SiteId receiver, ForwardedReply reply) {
  const IncomingKey key(reply.incarnation, reply.id);
  Message message = encode(GatewayMessage(std::move(reply)));
  const Priority priority = select_priority(message);
  PendingSend pending_send = await_send_capacity(
      messenger_, receiver, priority, [this, receiver, priority, key, message = std::move(message)]() mutable {
        const auto unsent = unsent_replies_.extract(key);
        if (!unsent || platform_.loop.get_time() - unsent.mapped().poll_time < kUnpolledReplyTimeout) {
          messenger_.send_message(receiver, Service::kGateway, priority, std::move(message));
        }
      });
  if (pending_send) {
    unsent_replies_[key] = {platform_.loop.get_time(), std::move(pending_send)};
  }
}

}  // namespace neap
