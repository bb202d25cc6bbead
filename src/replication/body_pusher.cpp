#include "replication/body_pusher.h"

namespace neap::replication {
namespace {

/// Only for a loss that causes neither an interruption nor a new view.
constexpr Duration kReceiptTimeout = std::chrono::seconds(30);

}  // namespace

void BodyPusher::push_body(SiteId destination, ShardId receiver, uint64_t id, const Buffer& body, Callback on_ended) {
  const auto push = pushes_.emplace(pushes_.end(), context_.get_platform().loop);
  push->destination = destination;
  push->receiver = receiver;
  push->id = id;
  push->body = body;
  push->on_ended = std::move(on_ended);
  if (!context_.get_view().is_site_live(destination) || !body.is_intact()) {
    schedule_erasure(push, {});
    return;
  }
  const TransferRequest request{TransferDirection::kOutgoing, TransferClass::kAwaited, destination, body.size()};
  push->pending_send = context_.get_messenger().schedule_transfer(request, [this, push] {
    context_.send_payload(push->destination, push->receiver, Priority::kBackground,
                          PushedBody{context_.get_id(), push->id, push->body});
  });
  schedule_erasure(push, kReceiptTimeout);
  context_.get_platform().reach_fault_point("replication.body_pushed");
}

void BodyPusher::record_received_body(ShardId receiver, uint64_t id, const Buffer& body) {
  const auto push = pushes_.emplace(pushes_.end(), context_.get_platform().loop);
  push->receiver = receiver;
  push->id = id;
  push->body = body;
  schedule_erasure(push, kMinPreviewLifetime);
}

void BodyPusher::schedule_erasure(Iterator push, Duration delay) {
  push->timer.start(delay, [this, push] {
    Callback on_ended = std::move(push->on_ended);
    pushes_.erase(push);
    if (on_ended) {
      on_ended();
    }
  });
}

void BodyPusher::handle_receipt(const PushReceipt& receipt) {
  if (const auto push = std::ranges::find(pushes_, receipt.id, &Push::id); push != pushes_.end() && push->on_ended) {
    schedule_erasure(push, kMinPreviewLifetime);
    std::exchange(push->on_ended, nullptr)();
  }
}

void BodyPusher::abandon_pushes(SiteId destination) {
  for (auto push = pushes_.begin(); push != pushes_.end(); ++push) {
    if (push->destination == destination) {
      schedule_erasure(push, {});
    }
  }
}

BodyPusher::Iterator BodyPusher::find_received_push(ShardId receiver, const Buffer& body) {
  return std::ranges::find_if(pushes_, [&](const Push& push) {
    return push.body.data() == body.data() && push.body.size() == body.size() && push.receiver == receiver &&
           !push.on_ended;
  });
}

bool BodyPusher::has_pushed_body(ShardId receiver, const Message& packet) {
  return std::ranges::any_of(packet.attachments,
                             [&](const Buffer& body) { return find_received_push(receiver, body) != pushes_.end(); });
}

std::vector<BodyReference> BodyPusher::omit_bodies(ShardId receiver, Segment& segment) {
  std::vector<BodyReference> references;
  for (uint32_t entry_index = 0; entry_index < segment.entries.size() && !pushes_.empty(); ++entry_index) {
    auto& attachments = segment.entries[entry_index].attachments;
    for (uint32_t index = 0; index < attachments.size(); ++index) {
      if (const auto push = find_received_push(receiver, attachments[index]); push != pushes_.end()) {
        references.push_back({entry_index, index, push->id});
        attachments[index] = {};
        pushes_.erase(push);
      }
    }
  }
  return references;
}

}  // namespace neap::replication
