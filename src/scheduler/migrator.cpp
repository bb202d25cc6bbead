#include "scheduler/migrator.h"

#include "parameters/scheduler.h"

namespace neap {
namespace {

/// The receipt for fewer bytes may be delayed, and says nothing about the bandwidth.
constexpr size_t kMinBulkBytes = size_t{2} << 20U;
/// A body above this fraction of SiteLimits::min_staged_packet_bytes is pushed, so that no token waits behind it.
constexpr size_t kPushedBodyDivisor = 4;

bool should_push_body(const FrameRunner& runner, const ItemId& anchor) {
  const Item* item = runner.get_graph().get_items().find_item(anchor);
  const LineageLog& lineage = runner.get_lineage();
  // Any other body travels to the backup with its message, and the receiver would not keep it for that long.
  return item != nullptr &&
         item->body.size() > runner.get_link().get_platform().limits->min_staged_packet_bytes / kPushedBodyDivisor &&
         (lineage.is_derivable(item->body) || lineage.get_bodies().find_body(item->body));
}

}  // namespace

void Migrator::start_transfers(const TransferOrder& order) {
  precopier_.cancel_precopies(order.collection);
  Migration& migration = migrations_[order.collection] = {order.plan_id, platform_.loop.get_time(), order.transfers};
  for (const Transfer& transfer : order.transfers) {
    NEAP_ASSERT(transfer.receiver_shard > kCatalogShardCount);
    ++migration.pending_counts[transfer.receiver];
  }
  for (const FrameRunner* runner : parts_.list_runners(order.collection.attempt)) {
    migration.core_share = runner->get_link().get_peak_core_share();
  }
  send_anchors();
}

void Migrator::cancel_transfers(const CollectionId& collection) {
  if (migrations_.erase(collection) > 0) {
    precopier_.cancel_precopies(collection);
  }
}

bool Migrator::is_link_reserved(float core_share) {
  for (const auto& [collection, migration] : migrations_) {
    if (migration.core_share <= core_share || migration.byte_count == 0 || migration.pending_counts.empty()) {
      continue;
    }
    // The reservation ends even if a receiver has failed.
    const double time_s = parameters::link_reservation_factor * static_cast<double>(migration.byte_count) /
                          parts_.describe_site().bytes_per_s;
    if (const Duration delay = migration.start_time + convert_to_duration(time_s) - platform_.loop.get_time();
        delay > Duration()) {
      reservation_timer_.start(delay, [this] { send_anchors(); });
      return true;
    }
  }
  return false;
}

void Migrator::send_anchors() {
  std::vector<std::pair<float, CollectionId>> ranking;
  for (const auto& [collection, migration] : migrations_) {
    if (!migration.unsent_transfers.empty()) {
      ranking.emplace_back(migration.core_share, collection);
    }
  }
  std::ranges::sort(ranking, std::greater());
  for (const auto& [core_share, collection] : ranking) {
    if (is_link_reserved(core_share)) {
      platform_.reach_fault_point("transfer.postponed");
      return;
    }
    send_migration(collection, migrations_.at(collection));
  }
}

void Migrator::send_migration(const CollectionId& collection, Migration& migration) {
  const TransferEnd end{migration.plan_id, collection};
  for (Transfer& transfer : migration.unsent_transfers) {
    const std::vector<FrameRunner*> runners = parts_.list_runners(collection.attempt);
    for (FrameRunner* runner : runners) {
      send_chunk(end, migration, transfer, *runner);
    }
    std::erase_if(transfer.anchors, [&](const ItemId& anchor) {
      return std::ranges::none_of(runners, [&](const FrameRunner* runner) {
        return runner->get_graph().get_anchors().get_frame_count(anchor) > 0;
      });
    });
    if (transfer.anchors.empty()) {
      end_chunk(end, transfer.receiver);
    }
  }
  std::erase_if(migration.unsent_transfers, [](const Transfer& transfer) { return transfer.anchors.empty(); });
}

void Migrator::send_chunk(const TransferEnd& end, Migration& migration, Transfer& transfer, FrameRunner& runner) {
  FrameGraph& graph = runner.get_graph();
  Shard& shard = runner.get_link().get_shard();
  const absl::flat_hash_set<ItemId> running_anchors = runner.list_running_anchors();
  std::vector<ItemId> other_anchors;
  std::vector<ItemId> large_anchors;
  size_t byte_count = 0;
  std::erase_if(transfer.anchors, [&](const ItemId& anchor) {
    if (graph.get_anchors().get_frame_count(anchor) == 0) {
      return false;
    }
    const bool is_moved = shard.get_id() != transfer.receiver_shard && !graph.is_anchor_held(anchor);
    const bool is_large = is_moved && should_push_body(runner, anchor);
    if ((is_large && advance_precopy(end.collection, migration, transfer, runner, anchor)) ||
        running_anchors.contains(anchor)) {
      return false;
    }
    if (is_moved) {
      (is_large ? large_anchors : other_anchors).push_back(anchor);
      byte_count +=
          precopier_.has_precopy(end.collection.attempt, anchor) ? 0 : graph.get_placement().get_body_size(anchor);
    }
    return true;
  });
  if (other_anchors.empty() && large_anchors.empty()) {
    return;
  }
  runner.cancel_runnable_runs();
  runner.give_anchors(transfer.receiver_shard, other_anchors);
  if (byte_count >= kMinBulkBytes) {
    count_bytes(migration, byte_count);
    ++migration.pending_counts[transfer.receiver];
    shard.call_when_acknowledged(transfer.receiver_shard,
                                 [this, end, receiver = transfer.receiver] { end_chunk(end, receiver); });
  }
  for (const ItemId& anchor : large_anchors) {
    ++migration.pending_counts[transfer.receiver];
    graph.hold_anchor(anchor);
    const HeldAnchor held{end, anchor, shard.get_id(), transfer.receiver, transfer.receiver_shard};
    precopier_.has_precopy(end.collection.attempt, anchor) ? hand_over_anchor(held, runner) : push_anchor(held, runner);
  }
  platform_.reach_fault_point("transfer.sent");
}

bool Migrator::advance_precopy(const CollectionId& collection, Migration& migration, const Transfer& transfer,
                               FrameRunner& runner, const ItemId& anchor) {
  if (precopier_.has_precopy(collection.attempt, anchor)) {
    return !precopier_.is_anchor_due(collection.attempt, anchor);
  }
  if (transfer.receiver == runner.get_link().get_local_site() || !precopier_.is_worth_precopying(runner, anchor)) {
    return false;
  }
  if (precopier_.has_capacity()) {
    precopier_.start_precopy(collection, runner, anchor, transfer);
    count_bytes(migration, runner.get_graph().get_placement().get_body_size(anchor));
  }
  return true;
}

void Migrator::count_bytes(Migration& migration, size_t byte_count) const {
  migration.start_time = migration.byte_count == 0 ? platform_.loop.get_time() : migration.start_time;
  migration.byte_count += byte_count;
}

FrameRunner* Migrator::find_holder(const HeldAnchor& held) const {
  // If all frames of the attempt are held, it may seem dormant.
  const auto holder = std::ranges::find_if(parts_.get_all_runners(), [&held](const FrameRunner* runner) {
    return runner->get_link().get_id() == held.end.collection.attempt &&
           runner->get_link().get_shard().get_id() == held.shard && runner->get_graph().is_anchor_held(held.anchor);
  });
  return holder == parts_.get_all_runners().end() ? nullptr : *holder;
}

void Migrator::hand_over_anchor(const HeldAnchor& held, FrameRunner& runner) {
  precopier_.hand_over(runner, held.anchor, [this, held](bool is_handed_over) {
    FrameRunner* holder = find_holder(held);
    if (is_handed_over || holder == nullptr) {
      give_anchor(held);
    } else if (!holder->get_link().may_run_in(held.receiver_shard)) {
      // The receiver has failed or is leaving, so the anchor stays.
      holder->get_graph().release_anchor(held.anchor);
      end_chunk(held.end, held.receiver);
    } else {
      should_push_body(*holder, held.anchor) ? push_anchor(held, *holder) : give_anchor(held);
    }
  });
}

void Migrator::push_anchor(const HeldAnchor& held, FrameRunner& runner) {
  // All sites of a spanning collection wait for the body, so a leaver's shards and files follow it.
  const MovePause pause =
      runner.get_graph().is_coupled() ? messenger_.pause_moves(TransferDirection::kOutgoing) : nullptr;
  runner.get_link().get_shard().push_body(held.receiver_shard,
                                          runner.get_graph().get_items().find_item(held.anchor)->body,
                                          [this, held, pause] { give_anchor(held); });
}

void Migrator::give_anchor(const HeldAnchor& held) {
  FrameRunner* holder = find_holder(held);
  if (holder == nullptr) {
    return end_chunk(held.end, held.receiver);
  }
  holder->get_graph().release_anchor(held.anchor);
  if (holder->get_graph().get_anchors().get_frame_count(held.anchor) > 0) {
    holder->give_anchors(held.receiver_shard, std::span(&held.anchor, 1));
  }
  holder->get_link().get_shard().call_when_saved([this, held] { end_chunk(held.end, held.receiver); });
}

void Migrator::end_chunk(const TransferEnd& end, SiteId receiver) {
  const auto found = migrations_.find(end.collection);
  if (found != migrations_.end() && found->second.plan_id == end.plan_id &&
      --found->second.pending_counts.at(receiver) == 0) {
    found->second.pending_counts.erase(receiver);
    send_scheduler_message(messenger_, receiver, end);
    end_timer_.start({}, [this] { end_migrations(); });
  }
}

void Migrator::end_migrations() {
  std::vector<TransferEnd> ends;
  std::erase_if(migrations_, [&](const auto& entry) {
    const Migration& migration = entry.second;
    if (migration.pending_counts.empty()) {
      parts_.record_transfers(static_cast<double>(migration.byte_count),
                              platform_.loop.get_time() - migration.start_time);
      precopier_.cancel_precopies(entry.first);
      ends.push_back({migration.plan_id, entry.first});
    }
    return migration.pending_counts.empty();
  });
  std::ranges::for_each(ends, on_end_);
  send_anchors();
}

}  // namespace neap
