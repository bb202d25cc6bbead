// Membership and messaging for a cluster of one site with no network and no disk: `--local` runs and unit tests.
#pragma once

#include <map>
#include <vector>

#include "membership/membership.h"
#include "membership/messenger.h"

namespace neap {

/// Has one constant view, number 1, from construction on, so view handlers never run. Its only site is the primary of
/// the catalog shards, of kDurableShard and of kRecomputableShard, all in epoch 0 with no backup.
class LocalMembership final : public Membership {
 public:
  static constexpr ProcessId kProcess{.site = 1, .incarnation = 1};
  static constexpr ShardId kDurableShard = kCatalogShardCount + 1;
  static constexpr ShardId kRecomputableShard = kCatalogShardCount + 2;

  explicit LocalMembership(EventLoop& loop, uint32_t worker_count = 1);

  ProcessId get_local_process() const override { return kProcess; }
  const View& get_view() const override { return view_; }
  void add_view_handler(ViewHandler /*handler*/) override {}
  /// Aborts: with one site, no other configuration of a shard exists.
  void propose_change(ViewProposal proposal) override;
  void synchronize_view(Callback on_current) override;

 private:
  View view_;
  std::vector<Callback> callbacks_;
  Timer callback_timer_;
};

/// Delivers the messages that `process` sends to itself, and drops all others.
class LocalMessenger final : public Messenger {
 public:
  explicit LocalMessenger(EventLoop& loop, ProcessId process = LocalMembership::kProcess)
      : process_(process), delivery_timer_(loop) {}

  void send_message(SiteId receiver, Service service, Priority priority, Message message) override;
  void set_message_handler(Service service, MessageHandler handler) override;
  void add_interruption_handler(InterruptionHandler /*handler*/) override {}

  /// Calls the handler of `service`, if there is one.
  void deliver_message(const ProcessId& sender, Service service, Message message);

 private:
  void deliver_queued_messages();

  ProcessId process_;
  std::map<Service, MessageHandler> handlers_;
  std::vector<std::pair<Service, Message>> messages_;
  Timer delivery_timer_;
};

}  // namespace neap
