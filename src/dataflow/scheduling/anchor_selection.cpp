#include "dataflow/scheduling/anchor_selection.h"

#include <algorithm>

namespace neap {
namespace {

/// The greatest is selected first.
struct SelectionPriority {
  int64_t removed_edge_count = 0;
  /// Greater for an anchor that touched the selection earlier. Breadth-first order keeps the region compact.
  size_t contact_rank = 0;
  size_t position = 0;  ///< In `candidates`.

  auto operator<=>(const SelectionPriority&) const = default;
};

}  // namespace

std::vector<AnchorTable::Load> select_anchors(std::span<const AnchorTable::Load> candidates, Duration quota,
                                              absl::FunctionRef<bool(uint64_t index)> is_at_receiver) {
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
  while (!queue.empty() && candidates[queue.begin()->position].run_time * 3 / 4 <= quota) {
    const size_t position = queue.begin()->position;
    queue.erase(queue.begin());
    quota -= selection.emplace_back(candidates[position]).run_time;
    for (const size_t sender_position : sender_positions[position]) {
      if (SelectionPriority& priority = priorities[sender_position]; queue.erase(priority) > 0) {
        priority.removed_edge_count += 2;
        priority.contact_rank = std::max(priority.contact_rank, queue.size());
        queue.insert(priority);
      }
    }
  }
  return selection;
}

}  // namespace neap
