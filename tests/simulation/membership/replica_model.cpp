#include "replica_model.h"

namespace neap {

ReplicaModel::ReplicaModel(Membership& membership) : membership_(membership) {
  membership_.add_view_handler([this](const ViewChange& change) { handle_view(change); });
}

void ReplicaModel::handle_view(const ViewChange& change) {
  const View& view = membership_.get_view();
  const SiteId site = membership_.get_local_process().site;
  for (const ShardId shard : change.shards) {
    const auto entry = view.shards.find(shard);
    if (entry != view.shards.end() && (entry->second.primary.site == site || entry->second.backup.site == site)) {
      local_shards_.insert(shard);
    } else {
      local_shards_.erase(shard);
    }
  }
  for (const ShardId shard : local_shards_) {
    advance_shard(shard, view.shards.at(shard));
  }
}

void ReplicaModel::advance_shard(ShardId shard, const ShardConfig& config) {
  const View& view = membership_.get_view();
  const ProcessId process = membership_.get_local_process();
  const bool is_primary = config.primary.site == process.site;
  const ProcessId replica = is_primary ? config.primary : config.backup;
  const ProcessId partner = is_primary ? config.backup : config.primary;
  const bool is_partner_running = view.has_process(partner) && view.is_site_live(partner.site);
  const auto reconfigure = [&](const ProcessId& primary, const ProcessId& backup) {
    membership_.propose_change(
        ReconfigureShard{.shard = shard, .expected_epoch = config.epoch, .primary = primary, .backup = backup});
  };
  if (replica != process && config.kind == ShardKind::kRecomputable) {
    membership_.propose_change(AbandonReplica{.shard = shard, .expected_epoch = config.epoch, .replica = replica});
  } else if (config.primary != process) {
    if (!is_partner_running) {
      reconfigure(process, partner);
    }
  } else if (const SiteInfo* target =
                 view.find_site(config.target_primary == process.site ? config.target_backup : config.target_primary)) {
    if (target->process != partner) {
      reconfigure(process, target->process);
    } else if (config.target_primary != process.site) {
      reconfigure(partner, process);
    }
  }
}

}  // namespace neap
