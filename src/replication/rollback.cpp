#include "replication/rollback.h"

#include "replication/shard_health.h"

namespace neap::replication {
namespace {

/// After this many rollbacks in close succession the site ends, so that its shards can make progress elsewhere.
constexpr uint32_t kMaxRecentRollbackCount = 64;

}  // namespace

Rollback::Rollback(ShardContext& context, ReplicaStore& store, Callback destroy_primary, Callback restore_primary)
    : context_(context),
      store_(store),
      destroy_primary_(std::move(destroy_primary)),
      restore_primary_(std::move(restore_primary)),
      repairer_(context, store, [this] { finish_repair(); }),
      scrubber_(context, store, repairer_, [this] { finish_repair(); }) {
  context.set_damage_handler([this](std::string_view description) { handle_damage(description); });
}

void Rollback::handle_damage(std::string_view description) {
  if (context_.is_rolling_back()) {
    return;
  }
  const Platform& platform = context_.get_platform();
  const bool is_primary = context_.get_config().primary == context_.get_local_process();
  ++context_.get_counters().checksum_mismatch_count;
  platform.logger.warn("checksum mismatch in {}: shard {} {}", description, context_.get_id(),
                       is_primary ? "reverts to its last batch" : "verifies its records");
  if (!is_primary) {
    scrubber_.start_urgent_pass();
    return;
  }
  ++context_.get_counters().rollback_count;
  recent_rollback_count_ = context_.has_recent_rollback() ? recent_rollback_count_ + 1 : 1;
  context_.set_rolling_back(true);
  finished_epoch_.reset();
  start_timer_.start({}, [this] {
    if (recent_rollback_count_ > kMaxRecentRollbackCount) {
      throw StorageError(
          fmt::format("shard {} had {} checksum mismatches in a row: test this machine's memory and disk",
                      context_.get_id(), recent_rollback_count_));
    }
    start_repair();
  });
  platform.reach_fault_point("integrity.rollback_started");
}

void Rollback::start_repair() {
  destroy_primary_();
  finished_epoch_.reset();
  repairer_.take_loss();
  scrubber_.start_urgent_pass();
}

void Rollback::finish_repair() {
  if (!context_.is_rolling_back() || start_timer_.is_pending() || finished_epoch_ || scrubber_.is_in_urgent_pass() ||
      !repairer_.is_idle()) {
    return;
  }
  const ShardConfig& config = context_.get_config();
  const RecordRepairer::Loss loss = repairer_.take_loss();
  finished_epoch_ = config.epoch;
  is_repaired_ = loss == RecordRepairer::Loss::kNone;
  if (config.epoch == 0) {
    // The copy is empty, and the voters accept no proposal without a backup.
    context_.set_rolling_back(false);
    restore_primary_();
  } else if (is_repaired_) {
    context_.propose_same_replicas();
  } else if (loss == RecordRepairer::Loss::kUnsavedRecord && !config.is_backup_incomplete() &&
             is_process_live(context_.get_view(), config.backup)) {
    context_.propose_replicas(config.backup, config.primary, "integrity.swap_proposed");
  } else {
    context_.get_platform().logger.error(
        "shard {} is lost, since no live site has an intact copy: its programs roll back", context_.get_id());
    context_.propose_shard_loss();
  }
}

void Rollback::handle_view_change() {
  repairer_.schedule_repair();
  const ShardConfig& config = context_.get_config();
  const bool is_primary = config.primary == context_.get_local_process();
  if (!context_.is_rolling_back() || (is_primary && finished_epoch_.value_or(config.epoch) == config.epoch)) {
    return;
  }
  if (is_primary && !is_repaired_) {
    start_repair();
  } else {
    start_timer_.cancel();
    context_.set_rolling_back(false);
  }
}

bool Rollback::check_restorable() {
  const auto is_record_decodable = [](const auto& entry) { return is_decodable(entry.second.value); };
  if (!context_.is_rolling_back() && !std::ranges::all_of(store_.get_records(), is_record_decodable)) {
    handle_damage("a record");
  }
  return !context_.is_rolling_back();
}

}  // namespace neap::replication
