#include "placement/snapshot.h"

#include <algorithm>

#include "base/assert.h"

namespace neap::placement {

Assignment get_current_assignment(const Snapshot& snapshot) {
  Assignment assignment(snapshot.anchors.size());
  std::ranges::transform(snapshot.anchors, assignment.begin(), &Anchor::site);
  return assignment;
}

void add_edge(Snapshot& snapshot, uint32_t first, uint32_t second, double byte_count) {
  NEAP_ASSERT(first != second);
  for (const auto& [from, to] : {std::pair(first, second), std::pair(second, first)}) {
    auto& edges = snapshot.anchors.at(from).edges;
    const auto found = std::ranges::find(edges, to, &Edge::anchor);
    (found == edges.end() ? edges.emplace_back(Edge{to}) : *found).byte_count += static_cast<float>(byte_count);
  }
}

void remove_hub_edges(Snapshot& snapshot, size_t max_edge_count) {
  for (uint32_t hub = 0; hub < snapshot.anchors.size(); ++hub) {
    if (snapshot.anchors[hub].edges.size() > max_edge_count) {
      for (const Edge& edge : std::exchange(snapshot.anchors[hub].edges, {})) {
        auto& edges = snapshot.anchors[edge.anchor].edges;
        edges.erase(std::ranges::find(edges, hub, &Edge::anchor));
      }
    }
  }
}

}  // namespace neap::placement
