// Divides an unstructured mesh into parts with one layer of halo cells. neap/mesh_solver.h runs a solver on them.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <numeric>
#include <span>
#include <vector>

#include "neap/detail/text.h"

namespace neap {
inline namespace sdk {

/// The indexes of the two cells that an edge separates.
using CellPair = std::array<uint32_t, 2>;

/// Returns a part index below `part_count` for each point, by recursive coordinate bisection. The parts' sizes differ
/// by at most 1 for each level, and parts with close indexes are close. Throws if a coordinate is not finite.
template <size_t kDimensionCount>
std::vector<uint32_t> partition_points(const std::vector<std::array<double, kDimensionCount>>& points,
                                       uint32_t part_count) {
  if (part_count == 0 || part_count > points.size()) {
    internal::throw_error<std::invalid_argument>("part_count is ", part_count, ", expected 1 to ", points.size());
  }
  for (size_t index = 0; index < points.size(); ++index) {
    if (!std::ranges::all_of(points[index], [](double coordinate) { return std::isfinite(coordinate); })) {
      internal::throw_error<std::invalid_argument>("point ", index, " has a coordinate that is not finite");
    }
  }
  std::vector<uint32_t> parts(points.size());
  const auto bisect_points = [&](const auto& recurse, std::span<uint32_t> indexes, uint32_t first_part,
                                 uint32_t count) -> void {
    if (count == 1) {
      std::ranges::for_each(indexes, [&](uint32_t index) { parts[index] = first_part; });
      return;
    }
    std::array<double, kDimensionCount> extents{};
    for (size_t axis = 0; axis < kDimensionCount; ++axis) {
      const auto [min, max] = std::ranges::minmax(indexes, {}, [&](uint32_t index) { return points[index][axis]; });
      extents[axis] = points[max][axis] - points[min][axis];
    }
    const size_t axis = std::ranges::max_element(extents) - extents.begin();
    const size_t split = indexes.size() * (count / 2) / count;
    std::ranges::nth_element(indexes, indexes.begin() + static_cast<ptrdiff_t>(split), {},
                             [&](uint32_t index) { return std::pair(points[index][axis], index); });
    recurse(recurse, indexes.first(split), first_part, count / 2);
    recurse(recurse, indexes.subspan(split), first_part + count / 2, count - count / 2);
  };
  std::vector<uint32_t> indexes(points.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  bisect_points(bisect_points, indexes, 0, part_count);
  return parts;
}

namespace internal {

/// What a part sends to one neighbour after each step.
struct HaloLink {
  uint32_t receiver = 0;
  uint32_t slot_index = 0;             ///< The rank of the sender among the receiver's neighbours.
  uint32_t slot_count = 0;             ///< The number of those neighbours.
  std::vector<uint32_t> cell_indexes;  ///< In the sender.
};

/// One part of a mesh. Its cells are its own in the order of the mesh, and then the halo of each neighbour in turn.
struct PartLayout {
  std::vector<uint32_t> cell_indexes;  ///< In the mesh.
  uint32_t owned_cell_count = 0;
  std::vector<uint32_t> edge_indexes;  ///< In the mesh, ascending: all edges of its own cells.
  std::vector<CellPair> edge_cells;    ///< For each of those, with indexes into `cell_indexes`.
  std::vector<HaloLink> links;
};

inline std::vector<PartLayout> make_part_layouts(std::span<const CellPair> edge_cells,
                                                 std::span<const uint32_t> cell_parts) {
  const uint32_t last_part = std::ranges::max(cell_parts);
  check_index("part index", last_part, cell_parts.size());
  std::vector<PartLayout> layouts(last_part + 1);
  std::vector<uint32_t> owned_indexes(cell_parts.size());
  for (uint32_t cell = 0; cell < cell_parts.size(); ++cell) {
    PartLayout& layout = layouts[cell_parts[cell]];
    layout.cell_indexes.push_back(cell);
    owned_indexes[cell] = layout.owned_cell_count++;
  }
  // For each part, by neighbour and then by a halo cell's index in the mesh: its index in the part.
  std::vector<std::map<uint32_t, std::map<uint32_t, uint32_t>>> halos(layouts.size());
  for (uint32_t edge = 0; edge < edge_cells.size(); ++edge) {
    const auto [first, second] = edge_cells[edge];
    check_index("cell index of an edge", std::max(first, second), cell_parts.size());
    layouts[cell_parts[first]].edge_indexes.push_back(edge);
    if (cell_parts[first] != cell_parts[second]) {
      layouts[cell_parts[second]].edge_indexes.push_back(edge);
      halos[cell_parts[first]][cell_parts[second]][second] = 0;
      halos[cell_parts[second]][cell_parts[first]][first] = 0;
    }
  }
  for (uint32_t part = 0; part < layouts.size(); ++part) {
    PartLayout& layout = layouts[part];
    for (uint32_t slot_index = 0; auto& [sender, halo] : halos[part]) {
      HaloLink link{part, slot_index++, static_cast<uint32_t>(halos[part].size()), {}};
      for (auto& [cell, index] : halo) {
        index = static_cast<uint32_t>(layout.cell_indexes.size());
        layout.cell_indexes.push_back(cell);
        link.cell_indexes.push_back(owned_indexes[cell]);
      }
      layouts[sender].links.push_back(std::move(link));
    }
    const auto find_index = [&](uint32_t cell) {
      return cell_parts[cell] == part ? owned_indexes[cell] : halos[part].at(cell_parts[cell]).at(cell);
    };
    for (const uint32_t edge : layout.edge_indexes) {
      layout.edge_cells.push_back({find_index(edge_cells[edge][0]), find_index(edge_cells[edge][1])});
    }
  }
  return layouts;
}

}  // namespace internal
}  // namespace sdk
}  // namespace neap
