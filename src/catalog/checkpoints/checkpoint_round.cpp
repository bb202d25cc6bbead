#include "catalog/checkpoints/checkpoint_round.h"

#include "replication/shard_health.h"

namespace neap {

CheckpointRound::CheckpointRound(const CheckpointServices& services, const AttemptId& attempt, CutId cut,
                                 const ShardCounts& base_counts, bool is_urgent,
                                 std::function<void(ShardId, const PartReport&)> on_recovered)
    : services_(services),
      attempt_(attempt),
      cut_(cut),
      is_urgent_(is_urgent),
      counts_(base_counts),
      on_recovered_(std::move(on_recovered)) {}

void CheckpointRound::send_request(ShardId shard) {
  const View& view = services_.get_view();
  awaited_epochs_[shard] = view.shards.contains(shard) ? view.shards.at(shard).epoch : 0;
  services_.shard.send_message(
      shard, shard <= kCatalogShardCount
                 ? encode_shard_message(InputsRequest{attempt_, cut_.number})
                 : encode_shard_message(CutRequest{attempt_, cut_, is_cut_complete_, AppendedField(is_urgent_)}));
}

void CheckpointRound::add_participant(ShardId shard) {
  if (!is_cut_complete_ && !awaited_epochs_.contains(shard)) {
    ++participant_count_;
    send_request(shard);
  }
}

void CheckpointRound::add_receiver(ShardId shard) {
  receivers_.insert(shard);
  add_participant(shard);
}

void CheckpointRound::add_input_shard(ShardId shard) { send_request(shard); }

void CheckpointRound::handle_report(ShardId sender, const CutReport& report) {
  if (is_cut_complete_ || !awaited_epochs_.contains(sender)) {
    return;
  }
  reports_[sender] = report;
  if (const View& view = services_.get_view(); view.shards.contains(sender)) {
    cut_sites_[sender] = view.shards.at(sender).primary.site;
  }
  if (reports_.size() < participant_count_) {
    return;
  }
  ShardCounts sum = counts_;
  for (const auto& [shard, latest] : reports_) {
    sum.add_counts(latest.counts);
  }
  if (sum.count_messages_in_flight() == 0) {
    counts_ = sum;
    complete_cut();
  }
}

void CheckpointRound::complete_cut() {
  is_cut_complete_ = true;
  for (const auto& [shard, report] : reports_) {
    if (cut_.is_stored && report.has_state) {
      send_request(shard);
      recover_part(shard);
    } else {
      release_move(shard);
      awaited_epochs_.erase(shard);
    }
  }
  services_.platform.reach_fault_point("checkpoint.cut_completed");
}

void CheckpointRound::recover_part(ShardId shard) {
  const View& view = services_.get_view();
  const auto site = cut_sites_.find(shard);
  if (!is_cut_complete_ || site == cut_sites_.end() || !view.shards.contains(shard) ||
      view.shards.at(shard).primary.site == site->second) {
    return;
  }
  recoveries_[shard] = services_.store->recover_part(
      attempt_.program, cut_sites_.extract(site).mapped(), {shard, cut_.number},
      [this, shard](const checkpoint::PartReply& reply) {
        recoveries_.erase(shard);
        // Otherwise the report of a part that was stored before the move may be on its way.
        if (reply.part || failed_shards_.contains(shard)) {
          services_.platform.reach_fault_point(reply.part ? "checkpoint.part_recovered" : "checkpoint.part_lost");
          std::function{on_recovered_}(shard, {attempt_, cut_.number, reply.part, AppendedField(reply.byte_count)});
        }
      });
}

void CheckpointRound::handle_report(ShardId sender, const PartReport& report) {
  if (!report.part && awaited_epochs_.contains(sender)) {
    failed_shards_.insert(sender);
    recover_part(sender);
  }
  if ((report.part || !recoveries_.contains(sender)) && awaited_epochs_.erase(sender) > 0) {
    recoveries_.erase(sender);
    has_failed_ |= !report.part;
    parts_[sender] = report.part.value_or(StoredObject());
    part_bytes_ += *report.byte_count;
  }
}

void CheckpointRound::handle_report(ShardId sender, const InputsReport& report) {
  if (awaited_epochs_.erase(sender) > 0) {
    has_failed_ |= report.has_inputs && !report.inputs;
    inputs_[sender] = report.inputs;
  }
}

void CheckpointRound::handle_view_change() {
  const View& view = services_.get_view();
  std::erase_if(awaited_epochs_, [&view](const auto& entry) {
    return entry.first <= kCatalogShardCount && get_shard_health(view, view.shards.at(entry.first)).is_unavailable;
  });
  for (const auto& [shard, epoch] : awaited_epochs_) {
    if (view.shards.contains(shard) && view.shards.at(shard).epoch != epoch) {
      send_request(shard);
      recover_part(shard);
    }
  }
}

void CheckpointRound::make_urgent() {
  if (!cut_.is_stored || std::exchange(is_urgent_, true)) {
    return;
  }
  for (const auto& [shard, epoch] : awaited_epochs_) {
    if (shard > kCatalogShardCount) {
      send_request(shard);
    }
  }
}

void CheckpointRound::release_move(ShardId shard) {
  if (is_urgent_ && shard > kCatalogShardCount) {
    services_.shard.send_message(shard, encode_shard_message(CutRequest{attempt_, cut_}));
  }
}

void CheckpointRound::release_moves() {
  for (const auto& [shard, epoch] : awaited_epochs_) {
    release_move(shard);
  }
}

std::map<ShardId, ShardCounts> CheckpointRound::list_empty_shards() const {
  std::map<ShardId, ShardCounts> shards;
  for (const auto& [shard, report] : reports_) {
    if (!report.has_state && !receivers_.contains(shard)) {
      shards[shard] = report.counts;
    }
  }
  return shards;
}

}  // namespace neap
