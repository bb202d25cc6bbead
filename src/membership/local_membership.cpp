#include "membership/local_membership.h"

#include <utility>

#include "base/assert.h"

namespace neap {

LocalMembership::LocalMembership(EventLoop& loop, uint32_t worker_count) : callback_timer_(loop) {
  view_.cluster_id = hash_text("local");
  view_.number = 1;
  view_.sites[kProcess.site] = {
      .process = kProcess, .address = "local", .worker_count = worker_count, .join_view_number = 1};
  view_.voters = {kProcess.site};
  const auto add_shard = [this](ShardKind kind) {
    view_.shards[view_.next_shard_id++] = {.kind = kind, .primary = kProcess, .target_primary = kProcess.site};
  };
  while (view_.next_shard_id <= kCatalogShardCount) {
    add_shard(ShardKind::kCatalog);
  }
  add_shard(ShardKind::kDurable);
  add_shard(ShardKind::kRecomputable);
}

void LocalMembership::propose_change(ViewProposal /*proposal*/) {
  fail_assertion("a local shard is never reconfigured", __FILE__, __LINE__);
}

void LocalMembership::synchronize_view(Callback on_current) {
  callbacks_.push_back(std::move(on_current));
  if (!callback_timer_.is_pending()) {
    callback_timer_.start(Duration::zero(), [this] {
      for (Callback& callback : std::exchange(callbacks_, {})) {
        callback();
      }
    });
  }
}

void LocalMessenger::send_message(SiteId receiver, Service service, Priority /*priority*/, Message message) {
  if (receiver != process_.site) {
    return;
  }
  messages_.emplace_back(service, std::move(message));
  if (!delivery_timer_.is_pending()) {
    delivery_timer_.start(Duration::zero(), [this] { deliver_queued_messages(); });
  }
}

void LocalMessenger::set_message_handler(Service service, MessageHandler handler) {
  handlers_[service] = std::move(handler);
}

void LocalMessenger::deliver_message(const ProcessId& sender, Service service, Message message) {
  if (const auto handler = handlers_.find(service); handler != handlers_.end()) {
    handler->second(sender, std::move(message));
  }
}

void LocalMessenger::deliver_queued_messages() {
  for (auto& [service, message] : std::exchange(messages_, {})) {
    deliver_message(process_, service, std::move(message));
  }
}

}  // namespace neap
