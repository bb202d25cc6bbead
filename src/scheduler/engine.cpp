#include "scheduler/engine.h"

#include "base/codec.h"
#include "base/overloaded.h"
#include "catalog/catalog_shard.h"
#include "catalog/gateway.h"
#include "execution/checking/shard_checking_executor.h"
#include "execution/work_shard.h"
#include "execution/work_shard_follower.h"
#include "membership/program_homes.h"
#include "program/salvage.h"
#include "replication/shard_reset.h"
#include "scheduler/blocked_write_monitor.h"
#include "scheduler/item_offloader.h"
#include "scheduler/speed_monitor.h"
#include "scheduler/thief.h"
#include "scheduler/victim.h"

namespace neap {
namespace {

/// A state machine that tells the engine when replication destroys it.
template <class Machine>
class HostedMachine final : public Machine {
 public:
  using Machine::Machine;
  ~HostedMachine() override { on_destroyed(); }

  void collect_changes(std::vector<Mutation>& mutations) override {
    std::ranges::move(std::exchange(initial_mutations, {}), std::back_inserter(mutations));
    Machine::collect_changes(mutations);
  }

  Callback on_destroyed;
  /// They turn the shard's records into those from which the machine was restored.
  std::vector<Mutation> initial_mutations;
};

/// A follower machine that is listed in `machines` for as long as it exists.
class HostedFollower final : public WorkShardFollower {
 public:
  HostedFollower(Platform& platform, SiteId local_site, TaskDispatcher& dispatcher, FollowedShard& shard,
                 std::map<ShardId, const WorkShardFollower*>& machines)
      : WorkShardFollower(platform, local_site, dispatcher, shard), machines_(machines), id_(shard.get_id()) {
    machines_[id_] = this;
  }
  HostedFollower(const HostedFollower&) = delete;
  HostedFollower& operator=(const HostedFollower&) = delete;
  ~HostedFollower() override { machines_.erase(id_); }

 private:
  std::map<ShardId, const WorkShardFollower*>& machines_;
  ShardId id_;
};

class SiteEngine final : public Engine {
 public:
  SiteEngine(Platform& platform, Membership& membership, Messenger& messenger, Executor& executor,
             CheckpointStore* checkpoint_store)
      : membership_(membership),
        checkpoint_store_(checkpoint_store),
        // The local runtime has neither checkpoints nor files.
        body_store_(platform, checkpoint_store == nullptr ? nullptr : &platform.storage.get_file_store()),
        memory_{platform, membership, body_store_, {platform, membership, messenger, body_store_}},
        checking_executor_(executor, membership),
        repetitions_(platform, membership, messenger, checking_executor_,
                     std::bind_front(&SiteEngine::submit_request, this),
                     std::bind_front(&SpeedMonitor::handle_sample, &speed_monitor_)),
        dispatcher_(
            platform, repetitions_,
            [this] {
              victim_.place_frames();
              speed_monitor_.forward_frames();
              balancer_.place_anchors();
            },
            [this] {
              thief_.update_search();
              victim_.schedule_push();
              offloader_.schedule_check();
            }),
        gossip_(platform.loop),
        balancer_(platform, membership, messenger, dispatcher_, [this](ShardKind kind) { return select_shard(kind); }),
        thief_(platform, membership, messenger, dispatcher_, balancer_, gossip_,
               [this](ShardKind kind) { return select_shard(kind); }),
        victim_(platform, membership, messenger, dispatcher_, balancer_, gossip_, thief_),
        speed_monitor_(platform, membership, messenger, repetitions_, dispatcher_, balancer_, victim_),
        offloader_(platform, membership, messenger, dispatcher_),
        gateway_(platform, membership, messenger, checkpoint_store, [this](ShardId id) {
          const auto found = catalog_shards_.find(id);
          return found == catalog_shards_.end() ? nullptr : found->second;
        }) {
    membership.add_view_handler([this](const ViewChange& change) { handle_view_change(change); });
    messenger.set_message_handler(Service::kScheduler, [this](const ProcessId& sender, const Message& message) {
      std::visit(
          Overloaded{[&](const StealRequest& request) {
                       speed_monitor_.compare_loads(sender.site, request);
                       victim_.handle_request(sender.site, request);
                     },
                     [&](const SpeedNotice& notice) { victim_.get_spreader().record_speed(sender.site, notice); },
                     [&](const StealReply& reply) { thief_.handle_reply(sender.site, reply); },
                     [&](const LifelineCancellation& /*cancellation*/) { victim_.cancel_lifeline(sender.site); },
                     [&](const auto& content) { balancer_.handle_message(sender.site, content); }},
          decode<SchedulerMessage>(message));
    });
    repetitions_.queue.set_backup_run_handler([this](Duration run_time, SiteId origin, Duration origin_time) {
      backup_run_time_ += run_time;
      speed_monitor_.compare_backup_run(origin, run_time, origin_time);
    });
    if (checkpoint_store != nullptr) {
      checkpoint_store->set_retention_handler(
          [this](SiteId holder, const ProgramUid& program, const std::set<BlockId>& roots) {
            if (const auto home = catalog_shards_.find(get_home_shard(membership_.get_view(), program));
                home != catalog_shards_.end()) {
              home->second->answer_retention_query(holder, program, roots);
            }
          });
    }
    messenger.add_interruption_handler([this](SiteId peer) {
      thief_.handle_interruption(peer);
      gateway_.handle_interruption(peer);
    });
  }

  std::unique_ptr<StateMachine> restore_state_machine(Shard& shard, const RecordMap& records) override {
    if (shard.get_kind() == ShardKind::kCatalog) {
      return host_machine(catalog_shards_, shard.get_id(), memory_, membership_, checkpoint_store_, shard, records);
    }
    if (records.contains(kResetMarkerKey)) {
      const RecordMap no_records;
      auto machine = host_machine(work_shards_, shard.get_id(), memory_, dispatcher_, counters_, checkpoint_store_,
                                  shard, no_records);
      machine->initial_mutations = salvage_work_shard(memory_, shard, records);
      return machine;
    }
    const auto follower = followers_.find(shard.get_id());
    const RepeatedLogs repeated_logs =
        follower != followers_.end() ? follower->second->get_repeated_logs() : RepeatedLogs();
    return host_machine(work_shards_, shard.get_id(), memory_, dispatcher_, counters_, checkpoint_store_, shard,
                        records, repeated_logs);
  }

  std::unique_ptr<FollowerMachine> create_follower_machine(FollowedShard& shard) override {
    return std::make_unique<HostedFollower>(memory_.platform, membership_.get_local_process().site, dispatcher_, shard,
                                            followers_);
  }

  bool is_value_deferrable(std::string_view key) const override { return is_lineage_body_key(key); }
  const Buffer* find_body(const Uid& version) const override { return memory_.body_exchange.find_body(version); }

  RequestId submit_request(catalog::Request request, ReplyHandler on_reply) override {
    return gateway_.submit_request(std::move(request), std::move(on_reply));
  }
  void cancel_request(RequestId request) override { gateway_.cancel_request(request); }
  std::string explain_request(RequestId request) const override { return gateway_.explain_request(request); }
  void stop_workers() override {
    dispatcher_.stop_workers();
    balancer_.begin_leave();
  }

  void set_replica_reader(ReplicaReader read_replica) override {
    repetitions_.server.set_replica_reader(std::move(read_replica));
  }

  std::set<ShardId> list_shards_awaiting_result_copies() const override {
    std::set<ShardId> shards;
    for (const auto& [id, shard] : catalog_shards_) {
      if (shard->awaits_result_copies()) {
        shards.insert(id);
      }
    }
    return shards;
  }

  EngineCounters get_counters() const override {
    EngineCounters counters = counters_;
    dispatcher_.fill_counters(counters);
    counters.run_time_ns += backup_run_time_.count();
    counters.audited_task_count += repetitions_.counters.task_count;
    counters.audit_mismatch_count += repetitions_.counters.mismatch_count;
    counters.audit_run_time_ns += repetitions_.counters.run_time_ns;
    counters.audit_sent_bytes += repetitions_.counters.sent_bytes;
    counters.migrated_item_count = memory_.counters.migrated_item_count;
    counters.copied_item_count = memory_.counters.copied_item_count;
    counters.invalidation_count = memory_.counters.invalidation_count;
    counters.hot_items = memory_.counters.hot_items.list_hot_items(memory_.platform.loop.get_time());
    return counters;
  }

 private:
  template <class Machine, class... Arguments>
  std::unique_ptr<HostedMachine<Machine>> host_machine(std::map<ShardId, Machine*>& machines, ShardId id,
                                                       Arguments&... arguments) {
    auto machine = std::make_unique<HostedMachine<Machine>>(arguments...);
    machine->get_shared_items().get_reclaimer().forget_lost_shards();
    machine->on_destroyed = [this, &machines, id] {
      machines.erase(id);
      thief_.refresh_lifelines();
    };
    machines[id] = machine.get();
    balancer_.restart_plans();
    thief_.refresh_lifelines();
    dispatcher_.request_dispatch();
    return machine;
  }

  /// Returns a shard of `kind` that is meant to stay on this site.
  ShardId select_shard(ShardKind kind) const {
    const auto& configs = membership_.get_view().shards;
    for (const auto& [id, shard] : work_shards_) {
      const auto config = configs.find(id);
      if (config != configs.end() && config->second.kind == kind &&
          config->second.target_primary == membership_.get_local_process().site) {
        return id;
      }
    }
    return kNoShard;
  }

  bool is_write_blocked_by(ShardId holder) const {
    const auto is_blocked = [holder](const auto& entry) {
      return entry.second->get_shared_items().get_reclaimer().is_blocked_by(holder);
    };
    return std::ranges::any_of(catalog_shards_, is_blocked) || std::ranges::any_of(work_shards_, is_blocked);
  }

  void handle_view_change(const ViewChange& change) {
    const View& view = membership_.get_view();
    // A shard that came and went between two views is in no ViewChange, so losses are counted instead.
    const size_t lost_shard_count = view.next_shard_id - 1 - view.shards.size();
    if (std::exchange(lost_shard_count_, lost_shard_count) != lost_shard_count) {
      for (const auto& [id, shard] : catalog_shards_) {
        shard->get_shared_items().get_reclaimer().forget_lost_shards();
      }
      for (const auto& [id, shard] : work_shards_) {
        shard->get_shared_items().get_reclaimer().forget_lost_shards();
      }
    }
    for (const auto& [id, shard] : catalog_shards_) {
      shard->handle_view_change();
    }
    for (const auto& [id, shard] : work_shards_) {
      shard->handle_view_change();
    }
    for (const SiteId site : change.sites) {
      if (!view.sites.contains(site)) {
        victim_.cancel_lifeline(site);
      }
    }
    gateway_.handle_view_change();
    thief_.refresh_lifelines();
    dispatcher_.request_dispatch();
  }

  Membership& membership_;
  CheckpointStore* checkpoint_store_;
  BodyStore body_store_;
  MemoryServices memory_;
  EngineCounters counters_;
  std::map<ShardId, CatalogShard*> catalog_shards_;
  std::map<ShardId, WorkShard*> work_shards_;
  std::map<ShardId, const WorkShardFollower*> followers_;
  size_t lost_shard_count_ = 0;
  Duration backup_run_time_{};
  ShardCheckingExecutor checking_executor_;
  RepetitionService repetitions_;
  Dispatcher dispatcher_;
  LoadGossip gossip_;
  Balancer balancer_;
  Thief thief_;
  Victim victim_;
  SpeedMonitor speed_monitor_;
  ItemOffloader offloader_;
  Gateway gateway_;
  BlockedWriteMonitor blocked_write_monitor_{memory_.platform, membership_,
                                             [this](ShardId holder) { return is_write_blocked_by(holder); }};
};

}  // namespace

std::unique_ptr<Engine> create_engine(Platform& platform, Membership& membership, Messenger& messenger,
                                      Executor& executor, CheckpointStore* checkpoint_store) {
  return std::make_unique<SiteEngine>(platform, membership, messenger, executor, checkpoint_store);
}

}  // namespace neap
