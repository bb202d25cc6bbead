#include "replication/local_shard_host.h"

#include <utility>

#include "replication/staging.h"

namespace neap {

class LocalShardHost::LocalShard final : public Shard {
 public:
  LocalShard(LocalShardHost& host, EventLoop& loop, ShardId id, ShardKind kind)
      : host_(host), loop_(loop), id_(id), kind_(kind), release_timer_(loop), age_timer_(loop) {}

  void start(StateMachineFactory& factory) { state_machine_ = factory.restore_state_machine(*this, {}); }

  ShardId get_id() const override { return id_; }
  ShardKind get_kind() const override { return kind_; }

  void mark_changed() override {
    if (!age_timer_.is_pending()) {
      // The changes go nowhere, but the state machine keeps track of them until they are collected.
      age_timer_.start(kBatchAgeLimit, [this] {
        std::vector<Mutation> mutations;
        state_machine_->collect_changes(mutations);
      });
    }
  }

  void send_message(ShardId receiver, Message message) override {
    call_when_saved([this, receiver, message = std::move(message)] {
      if (const auto entry = host_.shards_.find(receiver); entry != host_.shards_.end()) {
        entry->second->state_machine_->handle_message(id_, message);
      }
    });
  }

  void call_when_saved(Callback on_saved) override {
    callbacks_.push_back(std::move(on_saved));
    if (!release_timer_.is_pending()) {
      release_timer_.start(Duration::zero(), [this] {
        for (Callback& callback : std::exchange(callbacks_, {})) {
          callback();
        }
      });
    }
  }

  std::unique_ptr<StagedChanges> stage_changes(std::span<const Mutation> /*mutations*/, Callback on_staged) override {
    return std::make_unique<replication::ImmediateStaging>(loop_, std::move(on_staged));
  }

 private:
  LocalShardHost& host_;
  EventLoop& loop_;
  ShardId id_;
  ShardKind kind_;
  std::vector<Callback> callbacks_;
  Timer release_timer_;
  Timer age_timer_;
  std::unique_ptr<StateMachine> state_machine_;
};

LocalShardHost::LocalShardHost(EventLoop& loop, const View& view, StateMachineFactory& factory) {
  for (const auto& [id, config] : view.shards) {
    shards_.emplace(id, std::make_unique<LocalShard>(*this, loop, id, config.kind)).first->second->start(factory);
  }
}

LocalShardHost::~LocalShardHost() = default;

}  // namespace neap
