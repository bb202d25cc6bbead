// Divides a graph in two, by the method of Fiduccia and Mattheyses: it moves the vertex with the best gain out of the
// heavier side, over and over, and keeps the best prefix of those moves. From an empty side, that grows a compact
// region.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <cstdint>
#include <vector>

namespace neap::placement {

/// All prices are relative changes of a collection's cost.
struct BisectionGraph {
  struct Link {
    uint32_t vertex = 0;
    double price = 0;  ///< Of having the two vertices on different sides.
  };

  struct Vertex {
    double work_s = 0;
    double transfer_price = 0;  ///< Of being on side 1 instead of side 0. It is negative if the vertex is there now.
    absl::InlinedVector<Link, 4> links = {};
  };

  std::vector<Vertex> vertices;
  double target_work_s = 0;  ///< Of side 1.
  double tolerance_s = 0;
  /// For each side, the price of each second of work by which it exceeds its target and the tolerance.
  std::array<double, 2> excess_prices{};
};

/// Improves `sides`, which has 0 or 1 for each vertex, and returns its total price.
double refine_bisection(const BisectionGraph& graph, std::vector<uint8_t>& sides);

/// Returns each vertex's distance in links from one at the graph's periphery. Components follow each other.
std::vector<uint32_t> compute_peripheral_distances(const BisectionGraph& graph);

}  // namespace neap::placement
