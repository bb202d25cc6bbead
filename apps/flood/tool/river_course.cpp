#include "tool/river_course.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <queue>
#include <set>

#include "model/units.h"
#include "tool/error.h"
#include "tool/location.h"

namespace flood {
namespace {

/// The depths above the inflow's bed at which the channel is traced, until it has ends on both sides.
constexpr std::array kTraceDepthsM = {0.25F, 0.5F, 1.0F, 1.5F, 2.0F, 3.0F};
// In cells.
constexpr int kBedRadius = 2;
constexpr int kBankRadius = 8;
constexpr size_t kHeadingLength = 16;
constexpr int kMaxDepressionLength = 36;
/// A profile has a direction if its fall is this many times the RMS of its undulations.
constexpr double kMinSignalToNoiseRatio = 3;

/// The cells below a level that are connected to a start cell, and the shortest paths to them.
class SubmergedRegion {
 public:
  SubmergedRegion(const Terrain& terrain, Cell start, float level_m, const Box& bounds)
      : bounds_(bounds), start_(start), extent_(start.get_box()), directions_(bounds.get_cell_count(), kUnreached) {
    directions_[get_offset(start)] = 0;
    for (std::queue<Cell> pending({start}); !pending.empty(); pending.pop()) {
      for (size_t index = 0; index < kDirections.size(); ++index) {
        if (const Cell next = move_cell(pending.front(), kDirections[index]);
            measure_distance(next, bounds) == 0 && !contains(next) && is_domain_bed(terrain.get_bed_m(next)) &&
            terrain.get_bed_m(next) < level_m) {
          directions_[get_offset(next)] = static_cast<uint8_t>(index);
          extent_ = enclose(extent_, next.get_box());
          pending.push(next);
        }
      }
    }
  }

  [[nodiscard]] bool contains(Cell cell) const { return directions_[get_offset(cell)] != kUnreached; }
  [[nodiscard]] const Box& get_extent() const { return extent_; }

  /// Returns the cells from the start to `end`, which the region contains.
  [[nodiscard]] std::vector<Cell> trace_path(Cell end) const {
    std::vector<Cell> path = {end};
    while (path.back() != start_) {
      path.push_back(move_cell(path.back(), kDirections[directions_[get_offset(path.back())]], -1));
    }
    std::ranges::reverse(path);
    return path;
  }

 private:
  static constexpr uint8_t kUnreached = kDirections.size();

  [[nodiscard]] size_t get_offset(Cell cell) const { return bounds_.get_offset(cell.column, cell.row); }

  Box bounds_;
  Cell start_;
  Box extent_;
  std::vector<uint8_t> directions_;  ///< The index in kDirections of the step into each cell.
};

struct ChannelEnd {
  std::vector<Cell> path;                 ///< From the inflow.
  std::optional<size_t> low_point_index;  ///< Empty for a stage.
};

/// Returns whether the terrain reaches `level_m` on both sides of `cell`, along a row or a column.
bool has_banks(const Terrain& terrain, Cell cell, float level_m) {
  const auto has_bank = [&](Cell direction) {
    float bed_m = terrain.get_bed_m(cell);
    for (int distance = 1; bed_m != kOutsideBed && bed_m < level_m; ++distance) {
      bed_m = sample_bed_m(terrain, move_cell(cell, direction, distance));
    }
    return bed_m != kOutsideBed;
  };
  return (has_bank({-1, 0}) && has_bank({1, 0})) || (has_bank({0, -1}) && has_bank({0, 1}));
}

/// Returns the stages in `region`, and then its sections with open faces from the lowest to the highest.
std::vector<ChannelEnd> list_channel_ends(const SubmergedRegion& region, std::span<const Stage> stages,
                                          std::span<const OutlineFace> faces) {
  std::vector<ChannelEnd> ends;
  for (const Stage& stage : stages) {
    if (const auto cell = std::ranges::find_if(stage.cells, [&](Cell other) { return region.contains(other); });
        cell != stage.cells.end()) {
      ends.push_back({region.trace_path(*cell), std::nullopt});
    }
  }
  std::vector<OutlineFace> open_faces;
  std::ranges::copy_if(faces, std::back_inserter(open_faces),
                       [&](const OutlineFace& face) { return face.outlet_slope > 0 && region.contains(face.cell); });
  std::ranges::stable_sort(open_faces, {}, &OutlineFace::bed_m);
  for (std::set<size_t> sections; const OutlineFace& face : open_faces) {
    if (sections.insert(face.low_point_index).second) {
      ends.push_back({region.trace_path(face.cell), face.low_point_index});
    }
  }
  return ends;
}

/// Returns whether the two paths leave the inflow at an obtuse angle.
bool are_opposite(const ChannelEnd& first, const ChannelEnd& second) {
  const auto get_heading = [](const std::vector<Cell>& path) {
    return move_cell(path[std::min(kHeadingLength, path.size() - 1)], path.front(), -1);
  };
  const Cell left = get_heading(first.path);
  const Cell right = get_heading(second.path);
  return left.column * right.column + left.row * right.row < 0;
}

/// The least-squares line through a profile.
struct Trend {
  double fall_m = 0;  ///< From the first sample to the last.
  int direction = 0;  ///< The sign of `fall_m`, or 0 if undulations may account for it.
};

Trend fit_trend(std::span<const double> levels_m) {
  const auto count = static_cast<double>(levels_m.size());
  const double mean_m = std::accumulate(levels_m.begin(), levels_m.end(), 0.0) / count;
  double covariance = 0;
  double position_variance = 0;
  double level_variance = 0;
  for (double position = (1 - count) / 2; const double level_m : levels_m) {
    covariance += position * (level_m - mean_m) / count;
    position_variance += position * position / count;
    level_variance += (level_m - mean_m) * (level_m - mean_m) / count;
    ++position;
  }
  const double slope = covariance / position_variance;
  const double noise_m = std::sqrt(std::max(level_variance - slope * covariance, 0.0));
  const double fall_m = slope * (1 - count);
  const bool is_significant = std::abs(fall_m) > kMinSignalToNoiseRatio * noise_m + convert_to_metres(kDryDepth);
  return {fall_m, is_significant ? static_cast<int>(std::copysign(1, fall_m)) : 0};
}

/// Returns the lowest and the highest bed level within `radius` of `centre`.
std::pair<float, float> measure_relief_m(const Terrain& terrain, Cell centre, int radius) {
  std::vector<float> bed_m = extract_bed(terrain, dilate(centre.get_box(), radius));
  std::erase_if(bed_m, [](float level_m) { return !is_domain_bed(level_m); });
  return {std::ranges::min(bed_m), std::ranges::max(bed_m)};
}

/// Returns whether the river runs from `first` to `second`, or nothing if that is undetermined.
std::optional<bool> is_upstream_of(const Terrain& terrain, const ChannelEnd& first, const ChannelEnd& second,
                                   std::span<const ChannelEnd> other_inflows) {
  std::vector<Cell> course(first.path.rbegin(), first.path.rend());
  course.insert(course.end(), second.path.begin() + 1, second.path.end());
  std::vector<double> bed_m;
  std::vector<double> banks_m;
  for (const Cell cell : course) {
    bed_m.push_back(measure_relief_m(terrain, cell, kBedRadius).first);
    banks_m.push_back(measure_relief_m(terrain, cell, kBankRadius).second);
  }
  const Trend bed = fit_trend(bed_m);
  const Trend banks = fit_trend(banks_m);
  // No pool accounts for a fall that exceeds the channel's depth.
  if (bed.direction != 0 && std::abs(bed.fall_m) > kTraceDepthsM.back()) {
    return bed.direction > 0;
  }
  if (bed.direction * banks.direction < 0) {
    return std::nullopt;
  }
  if (bed.direction + banks.direction != 0) {
    return bed.direction + banks.direction > 0;
  }
  // A reach with no trend runs towards its only stage, or away from an inflow in its first third.
  if (first.low_point_index.has_value() != second.low_point_index.has_value()) {
    return first.low_point_index.has_value();
  }
  const ChannelEnd& far_end = first.path.size() < second.path.size() ? second : first;
  if (std::ranges::any_of(other_inflows, [&](const ChannelEnd& other) {
        return !are_opposite(other, far_end) && 3 * far_end.path.size() < 3 * other.path.size() + course.size();
      })) {
    return std::nullopt;  // Another inflow is in the last third.
  }
  if (2 * first.path.size() < second.path.size() && bed.fall_m > -kBedNoiseM) {
    return true;
  }
  if (2 * second.path.size() < first.path.size() && bed.fall_m < kBedNoiseM) {
    return false;
  }
  return std::nullopt;
}

std::vector<size_t> list_low_points(std::span<const ChannelEnd> ends) {
  std::vector<size_t> indexes;
  for (const ChannelEnd& end : ends) {
    if (end.low_point_index) {
      indexes.push_back(*end.low_point_index);
    }
  }
  return indexes;
}

}  // namespace

RiverEnds find_river_ends(const Terrain& terrain, Cell inflow_cell, std::span<const Cell> all_inflow_cells,
                          std::span<const Stage> stages, Outline& outline, const std::string& source) {
  for (const float depth_m : kTraceDepthsM) {
    const float level_m = terrain.get_bed_m(inflow_cell) + depth_m;
    if (!has_banks(terrain, inflow_cell, level_m)) {
      break;
    }
    const SubmergedRegion region(terrain, inflow_cell, level_m, terrain.grid.get_raster_box());
    std::vector<ChannelEnd> downstream;
    std::vector<ChannelEnd> upstream;
    for (ChannelEnd& end : list_channel_ends(region, stages, outline.get_faces())) {
      auto& side = !downstream.empty() && are_opposite(downstream.front(), end) ? upstream : downstream;
      side.push_back(std::move(end));
    }
    if (upstream.empty()) {
      continue;
    }
    if (!upstream.front().low_point_index) {
      break;  // Stages control both sides.
    }
    std::vector<ChannelEnd> other_inflows;
    for (const Cell cell : all_inflow_cells) {
      const SubmergedRegion reach(terrain, inflow_cell, std::max(level_m, terrain.get_bed_m(cell) + depth_m),
                                  terrain.grid.get_raster_box());
      if (cell != inflow_cell && reach.contains(cell)) {
        other_inflows.push_back({reach.trace_path(cell), std::nullopt});
      }
    }
    const std::optional<bool> is_ordered = is_upstream_of(terrain, upstream.front(), downstream.front(), other_inflows);
    if (!is_ordered) {
      throw_error(
          "{}: the inflow's channel ends at {} and at {}, and the terrain does not determine which end is upstream; "
          "move the inflow to the upstream end, or add that edge to closed_edges",
          source, describe_cell(terrain, upstream.front().path.back()),
          describe_cell(terrain, downstream.front().path.back()));
    }
    if (!*is_ordered) {
      std::swap(upstream, downstream);
    }
    // An end to which the bed falls from another inflow upstream is the outlet of a distributary.
    std::erase_if(upstream, [&](const ChannelEnd& end) {
      return std::ranges::any_of(other_inflows, [&](const ChannelEnd& other) {
        return are_opposite(other, downstream.front()) &&
               terrain.get_bed_m(end.path.back()) < terrain.get_bed_m(other.path.back());
      });
    });
    return {list_low_points(upstream), list_low_points(downstream)};
  }
  return {};
}

bool is_closed_depression(const Terrain& terrain, Cell cell, float level_m) {
  const Box raster = terrain.grid.get_raster_box();
  const Box extent =
      SubmergedRegion(terrain, cell, level_m, intersect(raster, dilate(cell.get_box(), kMaxDepressionLength)))
          .get_extent();
  return extent.columns.get_length() < std::min(kMaxDepressionLength, raster.columns.get_length()) &&
         extent.rows.get_length() < std::min(kMaxDepressionLength, raster.rows.get_length());
}

}  // namespace flood
