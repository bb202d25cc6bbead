#include "scheduler/evacuator.h"

#include "scheduler/anchor_selection.h"
#include "scheduler/steal_policy.h"

namespace neap {
namespace {

/// Longer than a swap with the backup takes.
constexpr Duration kInterval = std::chrono::milliseconds(250);
/// An anchor crosses three links of 1 Gbit/s: to the backup, to the receiver and to its backup.
constexpr Duration kMigrationTimePerByte = std::chrono::nanoseconds(24);

size_t count_body_bytes(const FrameRunner& runner, std::span<const AnchorTable::Load> anchors) {
  size_t byte_count = 0;
  for (const AnchorTable::Load& anchor : anchors) {
    byte_count += runner.get_graph().get_placement().get_body_size(anchor.id);
  }
  return byte_count;
}

}  // namespace

void Evacuator::begin_leave() {
  divide_parts();
  schedule_evacuation({});
}

void Evacuator::divide_parts() {
  size_t budget_bytes = platform_.limits->max_unstaged_move_bytes;
  for (FrameRunner* runner : dispatcher_.get_runners()) {
    if (runner->get_link().has_failed() || is_dormant(*runner, platform_.loop.get_time())) {
      continue;
    }
    std::map<uint64_t, std::vector<AnchorTable::Load>> parts;
    for (const AnchorTable::Load& anchor : runner->get_graph().get_anchors().list_loads()) {
      parts[anchor.id.low].push_back(anchor);
    }
    for (auto& [collection, anchors] : parts) {
      const size_t byte_count = count_body_bytes(*runner, anchors);
      if (byte_count <= budget_bytes && divide_part(*runner, std::move(anchors))) {
        budget_bytes -= byte_count;
        platform_.reach_fault_point("migration.part_divided");
      }
    }
  }
}

bool Evacuator::divide_part(FrameRunner& runner, std::vector<AnchorTable::Load> anchors) {
  const View& view = membership_.get_view();
  const auto get_owner = [&runner, id = anchors.front().id](uint64_t index) {
    ItemId sibling = id;
    sibling.index = index;
    return runner.get_graph().get_items().get_probable_owner(sibling);
  };
  std::map<ShardId, int> edge_counts;
  for (const AnchorTable::Load& anchor : anchors) {
    for (const uint64_t index : anchor.neighbour_indexes) {
      const auto owner = view.shards.find(get_owner(index));
      if (owner != view.shards.end() && owner->second.kind == runner.get_link().get_shard().get_kind() &&
          is_working_shard(view, owner->second, runner.get_link().get_site_filter()) &&
          owner->second.primary != membership_.get_local_process()) {
        ++edge_counts[owner->first];
      }
    }
  }
  // The receiver with the longest border is last, since the remaining anchors are most likely to touch it.
  std::vector<std::pair<ShardId, int>> receivers(edge_counts.begin(), edge_counts.end());
  std::ranges::stable_sort(receivers, {}, &std::pair<ShardId, int>::second);
  int64_t remaining_count = std::ssize(receivers);
  for (const ShardId receiver : std::views::keys(receivers)) {
    const Duration quota = sum_run_times(anchors) / remaining_count--;
    std::vector<ItemId> share;
    for (const AnchorTable::Load& anchor :
         select_anchors(anchors, quota, [&](uint64_t index) { return get_owner(index) == receiver; })) {
      share.push_back(anchor.id);
    }
    std::ranges::sort(share);
    std::erase_if(anchors,
                  [&](const AnchorTable::Load& anchor) { return std::ranges::binary_search(share, anchor.id); });
    runner.give_anchors(receiver, share);
  }
  return !receivers.empty();
}

void Evacuator::schedule_evacuation(Duration waited_time) {
  timer_.start(kInterval, [this, waited_time] {
    evacuate_anchors(waited_time + kInterval);
    schedule_evacuation(waited_time + kInterval);
  });
}

void Evacuator::evacuate_anchors(Duration waited_time) {
  const View& view = membership_.get_view();
  auto budget_bytes = static_cast<size_t>(waited_time / kMigrationTimePerByte);
  for (FrameRunner* runner : dispatcher_.get_runners()) {
    const std::vector<AnchorTable::Load> anchors = runner->get_graph().get_anchors().list_loads();
    const size_t byte_count = count_body_bytes(*runner, anchors);
    if (runner->get_backlog_count() == 0 || anchors.empty() || byte_count > budget_bytes) {
      continue;
    }
    const Shard& shard = runner->get_link().get_shard();
    const ShardId receiver = choose_working_shard(view, shard.get_kind(), platform_.loop.generate_random(),
                                                  runner->get_link().get_site_filter());
    if (receiver != kNoShard && view.shards.at(receiver).primary != membership_.get_local_process()) {
      budget_bytes -= byte_count;
      migrator_.add_anchors(view.shards.at(receiver).primary.site, *runner, receiver, anchors);
      platform_.reach_fault_point("migration.evacuation_started");
    }
  }
  migrator_.send_chunks();
}

}  // namespace neap
