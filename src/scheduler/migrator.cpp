#include "scheduler/migrator.h"

namespace neap {
namespace {

/// Some ten round trips of an office link.
constexpr size_t kChunkBytes = size_t{2} << 20U;
constexpr ptrdiff_t kMaxBulkMigrationCount = 2;

}  // namespace

void Migrator::add_anchors(SiteId thief, FrameRunner& runner, ShardId receiver,
                           std::span<const AnchorTable::Load> anchors) {
  Migration& migration = migrations_[thief];
  migration.progress_time = platform_.loop.get_time();
  AttemptLink& link = runner.get_link();
  Transfer& transfer = migration.transfers.emplace_back(Transfer{link.get_id(), link.get_shard().get_id(), receiver});
  for (const AnchorTable::Load& anchor : anchors) {
    runner.get_graph().get_anchors().begin_departure(anchor);
    transfer.anchors.push_back(anchor.id);
  }
}

ptrdiff_t Migrator::count_bulk_migrations() const {
  return std::ranges::count_if(migrations_, [](const auto& entry) { return entry.second.is_bulk; });
}

bool Migrator::is_saturated() const { return count_bulk_migrations() >= kMaxBulkMigrationCount; }

FrameRunner* Migrator::find_runner(const Transfer& transfer) const {
  const auto found = std::ranges::find_if(dispatcher_.get_runners(), [&](const FrameRunner* runner) {
    return runner->get_link().get_id() == transfer.attempt &&
           runner->get_link().get_shard().get_id() == transfer.sender;
  });
  return found == dispatcher_.get_runners().end() ? nullptr : *found;
}

void Migrator::send_chunks() {
  for (auto entry = migrations_.begin(); entry != migrations_.end();) {
    entry = advance_migration(entry->first, entry->second) ? std::next(entry) : migrations_.erase(entry);
  }
  if (!migrations_.empty() && !timer_.is_pending()) {
    timer_.start(kMigrationTimeout, [this] { send_chunks(); });
  }
}

bool Migrator::advance_migration(SiteId thief, Migration& migration) {
  const Duration elapsed_time = platform_.loop.get_time() - migration.progress_time;
  const bool is_abandoned = elapsed_time >= kMigrationTimeout || !is_working_site(membership_.get_view(), thief);
  for (; !migration.transfers.empty() && (is_abandoned || migration.unsaved_chunk_id == 0);
       migration.transfers.pop_front()) {
    const Transfer& transfer = migration.transfers.front();
    FrameRunner* runner = find_runner(transfer);
    if (runner != nullptr && is_abandoned) {
      platform_.reach_fault_point("migration.abandoned");
      for (const ItemId& anchor : transfer.anchors) {
        runner->get_graph().get_anchors().end_departure(anchor);
      }
    } else if (runner != nullptr) {
      send_chunk(thief, migration, *runner);
      if (!transfer.anchors.empty()) {
        return true;
      }
    }
  }
  if (migration.unsaved_chunk_id != 0 && !is_abandoned) {
    return true;
  }
  send_steal_message(messenger_, thief,
                     MigrationProgress{true, migration.is_bulk, is_abandoned ? 0 : elapsed_time.count()});
  return false;
}

void Migrator::send_chunk(SiteId thief, Migration& migration, FrameRunner& runner) {
  Transfer& transfer = migration.transfers.front();
  FrameGraph& graph = runner.get_graph();
  const absl::flat_hash_set<ItemId> running_anchors = runner.list_running_anchors();
  std::vector<ItemId> chunk;
  size_t byte_count = 0;
  std::erase_if(transfer.anchors, [&](const ItemId& anchor) {
    if (byte_count >= kChunkBytes || running_anchors.contains(anchor)) {
      return false;
    }
    graph.get_anchors().end_departure(anchor);
    if (graph.get_anchors().get_frame_count(anchor) > 0) {
      byte_count += graph.get_placement().get_body_size(anchor);
      chunk.push_back(anchor);
    }
    return true;
  });
  if (chunk.empty()) {
    return;
  }
  runner.cancel_runnable_runs();
  runner.give_anchors(transfer.receiver, chunk);
  migration.progress_time = platform_.loop.get_time();
  migration.unsaved_chunk_id = ++last_chunk_id_;
  migration.is_bulk |= byte_count >= kChunkBytes;
  Shard& shard = runner.get_link().get_shard();
  const auto on_saved = [this, thief, id = last_chunk_id_] { handle_saved_chunk(thief, id); };
  // The receipt for a small chunk may be delayed.
  byte_count >= kChunkBytes ? shard.call_when_acknowledged(transfer.receiver, on_saved)
                            : shard.call_when_saved(on_saved);
  platform_.reach_fault_point("migration.chunk_sent");
}

void Migrator::handle_saved_chunk(SiteId thief, uint64_t chunk_id) {
  const auto found = migrations_.find(thief);
  if (found == migrations_.end() || found->second.unsaved_chunk_id != chunk_id) {
    return;
  }
  found->second.unsaved_chunk_id = 0;
  if (!found->second.transfers.empty()) {
    send_steal_message(messenger_, thief, MigrationProgress{false, found->second.is_bulk});
  }
  timer_.start({}, [this] { send_chunks(); });
}

}  // namespace neap
