#include "tool/inflow_channel.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <set>

#include "model/units.h"
#include "tool/error.h"
#include "tool/location.h"

namespace flood {
namespace {

/// A depression of a cross-section is a channel if both of its banks are this high.
constexpr float kMinBankHeightM = 2 * kBedNoiseM;
/// A higher ridge between two channels may be a levee.
constexpr float kMaxBarHeightM = 1;
/// A river does not reach terrain that is higher above its bed.
constexpr float kMaxFloodHeightM = 5;
/// In cells.
constexpr int kAdjacentDistance = 8;
/// The largest Member::inflow_factor.
constexpr double kMaxInflowFactor = 2;

/// Returns the level at which water from a seed reaches each cell of a cross-section.
std::vector<float> compute_spill_levels_m(std::span<const float> bed_m, const auto& is_seed) {
  std::vector<float> levels_m(bed_m.size(), kWallBed);
  for (const bool is_forward : {true, false}) {
    float level_m = kWallBed;
    for (size_t step = 0; step < bed_m.size(); ++step) {
      const size_t index = is_forward ? step : bed_m.size() - 1 - step;
      level_m = is_seed(index) ? bed_m[index] : std::max(level_m, bed_m[index]);
      levels_m[index] = std::min(levels_m[index], level_m);
    }
  }
  return levels_m;
}

/// Returns the level at which the river wets each cell of `path`. Channels with one bed level are arms of the river
/// if only a bar separates them.
std::vector<float> compute_wetting_levels_m(const Terrain& terrain, std::span<const Cell> path,
                                            std::span<const float> bed_m, const std::string& source) {
  const std::vector<float> bank_levels_m =
      compute_spill_levels_m(bed_m, [&](size_t index) { return index == 0 || index + 1 == path.size(); });
  const auto get_bank_height_m = [&](size_t index) { return bank_levels_m[index] - bed_m[index]; };
  const size_t lowest = std::ranges::min_element(bed_m) - bed_m.begin();
  const bool is_lowest_in_channel = get_bank_height_m(lowest) >= kMinBankHeightM;
  const std::vector<float> crests_m = compute_spill_levels_m(bed_m, [&](size_t index) { return index == lowest; });
  const auto is_level_channel = [&](size_t index) {
    return get_bank_height_m(index) >= kMinBankHeightM && bed_m[index] < bed_m[lowest] + kBedNoiseM;
  };
  std::vector<float> levels_m = compute_spill_levels_m(bed_m, [&](size_t index) {
    return index == lowest ||
           (is_lowest_in_channel && is_level_channel(index) && crests_m[index] <= bed_m[lowest] + kMaxBarHeightM);
  });
  for (size_t index = 0; index < path.size(); ++index) {
    const bool is_other_channel = levels_m[index] >= bed_m[index] + kMinBankHeightM &&
                                  bed_m[index] < bed_m[lowest] + kMaxFloodHeightM &&
                                  get_bank_height_m(index) > kMinBankHeightM;
    // In a valley, the sides are higher than any bank, so the ridge between the two cells is the measure of both.
    const float depth_m = std::min(bank_levels_m[index], levels_m[index]) - bed_m[index];
    const bool has_similar_depth = depth_m > kMaxBarHeightM && depth_m > 2 * (bed_m[index] - bed_m[lowest]);
    if (is_other_channel &&
        (has_similar_depth || get_bank_height_m(index) > get_bank_height_m(lowest) || is_level_channel(index) ||
         (is_closed_depression(terrain, path[lowest], bed_m[index] + kMinBankHeightM) &&
          !is_closed_depression(terrain, path[index], bed_m[index] + kMinBankHeightM)))) {
      throw_error(
          "{}: the inflow crosses a channel at {}, but its lowest cell is beyond that channel's bank, at {}; draw its "
          "line across one channel only",
          source, describe_cell(terrain, path[index]), describe_cell(terrain, path[lowest]));
    }
  }
  return levels_m;
}

/// A slope this small may be the noise of a bed that is level or rises.
bool is_falling_clearly(const OutlineFace& face) { return face.terrain_slope > kAssumedOutletSlope; }

bool is_on_outline(const Terrain& terrain, Cell cell) {
  return std::ranges::any_of(
      kDirections, [&](Cell direction) { return !is_domain_bed(sample_bed_m(terrain, move_cell(cell, direction))); });
}

/// `outlets` has the sections through which any river is known to leave.
void close_upstream_faces(const Boundary& inflow, std::span<const Boundary> boundaries, const RiverEnds& ends,
                          const std::set<size_t>& outlets, Outline& outline) {
  const std::span<OutlineFace> faces = outline.get_faces();
  struct Exit {
    double bed_m = 0;
    int distance = 0;
  };
  std::vector<Exit> exits;
  std::vector<size_t> low_points;
  // A river cannot leave where another inflow enters.
  std::vector<float> open_levels_m(faces.size(), kWallBed);
  for (const OutlineFace& face : faces) {
    if (face.outlet_slope > 0) {
      open_levels_m[face.low_point_index] = std::min(open_levels_m[face.low_point_index], face.bed_m);
    }
  }
  for (size_t index = 0; index < faces.size(); ++index) {
    if (const OutlineFace& face = faces[index];
        face.low_point_index == index && face.bed_m < inflow.min_bed_m + kMaxFloodHeightM) {
      low_points.push_back(index);
      exits.push_back({open_levels_m[index], measure_distance(face.cell, inflow.box)});
    }
  }
  for (const Boundary& stage : boundaries) {
    if (stage.is_stage) {
      exits.push_back({stage.min_bed_m, measure_distance({stage.box.columns.begin, stage.box.rows.begin}, inflow.box)});
    }
  }
  // A low point is upstream if it is not below the inflow, and the river has a farther exit that is not above either.
  std::vector<bool> is_upstream(faces.size());
  for (const size_t index : low_points) {
    const OutlineFace& face = faces[index];
    is_upstream[index] = face.bed_m > inflow.min_bed_m - kBedNoiseM && std::ranges::any_of(exits, [&](Exit exit) {
                           return exit.bed_m <= std::min<double>(face.bed_m, inflow.min_bed_m + kBedNoiseM) &&
                                  exit.distance > measure_distance(face.cell, inflow.box);
                         });
  }
  for (const size_t index : ends.upstream) {
    is_upstream[index] = true;
  }
  const auto is_adjacent = [&](const OutlineFace& face) {
    return measure_distance(face.cell, inflow.box) <= kAdjacentDistance;
  };
  // On a plain, the upstream and the downstream edge are one section.
  const bool has_distant_outlet = std::ranges::any_of(faces, [&](const OutlineFace& face) {
    return face.outlet_slope > 0 && face.bed_m <= inflow.min_bed_m &&
           measure_distance(face.cell, inflow.box) > 4 * kAdjacentDistance;
  });
  for (OutlineFace& face : faces) {
    // The bed falls towards an upstream end that has a pool.
    if ((!ends.upstream.empty() && face.low_point_index == ends.upstream.front()) ||
        (!outlets.contains(face.low_point_index) && !is_falling_clearly(face) &&
         (is_upstream[face.low_point_index] || (has_distant_outlet && is_adjacent(face))))) {
      face.outlet_slope = 0;
    }
  }
}

/// Closes the entries at the ends of the branches in `ends`, except for `outlets`.
void close_branch_entries(const RiverEnds& ends, const std::set<size_t>& outlets, Outline& outline) {
  for (OutlineFace& face : outline.get_faces()) {
    if (!outlets.contains(face.low_point_index) &&
        (std::ranges::count(ends.below_tributary, face.low_point_index) > 0 ||
         (std::ranges::count(ends.confluent, face.low_point_index) > 0 && !is_falling_clearly(face)))) {
      face.outlet_slope = 0;
    }
  }
}

/// Corrects the ends of a channel with junctions by the slope of each end's own reach: closes the entries above
/// `inflow`, and reopens the outlets. `initial_faces` is the outline before any entry was closed. Throws if a closed
/// end may be an outlet.
void correct_terminal_reaches(const Terrain& terrain, const Inflow& inflow, std::span<const Cell> inflow_cells,
                              std::span<const Stage> stages, std::span<const RiverEnds> river_ends,
                              const std::set<size_t>& outlets, std::span<const OutlineFace> initial_faces,
                              Outline& outline) {
  using Slope = TerminalReach::Slope;
  const std::span<OutlineFace> faces = outline.get_faces();
  const auto is_beside_inflow = [&](const OutlineFace& face) {
    return std::ranges::any_of(
        inflow_cells, [&](Cell cell) { return measure_distance(face.cell, cell.get_box()) <= kAdjacentDistance; });
  };
  RiverEnds entries;
  for (const TerminalReach& reach : list_terminal_reaches(terrain, inflow.lowest_cell, stages, faces)) {
    const OutlineFace& end = faces[reach.low_point_index];
    const bool is_traced_entry = std::ranges::any_of(river_ends, [&](const RiverEnds& ends) {
      return std::ranges::count(ends.upstream, reach.low_point_index) > 0 ||
             std::ranges::count(ends.confluent, reach.low_point_index) > 0 ||
             std::ranges::count(ends.below_tributary, reach.low_point_index) > 0;
    });
    if (reach.slope <= Slope::kRising) {
      const bool is_above_inflow =
          !is_on_outline(terrain, inflow.lowest_cell) && end.bed_m > terrain.get_bed_m(inflow.lowest_cell) + kBedNoiseM;
      // The slope of a face can include the junction, so a steady rise of the reach overrides it.
      if (reach.slope == Slope::kSteadilyRising && (is_above_inflow || is_traced_entry || is_beside_inflow(end))) {
        entries.below_tributary.push_back(reach.low_point_index);
      } else if (is_above_inflow) {
        entries.confluent.push_back(reach.low_point_index);
      }
      continue;
    }
    if (end.outlet_slope == initial_faces[reach.low_point_index].outlet_slope || is_beside_inflow(end)) {
      continue;
    }
    if (reach.slope == Slope::kPossiblyFalling || (reach.slope == Slope::kSteadilyFalling && is_traced_entry)) {
      throw_error(
          "{}: a branch of the inflow's channel falls slightly towards its end at {}, and the terrain does not "
          "determine "
          "whether a river enters or leaves there; add that edge to closed_edges if it enters, or else add a stage "
          "there",
          inflow.source, describe_cell(terrain, end.cell));
    }
    for (size_t index = 0; index < faces.size(); ++index) {
      if (faces[index].low_point_index == reach.low_point_index && !is_beside_inflow(faces[index])) {
        faces[index].outlet_slope = initial_faces[index].outlet_slope;
      }
    }
  }
  close_branch_entries(entries, outlets, outline);
}

/// Throws if the channel is still open at an end that may be upstream of `inflow`.
void check_branch_ends(const Terrain& terrain, const Inflow& inflow, const RiverEnds& ends, Outline& outline) {
  const std::span<const OutlineFace> faces = outline.get_faces();
  for (const OutlineFace& face : faces) {
    if (face.outlet_slope > 0 && face.bed_m < faces[face.low_point_index].bed_m + kBedNoiseM &&
        (std::ranges::count(ends.undetermined, face.low_point_index) > 0 ||
         std::ranges::count(ends.below_tributary, face.low_point_index) > 0)) {
      throw_error(
          "{}: a branch of the inflow's channel ends at {}, and the terrain does not determine whether a river enters "
          "or leaves there; add that edge to closed_edges if it enters, or else move the inflow upstream of the branch",
          inflow.source, describe_cell(terrain, face.cell));
    }
  }
}

}  // namespace

std::vector<Cell> select_inflow_cells(const Terrain& terrain, std::span<const Cell> path, const std::string& source,
                                      Boundary& inflow) {
  std::vector<float> bed_m(path.size());
  std::ranges::transform(path, bed_m.begin(), [&](Cell cell) { return terrain.get_bed_m(cell); });
  const std::vector<float> levels_m = compute_wetting_levels_m(terrain, path, bed_m, source);
  std::vector<size_t> order(path.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](size_t index) { return levels_m[index]; });

  const double max_m3_per_s = kMaxInflowFactor * inflow.get_max_value();
  const double cell_size_m = std::min(terrain.grid.cell_width_m, terrain.grid.cell_height_m);
  std::vector<Cell> cells;
  double discharge_m3_per_s = 0;
  for (float level_m = levels_m[order.front()]; const size_t index : order) {
    if (levels_m[index] > level_m) {
      level_m = levels_m[index];
      discharge_m3_per_s = 0;
      for (const size_t wet_index : std::span(order).first(cells.size())) {
        const double depth_m = level_m - bed_m[wet_index];
        discharge_m3_per_s += cell_size_m * depth_m * std::sqrt(kGravityMPerS2 * depth_m);
      }
    }
    if (discharge_m3_per_s > max_m3_per_s) {
      break;
    }
    cells.push_back(path[index]);
    inflow.min_discharges_m3_per_s.push_back(static_cast<float>(discharge_m3_per_s));
  }
  return cells;
}

void close_river_entries(const Terrain& terrain, std::span<const Inflow> inflows, std::span<const Boundary> boundaries,
                         std::span<const Stage> stages, Outline& outline) {
  std::vector<Cell> lowest_cells(inflows.size());
  std::ranges::transform(inflows, lowest_cells.begin(), &Inflow::lowest_cell);
  const std::vector<OutlineFace> initial_faces(outline.get_faces().begin(), outline.get_faces().end());
  // The channels that can be traced come first, so that no other inflow takes their outlets for its upstream end.
  std::set<size_t> outlets;
  std::vector<const Inflow*> remaining_inflows;
  std::vector<RiverEnds> river_ends;
  for (const Inflow& inflow : inflows) {
    // An inflow on the outline is itself the upstream end.
    const RiverEnds ends =
        is_on_outline(terrain, inflow.lowest_cell)
            ? RiverEnds{}
            : find_river_ends(terrain, inflow.lowest_cell, lowest_cells, stages, outline, inflow.source);
    river_ends.push_back(ends);
    if (!ends.downstream.empty()) {
      outlets.insert(ends.downstream.front());
    }
    if (ends.upstream.empty()) {
      remaining_inflows.push_back(&inflow);
    } else {
      close_upstream_faces(boundaries[inflow.boundary_index], boundaries, ends, outlets, outline);
    }
  }
  for (const Inflow* inflow : remaining_inflows) {
    if (inflows.size() > 1 && is_on_outline(terrain, inflow->lowest_cell)) {
      if (const std::optional<size_t> outlet = find_only_outlet(terrain, inflow->lowest_cell, stages, outline)) {
        outlets.insert(*outlet);
      }
    }
  }
  for (const Inflow* inflow : remaining_inflows) {
    close_upstream_faces(boundaries[inflow->boundary_index], boundaries, {}, outlets, outline);
  }
  for (const RiverEnds& ends : river_ends) {
    close_branch_entries(ends, outlets, outline);
  }
  for (size_t index = 0; index < inflows.size(); ++index) {
    check_branch_ends(terrain, inflows[index], river_ends[index], outline);
  }
  for (const Inflow& inflow : inflows) {
    correct_terminal_reaches(terrain, inflow, lowest_cells, stages, river_ends, outlets, initial_faces, outline);
  }
}

const OutlineFace* find_adjacent_outlet(const Boundary& inflow, Outline& outline) {
  const auto face = std::ranges::find_if(outline.get_faces(), [&](const OutlineFace& candidate) {
    return candidate.outlet_slope > 0 && candidate.bed_m < inflow.min_bed_m + kMinBankHeightM &&
           measure_distance(candidate.cell, inflow.box) <= kAdjacentDistance;
  });
  return face == outline.get_faces().end() ? nullptr : &*face;
}

}  // namespace flood
