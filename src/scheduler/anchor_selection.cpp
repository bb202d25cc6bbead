#include "scheduler/anchor_selection.h"

#include <algorithm>

namespace neap {
namespace {

constexpr int kCheapAnchorRatio = 8;
/// What a token for another shard is charged. It crosses two links, but in parallel with the tasks.
constexpr Duration kTokenTimePerByte = std::chrono::nanoseconds(20);

/// The greatest is selected first.
struct SelectionPriority {
  int64_t removed_edge_count = 0;
  /// Greater for an anchor that touched the selection earlier. Breadth-first order keeps the region compact.
  size_t contact_rank = 0;
  size_t position = 0;  ///< In `candidates`.

  auto operator<=>(const SelectionPriority&) const = default;
};

}  // namespace

Duration sum_run_times(std::span<const AnchorTable::Load> anchors) {
  Duration time{};
  for (const AnchorTable::Load& anchor : anchors) {
    time += anchor.run_time;
  }
  return time;
}

std::vector<AnchorTable::Load> select_anchors(std::span<const AnchorTable::Load> candidates, Duration quota,
                                              absl::FunctionRef<bool(uint64_t index)> is_at_receiver) {
  const Duration total_time = sum_run_times(candidates);
  if (total_time <= quota) {
    return {candidates.begin(), candidates.end()};
  }
  const Duration min_run_time = total_time / (kCheapAnchorRatio * std::ssize(candidates) + 1);
  std::vector<SelectionPriority> priorities;
  std::vector<std::vector<size_t>> sender_positions(candidates.size());
  absl::btree_set<SelectionPriority, std::greater<>> queue;
  for (size_t position = 0; position < candidates.size(); ++position) {
    SelectionPriority& priority = priorities.emplace_back(SelectionPriority{.position = position});
    for (const uint64_t index : candidates[position].neighbour_indexes) {
      const auto neighbour =
          std::ranges::lower_bound(candidates, index, {}, [](const AnchorTable::Load& load) { return load.id.index; });
      if (neighbour != candidates.end() && neighbour->id.index == index) {
        sender_positions[neighbour - candidates.begin()].push_back(position);
        --priority.removed_edge_count;
      } else if (is_at_receiver(index)) {
        ++priority.removed_edge_count;
      }
    }
    queue.insert(priority);
  }
  std::vector<AnchorTable::Load> selection;
  std::vector<bool> is_selected(candidates.size());
  while (!queue.empty()) {
    const auto [removed_edge_count, contact_rank, position] = *queue.begin();
    queue.erase(queue.begin());
    const AnchorTable::Load& anchor = candidates[position];
    const Duration edge_time = std::min(kTokenTimePerByte * static_cast<int64_t>(anchor.token_bytes),
                                        total_time / (4 * std::ssize(candidates)));
    // A cheap anchor fits any quota, and would be scattered by the time it becomes expensive. It follows its
    // neighbours.
    if (anchor.run_time < min_run_time ? removed_edge_count <= 0
                                       : anchor.run_time * 3 / 4 - edge_time * removed_edge_count > quota) {
      continue;
    }
    is_selected[position] = true;
    quota -= selection.emplace_back(candidates[position]).run_time;
    for (const size_t sender_position : sender_positions[position]) {
      if (SelectionPriority& priority = priorities[sender_position]; !is_selected[sender_position]) {
        queue.erase(priority);
        priority.removed_edge_count += 2;
        priority.contact_rank = std::max(priority.contact_rank, queue.size());
        queue.insert(priority);
      }
    }
  }
  return selection;
}

}  // namespace neap
