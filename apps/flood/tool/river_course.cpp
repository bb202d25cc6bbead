#include "tool/river_course.h"

#include <algorithm>
#include <cmath>
#include <queue>
#include <ranges>
#include <set>
#include <utility>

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
constexpr int kMaxDepressionLength = 36;
/// A river's only inflow marks its upstream end if it is this near to it.
constexpr size_t kMaxEntryDistance = 8;
/// A profile has a direction if its fall is this many times the RMS of its undulations.
constexpr double kMinSignalToNoiseRatio = 3;
/// Undulations that are longer than the profile can reach that ratio, but hardly this one.
constexpr double kCertainSignalToNoiseRatio = 10;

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

struct ProfileSample {
  double position = 0;  ///< From 0 at the first end of a course to 1 at the second.
  double level_m = 0;
};

/// The least-squares line through a profile.
struct Trend {
  double fall_m = 0;  ///< From the first end to the second.
  int direction = 0;  ///< The sign of `fall_m`, or 0 if undulations may account for it.
  bool is_certain = false;
};

Trend fit_trend(std::span<const ProfileSample> samples) {
  if (samples.size() < 3) {
    return {};
  }
  const auto count = static_cast<double>(samples.size());
  ProfileSample mean;
  for (const auto [position, level_m] : samples) {
    mean = {mean.position + position / count, mean.level_m + level_m / count};
  }
  double covariance = 0;
  double position_variance = 0;
  double level_variance = 0;
  for (const auto [position, level_m] : samples) {
    covariance += (position - mean.position) * (level_m - mean.level_m) / count;
    position_variance += (position - mean.position) * (position - mean.position) / count;
    level_variance += (level_m - mean.level_m) * (level_m - mean.level_m) / count;
  }
  const double fall_m = -covariance / position_variance;
  const double noise_m = std::sqrt(std::max(level_variance + fall_m * covariance, 0.0));
  const auto exceeds_noise = [&](double ratio) {
    return std::abs(fall_m) > ratio * noise_m + convert_to_metres(kDryDepth);
  };
  return {fall_m, exceeds_noise(kMinSignalToNoiseRatio) ? static_cast<int>(std::copysign(1, fall_m)) : 0,
          exceeds_noise(kCertainSignalToNoiseRatio)};
}

/// Returns the median of `get_value(index)` for the indexes below `count`.
double compute_median(size_t count, const auto& get_value) {
  std::vector<double> values(count);
  std::ranges::transform(std::views::iota(size_t{0}, count), values.begin(), get_value);
  std::ranges::nth_element(values, values.begin() + std::ssize(values) / 2);
  return values[count / 2];
}

/// Ignores outliers, such as the gap in a bank at a confluence, unless only they give the profile a direction.
Trend fit_robust_trend(std::vector<ProfileSample> samples) {
  /// Three standard deviations of a normal distribution.
  constexpr double kMaxDeviationToMedianRatio = 4.5;
  const size_t count = samples.size();
  if (count < 3) {
    return {};
  }
  const Trend unfiltered = fit_trend(samples);
  const double rise_m = compute_median(count / 2, [&](size_t index) {
    const ProfileSample& later = samples[index + count / 2];
    return (later.level_m - samples[index].level_m) / (later.position - samples[index].position);
  });
  const auto get_intercept_m = [&](ProfileSample sample) { return sample.level_m - rise_m * sample.position; };
  const double intercept_m = compute_median(count, [&](size_t index) { return get_intercept_m(samples[index]); });
  const auto get_deviation_m = [&](ProfileSample sample) { return std::abs(get_intercept_m(sample) - intercept_m); };
  const double limit_m =
      kMaxDeviationToMedianRatio * compute_median(count, [&](size_t index) { return get_deviation_m(samples[index]); });
  std::erase_if(samples, [&](ProfileSample sample) { return get_deviation_m(sample) > limit_m; });
  const Trend filtered = fit_trend(samples);
  return filtered.direction == 0 && unfiltered.direction != 0 ? unfiltered : filtered;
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

/// Returns the channel's cells from `first` to `second`, which are connected below `max_level_m`. Unlike the paths from
/// an inflow, it enters no tributary.
std::vector<Cell> trace_course(const Terrain& terrain, Cell first, Cell second, float max_level_m) {
  for (float depth_m = kTraceDepthsM.front();; depth_m *= 2) {
    const float level_m = std::max(terrain.get_bed_m(first), terrain.get_bed_m(second)) + depth_m;
    if (const SubmergedRegion region(terrain, first, std::min(level_m, max_level_m), terrain.grid.get_raster_box());
        region.contains(second)) {
      return region.trace_path(second);
    }
  }
}

/// Returns the sorted indexes in `course` of those `inflow_cells` that are within their channel's width of it.
std::vector<size_t> locate_inflows(const Terrain& terrain, std::span<const Cell> course,
                                   std::span<const Cell> inflow_cells, float depth_m) {
  std::vector<size_t> indexes;
  for (const Cell cell : inflow_cells) {
    const auto get_distance = [&](Cell other) { return measure_distance(other, cell.get_box()); };
    const auto nearest = std::ranges::min_element(course, {}, get_distance);
    const std::vector<CrossSection> sections = list_cross_sections(terrain, cell, terrain.get_bed_m(cell) + depth_m);
    if (std::cmp_less_equal(get_distance(*nearest),
                            sections.empty() ? kBankWidth : sections.front().get_box().get_cell_count())) {
      indexes.push_back(nearest - course.begin());
    }
  }
  std::ranges::sort(indexes);
  return indexes;
}

/// Returns 1 if the river runs along `course`, -1 if it runs against it, or 0 if that is undetermined.
/// `stage_direction` is likewise towards the only end with a stage. The channel was traced at `depth_m`.
int find_flow_direction(const Terrain& terrain, std::span<const Cell> course, std::span<const Cell> inflow_cells,
                        int stage_direction, float depth_m) {
  std::vector<ProfileSample> bed_samples;
  std::vector<ProfileSample> bank_samples;
  for (const Cell cell : course) {
    const double position = static_cast<double>(bed_samples.size()) / static_cast<double>(course.size());
    bed_samples.push_back({position, measure_relief_m(terrain, dilate(cell.get_box(), kBedRadius)).first});
    if (const float level_m = measure_bank_level_m(terrain, cell, std::max(depth_m, kMinBankDepthM));
        level_m != kWallBed) {
      bank_samples.push_back({position, level_m});
    }
  }
  const Trend bed = fit_trend(bed_samples);
  const Trend banks = 2 * bank_samples.size() > course.size() ? fit_robust_trend(bank_samples) : Trend{};
  // No pool accounts for a fall that exceeds the channel's depth.
  if ((bed.direction != 0 || bed.fall_m * banks.fall_m > 0) && std::abs(bed.fall_m) > kTraceDepthsM.back()) {
    return bed.fall_m > 0 ? 1 : -1;
  }
  // The scenario suggests a direction: towards its only stage, or else away from the end that is nearer to an inflow
  // by a factor of two.
  int suggested_direction = stage_direction;
  if (const std::vector<size_t> indexes = locate_inflows(terrain, course, inflow_cells, depth_m); !indexes.empty()) {
    const size_t first_distance = indexes.front() + 1;
    const size_t second_distance = course.size() - indexes.back();
    const auto [min_distance, max_distance] = std::minmax(first_distance, second_distance);
    const int direction = first_distance < second_distance ? 1 : -1;
    if (2 * min_distance < max_distance && stage_direction != -direction) {
      const auto is_contradicted_by = [&](Trend trend) { return trend.is_certain && trend.direction != direction; };
      if (min_distance <= (indexes.size() == 1 ? kMaxEntryDistance : kBedRadius) && !is_contradicted_by(bed) &&
          !is_contradicted_by(banks)) {
        return direction;
      }
      suggested_direction = direction;
    }
  }
  if (bed.direction * banks.direction < 0) {
    return 0;
  }
  const int direction = bed.direction != 0 ? bed.direction : banks.direction;
  if (direction == 0) {
    return stage_direction != 0 || suggested_direction * bed.fall_m > -kBedNoiseM ? suggested_direction : 0;
  }
  // A long pool looks like a fall of the bed. So the less the scenario suggests a trend, the more evidence it needs.
  const bool is_confirmed = direction == suggested_direction || banks.is_certain ||
                            ((suggested_direction == 0 || stage_direction != 0) && bed.fall_m * banks.fall_m > 0 &&
                             (banks.direction != 0 || bed.is_certain));
  return is_confirmed ? direction : 0;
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
    std::vector<Cell> connected_inflow_cells = {inflow_cell};
    for (const Cell cell : all_inflow_cells) {
      const SubmergedRegion reach(terrain, inflow_cell, std::max(level_m, terrain.get_bed_m(cell) + depth_m),
                                  terrain.grid.get_raster_box());
      if (cell != inflow_cell && reach.contains(cell)) {
        other_inflows.push_back({reach.trace_path(cell), std::nullopt});
        connected_inflow_cells.push_back(cell);
      }
    }
    const int direction = find_flow_direction(
        terrain, trace_course(terrain, upstream.front().path.back(), downstream.front().path.back(), level_m),
        connected_inflow_cells, downstream.front().low_point_index ? 0 : 1, depth_m);
    if (direction == 0) {
      throw_error(
          "{}: the inflow's channel ends at {} and at {}, and the terrain does not determine which end is upstream; "
          "move the inflow to the upstream end, or add that edge to closed_edges",
          source, describe_cell(terrain, upstream.front().path.back()),
          describe_cell(terrain, downstream.front().path.back()));
    }
    if (direction < 0) {
      std::swap(upstream, downstream);
    }
    // An end to which the bed falls from another inflow upstream is the outlet of a distributary.
    std::erase_if(upstream, [&](const ChannelEnd& end) {
      return std::ranges::any_of(other_inflows, [&](const ChannelEnd& other) {
        return is_opposite(*section, other, downstream.front()) &&
               terrain.get_bed_m(end.path.back()) < terrain.get_bed_m(other.path.back());
      });
    });
    return {list_low_points(upstream), list_low_points(downstream)};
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
