#include "replication/replica_manager.h"

#include <map>

#include "base/codec.h"
#include "replication/loan_table.h"
#include "replication/replica.h"

namespace neap {

using replication::ChannelSegment;
using replication::Envelope;
using replication::Replica;

class ReplicaManager::Implementation {
 public:
  Implementation(Platform& platform, Membership& membership, Messenger& messenger, StateMachineFactory& factory)
      // Stream ids start at a random value, so that a receipt for an earlier process of this site matches no stream.
      : site_{platform, membership, messenger, {}, platform.loop.generate_random() / 2},
        factory_(factory),
        life_cycle_timer_(platform.loop),
        view_timer_(platform.loop) {
    site_.loan_table = &loan_table_;
    replication::ReplicaStore::load_stores(platform.storage,
                                           [this](ShardId shard) -> auto& { return add_replica(shard).get_store(); });
    membership.add_view_handler([this](const ViewChange& change) { handle_view_change(change); });
    messenger.set_message_handler(Service::kReplication, [this](const ProcessId& sender, const Message& message) {
      route_message({sender, decode<Envelope>(message), message.get_byte_count()});
    });
    messenger.add_interruption_handler([this](SiteId peer) {
      for (auto& [shard, replica] : replicas_) {
        replica.handle_interruption(peer);
      }
    });
    life_cycle_timer_.start(Duration::zero(), [this] { handle_view_change({}); });
  }

  void close(Callback on_closed) {
    life_cycle_timer_.start(Duration::zero(), [this, on_closed = std::move(on_closed)]() mutable {
      state_ = State::kClosed;
      for (auto& [shard, replica] : replicas_) {
        replica.close();
      }
      replicas_.clear();
      loan_table_.close();
      site_.platform.storage.write_batch({}, std::move(on_closed));
      site_.platform.reach_fault_point("replication.closing");
    });
  }

  ReplicationCounters get_counters() const {
    ReplicationCounters counters = site_.counters;
    counters.lent_bytes = loan_table_.get_byte_count();
    for (const auto& [shard, replica] : replicas_) {
      counters.primary_count += replica.has_state_machine() ? 1 : 0;
      counters.replica_count += replica.get_store().get_position() ? 1 : 0;
      counters.held_bytes += replica.get_store().get_byte_count();
    }
    return counters;
  }

  std::vector<ReplicaStatus> list_replicas() const {
    std::vector<ReplicaStatus> statuses;
    statuses.reserve(replicas_.size());
    for (const auto& [shard, replica] : replicas_) {
      const auto& store = replica.get_store();
      statuses.push_back({shard, store.get_position(), replica.get_saved_position(), store.get_byte_count()});
    }
    return statuses;
  }

  void scan_records(ShardId shard, std::string_view prefix, const Storage::Visitor& visitor) const {
    if (const auto entry = replicas_.find(shard); entry != replicas_.end()) {
      entry->second.get_store().scan_prefix(prefix, visitor);
    }
  }

  std::vector<Buffer> list_staged_bodies(ShardId shard) const {
    const auto entry = replicas_.find(shard);
    return entry != replicas_.end() ? entry->second.list_staged_bodies() : std::vector<Buffer>();
  }

  std::vector<replication::LoanId> list_placeholders(ShardId shard) const {
    std::vector<replication::LoanId> loans;
    if (const auto entry = replicas_.find(shard); entry != replicas_.end()) {
      const auto& store = entry->second.get_store();
      for (const auto& [key, loan] : store.get_loans()) {
        if (store.get_records().at(key).is_missing) {
          loans.push_back(loan);
        }
      }
    }
    return loans;
  }

  const replication::LoanTable& get_loan_table() const { return loan_table_; }

 private:
  /// A view that has admitted this process is newer than every view that an earlier process of the site acted on.
  enum class State : uint8_t { kAwaitingAdmission, kRunning, kClosed };

  struct IncomingMessage {
    ProcessId sender;
    Envelope envelope;
    size_t byte_count = 0;
  };

  /// Further early messages are dropped, and resent after their sender's timeout.
  static constexpr size_t kMaxDeferredBytes = size_t{16} << 20;
  /// Membership pulls a newer view from the peer that has it. Only after this long is the leader asked.
  static constexpr Duration kViewTimeout = std::chrono::milliseconds(500);

  Replica& add_replica(ShardId shard) { return replicas_.try_emplace(shard, site_, shard, factory_).first->second; }

  void add_replica_if_assigned(ShardId shard, const ShardConfig& config) {
    if (replication::is_site_assigned(config, site_.membership.get_local_process().site)) {
      add_replica(shard);
    }
  }

  void handle_view_change(const ViewChange& change) {
    const View& view = site_.membership.get_view();
    if (state_ == State::kAwaitingAdmission && view.has_process(site_.membership.get_local_process())) {
      state_ = State::kRunning;
      for (const auto& [shard, config] : view.shards) {
        add_replica_if_assigned(shard, config);
      }
    }
    if (state_ != State::kRunning) {
      return;
    }
    site_.crash_rate_estimator.handle_view_change(view, change, site_.platform.loop.get_time());
    for (const ShardId shard : change.shards) {
      if (const auto entry = view.shards.find(shard); entry != view.shards.end()) {
        add_replica_if_assigned(shard, entry->second);
      }
    }
    update_replicas(change);
    deferred_bytes_ = 0;
    view_timer_.cancel();
    for (IncomingMessage& message : std::exchange(deferred_messages_, {})) {
      route_message(std::move(message));
    }
  }

  void update_replicas(const ViewChange& change) {
    const View& view = site_.membership.get_view();
    for (auto entry = replicas_.begin(); entry != replicas_.end();) {
      auto& [shard, replica] = *entry;
      // A shard of a later view than this one is from views that a forced recovery gave up.
      const bool is_lost = !view.shards.contains(shard);
      if (!is_lost) {
        replica.handle_view_change(change);
      }
      if (is_lost || replica.is_obsolete()) {
        replica.get_store().erase_from_disk();
        entry = replicas_.erase(entry);
        site_.platform.reach_fault_point("replication.copy_discarded");
      } else {
        ++entry;
      }
    }
  }

  void route_message(IncomingMessage message) {
    if (state_ == State::kClosed) {
      return;
    }
    const auto entry = replicas_.find(message.envelope.shard);
    Replica* replica = entry != replicas_.end() ? &entry->second : nullptr;
    if (const auto* pushed = std::get_if<replication::PushedBody>(&message.envelope.payload)) {
      // Even if no primary is here to keep the body, its sender must not wait.
      site_.send_payload(message.sender.site, pushed->sender, Priority::kControl, replication::PushReceipt{pushed->id});
    }
    if (state_ == State::kAwaitingAdmission || needs_newer_view(message.envelope)) {
      defer_message(std::move(message));
    } else if (const auto* report = std::get_if<replication::LoanReport>(&message.envelope.payload)) {
      loan_table_.handle_report(*report);
    } else if (const auto* loan = std::get_if<replication::LoanRequest>(&message.envelope.payload)) {
      if (const Buffer* body = factory_.find_body(loan->version)) {
        loan_table_.lend_requested_body(message.sender, message.envelope.shard, loan->version, *body);
      }
    } else if (const auto* request = std::get_if<replication::ValueRequest>(&message.envelope.payload)) {
      const ShardId shard = message.envelope.shard;
      site_.send_payload(
          message.sender.site, shard, Priority::kBackground,
          answer_value_request(loan_table_, shard, replica != nullptr ? &replica->get_store() : nullptr, *request));
    } else if (replica != nullptr && !crosses_reset(message.envelope)) {
      replica->handle_payload(message.sender, message.envelope.payload);
    }
  }

  bool crosses_reset(const Envelope& envelope) const {
    return envelope.reset_view_number != site_.membership.get_view().recovery.reset_view_number &&
           (std::holds_alternative<ChannelSegment>(envelope.payload) ||
            std::holds_alternative<replication::ChannelReceipt>(envelope.payload));
  }

  /// A channel segment waits for its sender's view, so views never get older along a chain of messages. A replaced
  /// primary thus learns of its successor before any consequence of the successor's messages reaches it, such as the
  /// answer to a request that it never made. An established log stream never waits, so commits are not delayed.
  bool needs_newer_view(const Envelope& envelope) const {
    return envelope.view_number > site_.membership.get_view().number &&
           (std::holds_alternative<ChannelSegment>(envelope.payload) ||
            std::holds_alternative<replication::LoanQuery>(envelope.payload) ||
            std::holds_alternative<replication::OpenLog>(envelope.payload) ||
            std::holds_alternative<replication::DiskReport>(envelope.payload));
  }

  void defer_message(IncomingMessage message) {
    if (deferred_bytes_ >= kMaxDeferredBytes) {
      return;
    }
    deferred_bytes_ += sizeof message + message.byte_count;
    deferred_messages_.push_back(std::move(message));
    site_.platform.reach_fault_point("replication.message_deferred");
    if (state_ == State::kRunning && !view_timer_.is_pending() && !is_synchronizing_) {
      view_timer_.start(kViewTimeout, [this] {
        is_synchronizing_ = true;
        site_.membership.synchronize_view([this] { is_synchronizing_ = false; });
      });
    }
  }

  replication::SiteContext site_;
  replication::LoanTable loan_table_{site_};
  StateMachineFactory& factory_;
  State state_ = State::kAwaitingAdmission;
  Timer life_cycle_timer_;
  Timer view_timer_;
  bool is_synchronizing_ = false;
  std::vector<IncomingMessage> deferred_messages_;
  size_t deferred_bytes_ = 0;
  std::map<ShardId, Replica> replicas_;
};

ReplicaManager::ReplicaManager(Platform& platform, Membership& membership, Messenger& messenger,
                               StateMachineFactory& factory)
    : implementation_(std::make_unique<Implementation>(platform, membership, messenger, factory)) {}

ReplicaManager::~ReplicaManager() = default;

void ReplicaManager::close(Callback on_closed) { implementation_->close(std::move(on_closed)); }

ReplicationCounters ReplicaManager::get_counters() const { return implementation_->get_counters(); }

std::vector<ReplicaStatus> ReplicaManager::list_replicas() const { return implementation_->list_replicas(); }

std::vector<replication::LoanId> ReplicaManager::list_placeholders(ShardId shard) const {
  return implementation_->list_placeholders(shard);
}

bool ReplicaManager::holds_loan(ShardId shard, const replication::LoanId& loan) const {
  return implementation_->get_loan_table().find_body(shard, loan) != nullptr;
}

std::vector<Buffer> ReplicaManager::list_staged_bodies(ShardId shard) const {
  return implementation_->list_staged_bodies(shard);
}

void ReplicaManager::scan_records(ShardId shard, std::string_view prefix, const Storage::Visitor& visitor) const {
  implementation_->scan_records(shard, prefix, visitor);
}

}  // namespace neap
