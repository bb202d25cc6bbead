#include "tool/river_course.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>
#include <queue>
#include <ranges>
#include <set>

#include "model/units.h"
#include "tool/error.h"
#include "tool/location.h"

namespace flood {
namespace {

/// The depths above the inflow's bed at which the channel is traced, until it has ends on both sides.
constexpr std::array kTraceDepthsM = {0.25F, 0.5F, 1.0F, 1.5F, 2.0F, 3.0F};
/// The bed has lower undulations.
constexpr float kMinBankDepthM = 1;
constexpr float kMinBasinDepthM = 2;
// In cells.
constexpr int kBedRadius = 2;
constexpr int kBankWidth = 8;
constexpr size_t kMinOutletDistance = 16;
constexpr int kMaxEntryDistance = 8;
constexpr int kMaxDepressionLength = 36;
/// Each pair of ends costs a search of the channel, so only the lowest ends are compared.
constexpr size_t kMaxComparedEndCount = 8;
/// A profile has a direction if its fall is this many times the RMS of its undulations.
constexpr double kMinSignalToNoiseRatio = 3;
/// Undulations that are longer than the profile can reach that ratio, but hardly this one.
constexpr double kCertainSignalToNoiseRatio = 10;

/// The cells below a level that are connected to a start cell, and the shortest paths to them.
class SubmergedRegion {
 public:
  SubmergedRegion(const Terrain& terrain, Cell start, float level_m, const Box& bounds)
      : bounds_(bounds),
        start_(start),
        level_m_(level_m),
        extent_(start.get_box()),
        directions_(bounds.get_cell_count(), kUnreached) {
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
  [[nodiscard]] float get_level_m() const { return level_m_; }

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
  float level_m_;
  Box extent_;
  std::vector<uint8_t> directions_;  ///< The index in kDirections of the step into each cell.
};

struct ChannelEnd {
  std::vector<Cell> path;                 ///< From the inflow.
  std::optional<size_t> low_point_index;  ///< Empty for a stage.
};

/// A part of a row or a column, from bank to bank.
struct CrossSection {
  Cell direction;
  Cell first_bank;
  Cell last_bank;

  [[nodiscard]] Box get_box() const { return enclose(first_bank.get_box(), last_bank.get_box()); }

  /// Returns whether `path`, which starts in the section, finally leaves it towards the lower rows or columns.
  [[nodiscard]] bool is_left_backwards(std::span<const Cell> path) const {
    const auto last =
        std::find_if(path.rbegin(), path.rend(), [&](Cell cell) { return measure_distance(cell, get_box()) == 0; });
    return last != path.rbegin() && last[-1].column + last[-1].row < last->column + last->row;
  }
};

/// Returns the sections through `cell` in which the terrain reaches `level_m` on both sides, the shorter first.
std::vector<CrossSection> list_cross_sections(const Terrain& terrain, Cell cell, float level_m) {
  const auto find_bank = [&](Cell direction, int sign) -> std::optional<Cell> {
    Cell bank = cell;
    while (sample_bed_m(terrain, bank) != kOutsideBed && sample_bed_m(terrain, bank) < level_m) {
      bank = move_cell(bank, direction, sign);
    }
    return sample_bed_m(terrain, bank) == kOutsideBed ? std::nullopt : std::optional(bank);
  };
  std::vector<CrossSection> sections;
  for (const Cell direction : {Cell{1, 0}, Cell{0, 1}}) {
    if (const auto first = find_bank(direction, -1), last = find_bank(direction, 1); first && last) {
      sections.push_back({direction, *first, *last});
    }
  }
  std::ranges::stable_sort(sections, {},
                           [](const CrossSection& section) { return section.get_box().get_cell_count(); });
  return sections;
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

/// The least-squares line through a profile.
struct Trend {
  double fall_m = 0;  ///< From the first sample to the last.
  int direction = 0;  ///< The sign of `fall_m`, or 0 if undulations may account for it.
  bool is_certain = false;
};

/// `noise_m` is the RMS of the undulations.
Trend make_trend(double fall_m, double noise_m) {
  const auto exceeds_noise = [&](double ratio) {
    return std::abs(fall_m) > ratio * noise_m + convert_to_metres(kDryDepth);
  };
  return {fall_m, exceeds_noise(kMinSignalToNoiseRatio) ? static_cast<int>(std::copysign(1, fall_m)) : 0,
          exceeds_noise(kCertainSignalToNoiseRatio)};
}

Trend fit_trend(std::span<const double> levels_m) {
  if (levels_m.size() < 3) {
    return {};
  }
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
  return make_trend(slope * (1 - count), noise_m);
}

/// Returns the median of `get_value(index)` for the indexes below `count`.
double compute_median(size_t count, const auto& get_value) {
  std::vector<double> values(count);
  std::ranges::transform(std::views::iota(size_t{0}, count), values.begin(), get_value);
  std::ranges::nth_element(values, values.begin() + std::ssize(values) / 2);
  return values[count / 2];
}

/// Returns a trend that outliers, such as the gap in a bank at a confluence, do not affect.
Trend fit_median_trend(std::span<const double> levels_m) {
  /// Of a normal distribution.
  constexpr double kRmsToMedianDeviationRatio = 1.5;
  const size_t count = levels_m.size();
  if (count < 3) {
    return {};
  }
  const size_t lag = count / 2;
  const double slope = compute_median(lag, [&](size_t index) { return levels_m[index + lag] - levels_m[index]; }) /
                       static_cast<double>(lag);
  const auto get_intercept_m = [&](size_t index) { return levels_m[index] - slope * static_cast<double>(index); };
  const double intercept_m = compute_median(count, get_intercept_m);
  const double deviation_m =
      compute_median(count, [&](size_t index) { return std::abs(get_intercept_m(index) - intercept_m); });
  return make_trend(slope * (1 - static_cast<double>(count)), kRmsToMedianDeviationRatio * deviation_m);
}

/// Returns the lowest and the highest bed level in `box`.
std::pair<float, float> measure_relief_m(const Terrain& terrain, const Box& box) {
  std::vector<float> bed_m = extract_bed(terrain, box);
  std::erase_if(bed_m, [](float level_m) { return !is_domain_bed(level_m); });
  return bed_m.empty() ? std::pair(kWallBed, kWallBed) : std::pair(std::ranges::min(bed_m), std::ranges::max(bed_m));
}

/// Returns the top of the lower of the two banks of `cell`, which a building on one of them does not affect, or
/// kWallBed.
float measure_bank_level_m(const Terrain& terrain, Cell cell, float depth_m) {
  const std::vector<CrossSection> sections = list_cross_sections(terrain, cell, terrain.get_bed_m(cell) + depth_m);
  if (sections.empty()) {
    return kWallBed;
  }
  const auto measure_top_m = [&, direction = sections.front().direction](Cell bank, int width) {
    return measure_relief_m(terrain, enclose(bank.get_box(), move_cell(bank, direction, width).get_box())).second;
  };
  return std::min(measure_top_m(sections.front().first_bank, -kBankWidth),
                  measure_top_m(sections.front().last_bank, kBankWidth));
}

struct CourseTrends {
  Trend bed;
  Trend banks;
  Trend median_banks;
};

/// `depth_m` is the depth at which the channel of `course` was traced.
CourseTrends fit_course_trends(const Terrain& terrain, std::span<const Cell> course, float depth_m) {
  std::vector<double> bed_m;
  std::vector<double> banks_m;
  for (const Cell cell : course) {
    bed_m.push_back(measure_relief_m(terrain, dilate(cell.get_box(), kBedRadius)).first);
    if (const float level_m = measure_bank_level_m(terrain, cell, std::max(depth_m, kMinBankDepthM));
        level_m != kWallBed) {
      banks_m.push_back(level_m);
    }
  }
  if (2 * banks_m.size() <= course.size()) {
    banks_m.clear();
  }
  return {fit_trend(bed_m), fit_trend(banks_m), fit_median_trend(banks_m)};
}

/// Returns whether the river runs from `first` to `second`, or nothing if that is undetermined. `section` is at the
/// inflow, and `depth_m` is the depth at which the channel was traced.
std::optional<bool> is_upstream_of(const Terrain& terrain, const ChannelEnd& first, const ChannelEnd& second,
                                   std::span<const ChannelEnd> other_inflows, const CrossSection& section,
                                   float depth_m) {
  std::vector<Cell> course(first.path.rbegin(), first.path.rend());
  course.insert(course.end(), second.path.begin() + 1, second.path.end());
  const auto [bed, banks, median_banks] = fit_course_trends(terrain, course, depth_m);
  // No pool accounts for a fall that exceeds the channel's depth.
  if (bed.direction != 0 && std::abs(bed.fall_m) > kTraceDepthsM.back()) {
    return bed.direction > 0;
  }
  if (bed.direction * banks.direction < 0) {
    return std::nullopt;
  }
  if (bed.direction + banks.direction != 0) {
    const bool is_ordered = bed.direction + banks.direction > 0;
    const size_t upstream_length = (is_ordered ? first : second).path.size();
    // A long pool looks like a fall of the bed. So the farther downstream a trend puts the inflow, the more it needs.
    const bool is_confirmed = 3 * upstream_length < course.size() || banks.is_certain ||
                              (bed.is_certain && median_banks.is_certain && bed.direction == median_banks.direction) ||
                              (3 * upstream_length < 2 * course.size() && bed.fall_m * banks.fall_m > 0 &&
                               (banks.direction != 0 || bed.is_certain));
    return is_confirmed ? std::optional(is_ordered) : std::nullopt;
  }
  // A reach with no trend runs towards its only stage, or away from an inflow in its first third.
  if (first.low_point_index.has_value() != second.low_point_index.has_value()) {
    return first.low_point_index.has_value();
  }
  const ChannelEnd& far_end = first.path.size() < second.path.size() ? second : first;
  if (std::ranges::any_of(other_inflows, [&](const ChannelEnd& other) {
        return section.is_left_backwards(other.path) == section.is_left_backwards(far_end.path) &&
               3 * far_end.path.size() < 3 * other.path.size() + course.size();
      })) {
    return std::nullopt;  // Another inflow is in the last third.
  }
  // A gap in a bank can hide a trend, which contradicts any inflow but one at the very end.
  // So does a slope that the bed and the banks share, however weak.
  const bool has_shared_slope = bed.fall_m * banks.fall_m > 0 &&
                                std::min(std::abs(bed.fall_m), std::abs(banks.fall_m)) > convert_to_metres(kDryDepth);
  const int weak_direction = has_shared_slope ? static_cast<int>(std::copysign(1, bed.fall_m)) : 0;
  const int bank_direction = std::min(first.path.size(), second.path.size()) <= kMinOutletDistance ? 0
                             : median_banks.direction != 0 ? median_banks.direction
                                                           : weak_direction;
  if (2 * first.path.size() < second.path.size() && bed.fall_m > -kBedNoiseM && bank_direction >= 0) {
    return true;
  }
  if (2 * second.path.size() < first.path.size() && bed.fall_m < kBedNoiseM && bank_direction <= 0) {
    return false;
  }
  return std::nullopt;
}

/// Returns a shallow region from `first` that contains `second`. The two are connected below `max_level_m`. Unlike the
/// paths from an inflow, its path to `second` enters no tributary.
SubmergedRegion connect_cells(const Terrain& terrain, Cell first, Cell second, float max_level_m) {
  for (float depth_m = kTraceDepthsM.front();; depth_m *= 2) {
    const float level_m = std::max(terrain.get_bed_m(first), terrain.get_bed_m(second)) + depth_m;
    if (SubmergedRegion region(terrain, first, std::min(level_m, max_level_m), terrain.grid.get_raster_box());
        region.contains(second)) {
      return region;
    }
  }
}

/// Like is_upstream_of, for an inflow on a tributary of the river from `first` to `second`. The paths to both ends
/// descend the tributary, so only the river's own course has a trend. Returns nothing for an inflow on that course.
std::optional<bool> is_upstream_on_main_stem(const Terrain& terrain, const ChannelEnd& first, const ChannelEnd& second,
                                             float depth_m) {
  const Cell inflow_cell = first.path.front();
  const std::vector<Cell> course =
      connect_cells(terrain, first.path.back(), second.path.back(), terrain.get_bed_m(inflow_cell) + depth_m)
          .trace_path(second.path.back());
  if (course.size() < kMinOutletDistance || std::ranges::any_of(course, [&](Cell cell) {
        return measure_distance(cell, inflow_cell.get_box()) <= kBankWidth;
      })) {
    return std::nullopt;
  }
  const auto [bed, banks, median_banks] = fit_course_trends(terrain, course, depth_m);
  const bool is_confirmed = bed.direction * median_banks.direction > 0 && bed.direction * banks.direction >= 0 &&
                            (bed.is_certain || median_banks.is_certain);
  return is_confirmed ? std::optional(bed.direction > 0) : std::nullopt;
}

/// Returns the first cell of `region` that water from `start` reaches. The domain must connect the two.
Cell trace_descent(const Terrain& terrain, Cell start, const SubmergedRegion& region) {
  const auto is_higher = [&](Cell first, Cell second) { return terrain.get_bed_m(first) > terrain.get_bed_m(second); };
  std::priority_queue<Cell, std::vector<Cell>, decltype(is_higher)> pending(is_higher);
  pending.push(start);
  const Box raster = terrain.grid.get_raster_box();
  std::vector<bool> is_visited(raster.get_cell_count());
  while (!region.contains(pending.top())) {
    const Cell cell = pending.top();
    pending.pop();
    for (const Cell direction : kDirections) {
      if (const Cell next = move_cell(cell, direction);
          is_domain_bed(sample_bed_m(terrain, next)) && !is_visited[raster.get_offset(next.column, next.row)]) {
        is_visited[raster.get_offset(next.column, next.row)] = true;
        pending.push(next);
      }
    }
  }
  return pending.top();
}

/// Returns the angle in radians by which the line from `first` through `vertex` to `last` turns.
double measure_turn_angle(const Grid& grid, Cell first, Cell vertex, Cell last) {
  const auto compute_bearing = [&](Cell from, Cell to) {
    return std::atan2((to.row - from.row) * grid.cell_height_m, (to.column - from.column) * grid.cell_width_m);
  };
  return std::abs(std::remainder(compute_bearing(vertex, last) - compute_bearing(first, vertex), 2 * std::numbers::pi));
}

/// A channel from its junction with the path of an inflow's water to its end.
struct Branch {
  size_t cell_count = SIZE_MAX;
  Trend bed;
  Trend banks;
  Trend median_banks;
  /// Whether it is better aligned with the reach below the junction than the inflow's channel is.
  bool is_main_stem = false;

  /// Returns whether the trends alone show that water runs from the end to the junction.
  [[nodiscard]] bool is_rising() const {
    return bed.direction < 0 && (bed.is_certain ? banks.fall_m < 0 : banks.direction < 0) &&
           (is_main_stem || (banks.direction < 0 && (bed.is_certain || bed.fall_m < -kBedNoiseM)));
  }
};

/// Returns the branch of each of `ends`, from the last junction with the water of `inflow_cells`, which is not empty.
/// `region` was traced at `depth_m`, from a cell downstream of those junctions.
std::vector<Branch> measure_branches(const Terrain& terrain, const SubmergedRegion& region,
                                     std::span<const ChannelEnd> ends, std::span<const Cell> inflow_cells,
                                     Cell outlet_cell, float depth_m) {
  std::vector<Branch> branches(ends.size());
  for (const Cell inflow_cell : ends.empty() ? std::span<const Cell>() : inflow_cells) {
    const Cell entry_cell = trace_descent(terrain, inflow_cell, region);
    const size_t entry_length = region.trace_path(entry_cell).size();
    const SubmergedRegion entry_region(terrain, entry_cell, region.get_level_m(), region.get_extent());
    for (size_t index = 0; index < ends.size(); ++index) {
      const std::vector<Cell> path = region.trace_path(ends[index].path.back());
      // The shortest paths between three cells meet at their junction.
      const size_t count = (path.size() + entry_region.trace_path(path.back()).size() - entry_length + 1) / 2;
      if (count < branches[index].cell_count) {
        const std::span cells = std::span(path).last(count);
        // The first cells have the bed of the other channel, and a gap in a bank.
        const CourseTrends trends =
            fit_course_trends(terrain, cells.subspan(std::min<size_t>(count / 4, kBankWidth)), depth_m);
        const auto measure_angle = [&](Cell cell) {
          return measure_turn_angle(terrain.grid, outlet_cell, cells.front(), cell);
        };
        branches[index] = {count, trends.bed, trends.banks, trends.median_banks,
                           measure_distance(inflow_cell, path.back().get_box()) > kMaxEntryDistance &&
                               measure_angle(path.back()) < measure_angle(inflow_cell)};
      }
    }
  }
  return branches;
}

/// Returns whether a river enters at the end of `branch` rather than leaves, or nothing if that is undetermined.
std::optional<bool> is_river_entry(const Branch& branch) {
  const Trend& bed = branch.bed;
  const Trend& banks = branch.banks;
  const bool are_both_rising = std::max(bed.fall_m, banks.fall_m) < -convert_to_metres(kDryDepth);
  if (branch.is_rising() || (branch.is_main_stem && (are_both_rising || bed.direction + banks.direction < 0))) {
    return true;
  }
  const bool is_distributary =
      branch.is_main_stem ? bed.direction > 0 && banks.fall_m >= 0 &&
                                ((bed.is_certain && banks.direction > 0) || bed.fall_m > kBedNoiseM)
                          : bed.direction + banks.direction >= 0 || (!are_both_rising && bed.fall_m > -kBedNoiseM);
  return is_distributary ? std::optional(false) : std::nullopt;
}

bool has_inflow_at_end(const ChannelEnd& end, std::span<const ChannelEnd> inflows) {
  return std::ranges::any_of(inflows, [&](const ChannelEnd& inflow) {
    return measure_distance(inflow.path.back(), end.path.back().get_box()) <= kMaxEntryDistance;
  });
}

/// Moves from `upstream` to `result` the ends below one of `inflow_cells`, which are on their side, and drops the
/// outlets of distributaries.
void classify_upstream_branches(const Terrain& terrain, const SubmergedRegion& region,
                                std::span<const Cell> inflow_cells, Cell outlet_cell, float depth_m,
                                std::vector<ChannelEnd>& upstream, RiverEnds& result) {
  const auto lower_ends = std::ranges::stable_partition(upstream, [&](const ChannelEnd& end) {
    return !end.low_point_index || std::ranges::none_of(inflow_cells, [&](Cell cell) {
      return terrain.get_bed_m(end.path.back()) < terrain.get_bed_m(cell);
    });
  });
  const std::vector<Branch> branches =
      measure_branches(terrain, region, lower_ends, inflow_cells, outlet_cell, depth_m);
  for (size_t index = 0; const ChannelEnd& end : lower_ends) {
    if (const std::optional<bool> is_entry = is_river_entry(branches[index++]); is_entry != false) {
      (is_entry ? result.below_tributary : result.undetermined).push_back(*end.low_point_index);
    }
  }
  upstream.erase(lower_ends.begin(), lower_ends.end());
}

/// Removes from `downstream` the ends after the first at which another channel enters, and returns those to which the
/// terrain rises. `region` was traced from `inflow_cell` at `depth_m`.
std::vector<size_t> extract_confluent_ends(const Terrain& terrain, const SubmergedRegion& region, Cell inflow_cell,
                                           std::span<const ChannelEnd> other_inflows, float depth_m,
                                           std::vector<ChannelEnd>& downstream) {
  if (downstream.size() < 2) {
    return {};
  }
  const std::vector<ChannelEnd> ends(downstream.begin() + 1, downstream.end());
  downstream.resize(1);
  const Cell outlet_cell = downstream.front().path.back();
  const std::vector<Branch> branches =
      measure_branches(terrain, SubmergedRegion(terrain, outlet_cell, region.get_level_m(), region.get_extent()), ends,
                       {&inflow_cell, 1}, outlet_cell, depth_m);
  std::vector<size_t> low_point_indexes;
  for (size_t index = 0; const ChannelEnd& end : ends) {
    if (const Branch& branch = branches[index++];
        end.low_point_index && branch.cell_count >= kMinOutletDistance && branch.is_rising()) {
      low_point_indexes.push_back(*end.low_point_index);
    } else if (!has_inflow_at_end(end, other_inflows)) {
      downstream.push_back(end);
    }
  }
  return low_point_indexes;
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

/// Returns nothing unless the bed and the banks of `branch` slope in the same direction.
std::optional<TerminalReach::Slope> classify_slope(const Branch& branch) {
  using Slope = TerminalReach::Slope;
  if (branch.cell_count < kMinOutletDistance) {
    return std::nullopt;
  }
  if (branch.bed.direction * branch.median_banks.direction <= 0) {
    const bool are_both_falling =
        std::min(branch.bed.fall_m, branch.median_banks.fall_m) > convert_to_metres(kDryDepth);
    return are_both_falling ? std::optional(Slope::kPossiblyFalling) : std::nullopt;
  }
  if (branch.bed.direction < 0) {
    return branch.bed.is_certain ? Slope::kSteadilyRising : Slope::kRising;
  }
  if (!branch.bed.is_certain) {
    return Slope::kPossiblyFalling;
  }
  const bool is_certain = std::min(branch.bed.fall_m, branch.median_banks.fall_m) > kBedNoiseM ||
                          (branch.cell_count > kMaxDepressionLength && branch.median_banks.is_certain);
  return is_certain ? Slope::kCertainlyFalling : Slope::kSteadilyFalling;
}

/// Returns the lowest low points in `region` that lie between banks, open or closed, in ascending order of their beds.
std::vector<OutlineFace> list_banked_low_points(const Terrain& terrain, const SubmergedRegion& region,
                                                std::span<const OutlineFace> faces) {
  std::vector<OutlineFace> low_points;
  for (size_t index = 0; const OutlineFace& face : faces) {
    if (face.low_point_index == index++ && region.contains(face.cell) &&
        !list_cross_sections(terrain, face.cell, face.bed_m + kMinBankDepthM).empty()) {
      low_points.push_back(face);
    }
  }
  std::ranges::stable_sort(low_points, {}, &OutlineFace::bed_m);
  low_points.resize(std::min(low_points.size(), kMaxComparedEndCount));
  return low_points;
}

}  // namespace

std::vector<TerminalReach> list_terminal_reaches(const Terrain& terrain, Cell inflow_cell,
                                                 std::span<const Stage> stages, std::span<const OutlineFace> faces) {
  const Box raster = terrain.grid.get_raster_box();
  const float bed_m = terrain.get_bed_m(inflow_cell);
  const std::vector<OutlineFace> ends = list_banked_low_points(
      terrain, SubmergedRegion(terrain, inflow_cell, bed_m + kTraceDepthsM.back(), raster), faces);
  const auto depth_m = std::find_if(kTraceDepthsM.rbegin(), kTraceDepthsM.rend(), [&](float candidate_m) {
    return !list_cross_sections(terrain, inflow_cell, bed_m + candidate_m).empty();
  });
  if (ends.size() < 3 || depth_m == kTraceDepthsM.rend()) {
    return {};
  }
  const SubmergedRegion channel(terrain, inflow_cell, bed_m + *depth_m, raster);
  const std::vector<ChannelEnd> outlets = list_channel_ends(channel, stages, faces);
  if (outlets.empty()) {
    return {};
  }
  Cell outlet_cell = outlets.front().path.back();
  // A stage can extend over the floodplain, and its lowest cell is in the channel.
  for (const Stage& stage : stages) {
    for (const Cell cell : stage.cells) {
      if (channel.contains(cell) && terrain.get_bed_m(cell) < terrain.get_bed_m(outlet_cell)) {
        outlet_cell = cell;
      }
    }
  }
  const auto is_at_outlet = [&](const OutlineFace& end) {
    return measure_distance(end.cell, outlet_cell.get_box()) <= kMaxEntryDistance;
  };
  std::vector<TerminalReach> reaches;
  for (const OutlineFace& end : ends) {
    if (is_at_outlet(end) || !channel.contains(end.cell)) {
      continue;
    }
    std::vector<Cell> other_cells;
    for (const OutlineFace& other : ends) {
      if (&other != &end && !is_at_outlet(other)) {
        other_cells.push_back(other.cell);
      }
    }
    if (other_cells.empty()) {
      continue;
    }
    const ChannelEnd channel_end{{end.cell}, end.low_point_index};
    const std::vector<Branch> branches =
        measure_branches(terrain, connect_cells(terrain, outlet_cell, end.cell, channel.get_level_m()),
                         {&channel_end, 1}, other_cells, outlet_cell, kMinBankDepthM);
    // The river cannot leave through its highest end.
    if (const auto slope = classify_slope(branches.front());
        slope && (slope <= TerminalReach::Slope::kRising || &end != &ends.back())) {
      reaches.push_back({end.low_point_index, *slope});
    }
  }
  return reaches;
}

RiverEnds find_river_ends(const Terrain& terrain, Cell inflow_cell, std::span<const Cell> all_inflow_cells,
                          std::span<const Stage> stages, Outline& outline, const std::string& source) {
  for (const float depth_m : kTraceDepthsM) {
    const float level_m = terrain.get_bed_m(inflow_cell) + depth_m;
    const std::vector<CrossSection> sections = list_cross_sections(terrain, inflow_cell, level_m);
    if (sections.empty()) {
      break;
    }
    const SubmergedRegion region(terrain, inflow_cell, level_m, terrain.grid.get_raster_box());
    const std::vector<ChannelEnd> ends = list_channel_ends(region, stages, outline.get_faces());
    const auto is_opposite = [&](const CrossSection& section, const ChannelEnd& first, const ChannelEnd& second) {
      return section.is_left_backwards(first.path) != section.is_left_backwards(second.path);
    };
    // At the outer bank of a bend, one of the sections does not cross the channel.
    const auto section = std::ranges::find_if(sections, [&](const CrossSection& candidate) {
      return std::ranges::any_of(ends,
                                 [&](const ChannelEnd& end) { return is_opposite(candidate, ends.front(), end); });
    });
    if (section == sections.end()) {
      continue;
    }
    std::vector<ChannelEnd> downstream;
    std::vector<ChannelEnd> upstream;
    std::ranges::partition_copy(ends, std::back_inserter(upstream), std::back_inserter(downstream),
                                [&](const ChannelEnd& end) { return is_opposite(*section, ends.front(), end); });
    if (!upstream.front().low_point_index) {
      break;  // Stages control both sides.
    }
    const size_t course_length = upstream.front().path.size() + downstream.front().path.size();
    if (depth_m == kTraceDepthsM.back() && 2 * section->get_box().get_cell_count() > course_length &&
        terrain.get_bed_m(downstream.front().path.back()) > terrain.get_bed_m(inflow_cell) + kMinBasinDepthM) {
      break;  // The inflow is in a basin, which overflows at both ends.
    }
    std::vector<ChannelEnd> other_inflows;
    for (const Cell cell : all_inflow_cells) {
      const SubmergedRegion reach(terrain, inflow_cell, std::max(level_m, terrain.get_bed_m(cell) + depth_m),
                                  terrain.grid.get_raster_box());
      if (cell != inflow_cell && reach.contains(cell)) {
        other_inflows.push_back({reach.trace_path(cell), std::nullopt});
      }
    }
    std::optional<bool> is_ordered =
        is_upstream_of(terrain, upstream.front(), downstream.front(), other_inflows, *section, depth_m);
    if (!is_ordered) {
      is_ordered = is_upstream_on_main_stem(terrain, upstream.front(), downstream.front(), depth_m);
    }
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
    std::vector<Cell> upstream_inflow_cells;
    for (const ChannelEnd& other : other_inflows) {
      if (is_opposite(*section, other, downstream.front())) {
        upstream_inflow_cells.push_back(other.path.back());
      }
    }
    RiverEnds result;
    classify_upstream_branches(terrain, region, upstream_inflow_cells, downstream.front().path.back(), depth_m,
                               upstream, result);
    result.confluent = extract_confluent_ends(terrain, region, inflow_cell, other_inflows, depth_m, downstream);
    result.upstream = list_low_points(upstream);
    result.downstream = list_low_points(downstream);
    return result;
  }
  return {};
}

std::optional<size_t> find_only_outlet(const Terrain& terrain, Cell inflow_cell, std::span<const Stage> stages,
                                       Outline& outline) {
  for (const float depth_m : kTraceDepthsM) {
    const SubmergedRegion region(terrain, inflow_cell, terrain.get_bed_m(inflow_cell) + depth_m,
                                 terrain.grid.get_raster_box());
    std::vector<ChannelEnd> ends = list_channel_ends(region, stages, outline.get_faces());
    std::erase_if(ends, [](const ChannelEnd& end) { return end.path.size() < kMinOutletDistance; });
    if (!ends.empty()) {
      return ends.size() == 1 ? ends.front().low_point_index : std::nullopt;
    }
  }
  return std::nullopt;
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
