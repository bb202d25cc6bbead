#include "replication/replica.h"

#include "base/assert.h"
#include "base/codec.h"
#include "replication/record_key.h"
#include "replication/shard_health.h"
#include "replication/shard_reset.h"

namespace neap::replication {

bool is_site_assigned(const ShardConfig& config, SiteId site) {
  return config.has_holder(site) || site == config.target_primary || site == config.target_backup ||
         site == config.standby;
}

Replica::Replica(SiteContext& site, ShardId shard, StateMachineFactory& factory)
    : factory_(factory),
      context_(site, shard),
      store_(site.platform.storage, *site.platform.limits, shard, [this] { handle_disk_synced(); }),
      recovery_(context_, store_) {}

void Replica::handle_view_change(const ViewChange& change) {
  const View& view = context_.get_view();
  const ShardConfig& config = view.shards.at(context_.get_id());
  const ProcessId local = context_.get_local_process();
  const bool is_new_epoch = config.epoch != context_.get_config().epoch;
  context_.set_config(config);
  store_.set_durable(config.kind != ShardKind::kRecomputable);

  // It lasts until the end of this function, since a new primary may take over what its machine has computed.
  const auto closed_receiver = receiver_ && receiver_->get_primary() != config.primary ? std::move(receiver_) : nullptr;
  if (config.primary == local || config.backup == local) {
    if (config.epoch == 0) {
      store_.apply_batch({}, {});
    } else {
      NEAP_ASSERT(store_.get_position().has_value());
      NEAP_ASSERT(!store_.has_missing_values() || (config.backup == local && config.is_backup_incomplete()));
      store_.clear_closed_marks();
    }
  }
  if (config.primary.site == local.site || config.backup.site == local.site) {
    promised_epoch_ = config.epoch;
  }
  if (std::exchange(reset_view_number_, view.recovery.reset_view_number) != view.recovery.reset_view_number) {
    primary_.reset();
  }
  rollback_.handle_view_change();
  update_primary_role(change, is_new_epoch);
  if (is_new_epoch) {
    fetcher_.reset();
  }
  prefetcher_.handle_view_change();
  if (is_surplus() && !is_obsolete()) {
    context_.propose_same_replicas();
  }
  advance_failover();
}

void Replica::advance_failover() {
  const View& view = context_.get_view();
  const ShardConfig& config = context_.get_config();
  const ProcessId local = context_.get_local_process();
  const bool has_primary_failed = config.backup.site == local.site && !is_process_live(view, config.primary);
  if (has_primary_failed && config.is_backup_incomplete() && store_.has_missing_values() &&
      (config.backup == local || store_.is_closed_by(config.backup))) {
    if (!fetcher_) {
      fetcher_.emplace(context_, store_);
    }
    return;
  }
  fetcher_.reset();
  if (has_primary_failed && config.backup == local && is_process_live(view, local)) {
    context_.propose_replicas(local, config.primary, "replication.failover_proposed");
  }
  recovery_.handle_view_change();
}

void Replica::update_primary_role(const ViewChange& change, bool is_new_epoch) {
  if (context_.get_config().primary != context_.get_local_process()) {
    primary_.reset();
    loan_fetcher_.reset();
    return;
  }
  if (store_.has_placeholders()) {
    if (!loan_fetcher_) {
      loan_fetcher_ = std::make_unique<LoanFetcher>(context_, store_, factory_);
    }
    if (!loan_fetcher_->should_run_early() || needs_reset()) {
      primary_.reset();
    } else if (primary_) {
      primary_->handle_view_change(change);
    } else if (rollback_.check_restorable()) {
      primary_ = std::make_unique<Primary>(context_, store_, factory_);
      context_.get_platform().reach_fault_point("replication.restored_before_loans");
    }
    loan_fetcher_->request_values(primary_ ? primary_->get_awaited_prefix() : "");
    return;
  }
  const auto segments =
      loan_fetcher_ ? std::exchange(loan_fetcher_, {})->take_segments() : LoanFetcher::DeferredSegments();
  if (!primary_ || (is_new_epoch && primary_->is_stopped())) {
    if (!rollback_.check_restorable()) {
      return;
    }
    if (needs_reset()) {
      reset_copy();
    }
    primary_ = std::make_unique<Primary>(context_, store_, factory_);
  }
  primary_->handle_view_change(change);
  for (const auto& [sender, segment] : segments) {
    primary_->handle_payload(sender, segment);
  }
  context_.report_size(store_.get_byte_count());  // The size may have changed while the last report was pending.
}

void Replica::reset_copy() {
  bool has_marker = false;
  store_.scan_prefix(kResetMarkerKey, [&has_marker](std::string_view, const Message&) { has_marker = true; });
  std::vector<Change> mutations{{{Mutation::Kind::kErasePrefix, std::string(1, kReservedKeyByte)}}};
  const auto put_record = [&](std::string key, Message value) {
    mutations.push_back(
        {{Mutation::Kind::kPut, std::move(key), std::move(value)}, context_.get_platform().loop.generate_random()});
  };
  // Otherwise, the state machine has yet to handle an earlier reset, whose records still describe its state.
  if (!has_marker) {
    ChannelCounts counts = Outbox::read_counts(store_);
    counts.received_counts = Inbox::read_counts(store_);
    put_record(kResetMarkerKey, {});
    put_record(kChannelCountsKey, encode(counts));
    for (const DroppedPacket& packet : Outbox::list_packets(store_)) {
      put_record(make_key(kDroppedPacketPrefix, packet.receiver, packet.index), encode(packet));
    }
  }
  const uint64_t sequence = store_.get_position().value_or(LogPosition{}).sequence;
  store_.apply_batch(std::move(mutations), {context_.get_config().epoch, sequence + 1});
}

bool Replica::is_surplus() const {
  const ShardConfig& config = context_.get_config();
  return !is_site_assigned(config, context_.get_local_process().site) &&
         !get_shard_health(context_.get_view(), config).is_under_replicated;
}

bool Replica::is_obsolete() const { return is_surplus() && promised_epoch_ != context_.get_config().epoch; }

void Replica::handle_payload(const ProcessId& sender, const Payload& payload) {
  if (const auto* request = std::get_if<OpenLog>(&payload)) {
    handle_open_request(sender, *request);
  } else if (const auto* segment = std::get_if<LogSegment>(&payload)) {
    handle_log_segment(sender, *segment);
  } else if (const auto* report = std::get_if<DiskReport>(&payload)) {
    recovery_.handle_disk_report(sender, *report);
  } else if (const auto* reply = std::get_if<ValueReply>(&payload)) {
    rollback_.get_repairer().handle_reply(*reply);
    if (fetcher_) {
      fetcher_->handle_reply(*reply);
    }
    if (loan_fetcher_) {
      for (const Mutation& mutation : loan_fetcher_->handle_reply(sender.site, *reply)) {
        if (primary_) {
          primary_->supply_value(mutation);
        }
      }
      update_primary_role({}, false);
    }
  } else if (const auto* prefetch = std::get_if<PrefetchRequest>(&payload)) {
    context_.send_payload(sender.site, context_.get_id(), Priority::kBackground,
                          answer_prefetch_request(store_, *prefetch));
  } else if (const auto* records = std::get_if<PrefetchReply>(&payload)) {
    prefetcher_.handle_reply(*records);
  } else if (const auto* packets = std::get_if<ChannelSegment>(&payload); packets != nullptr && loan_fetcher_) {
    loan_fetcher_->defer_segment(sender, *packets);
  } else if (primary_ && !loan_fetcher_) {
    primary_->handle_payload(sender, payload);
    context_.report_size(store_.get_byte_count());
  }
  if (fetcher_) {
    advance_failover();
  }
}

bool Replica::should_postpone_snapshot() {
  const Platform& platform = context_.get_platform();
  const ShardConfig& config = context_.get_config();
  if (config.backup == context_.get_local_process() ||
      get_shard_health(context_.get_view(), config).is_under_replicated || !platform.get_memory_usage().is_full) {
    return false;
  }
  if (!std::exchange(has_logged_postponement_, true)) {
    platform.logger.warn("shard {} cannot move here until memory or disk space is freed", context_.get_id());
  }
  platform.reach_fault_point("replication.snapshot_postponed");
  return true;
}

void Replica::handle_open_request(const ProcessId& sender, const OpenLog& request) {
  const ShardConfig& config = context_.get_config();
  if (sender != config.primary || request.epoch != config.epoch || request.follower != context_.get_local_process() ||
      (receiver_ && request.stream_id < receiver_->get_stream_id())) {
    return;
  }
  context_.merge_crash_history(request.crash_history);
  if (!receiver_ || request.stream_id > receiver_->get_stream_id()) {
    if (!store_.is_complete_at(request.position) && should_postpone_snapshot()) {
      return;  // The sender repeats the request.
    }
    receiver_.reset();  // A shard has at most one FollowerMachine.
    receiver_ = std::make_unique<LogReceiver>(context_, store_, factory_, sender, request, prefetcher_.take_records());
  }
  promised_epoch_ = config.epoch;
  receiver_->send_opened();
}

void Replica::handle_log_segment(const ProcessId& sender, const LogSegment& segment) {
  if (receiver_ && receiver_->get_primary() == sender && receiver_->get_stream_id() == segment.stream_id &&
      !(receiver_->needs_snapshot() && should_postpone_snapshot())) {
    if (receiver_->handle_segment(segment)) {
      return;
    }
    receiver_.reset();
  }
  context_.send_payload(sender.site, context_.get_id(), Priority::kControl, LogReceipt{segment.stream_id, {}});
}

void Replica::handle_disk_synced() {
  rollback_.get_repairer().schedule_repair();
  if (receiver_) {
    receiver_->acknowledge_synced_entries();
  } else if (primary_) {
    primary_->advance_pipeline();
  } else {
    recovery_.handle_disk_synced();
  }
}

void Replica::handle_interruption(SiteId peer) {
  if (primary_) {
    primary_->handle_interruption(peer);
  }
}

void Replica::close() {
  receiver_.reset();
  if (primary_) {
    primary_->stop_state_machine();
  }
  // Without a promise no configuration can name this process, and the disk is as it was loaded.
  if (promised_epoch_) {
    store_.close(context_.get_local_process());
  }
}

}  // namespace neap::replication
