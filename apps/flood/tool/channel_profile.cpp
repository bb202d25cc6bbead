#include "tool/channel_profile.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <queue>
#include <ranges>

#include "model/units.h"

namespace flood {
namespace {

constexpr uint8_t kUnreached = kDirections.size();
// In cells.
constexpr int kMaxBankDistance = 256;
constexpr int kBedRadius = 2;
constexpr int kBankWidth = 8;
constexpr size_t kMinTrendLength = 8;
/// A fall of the bed beyond kMaxPoolDepthM, plus this many times its noise, needs no banks.
constexpr double kPoolNoiseRatio = 4;
/// Undulations that are longer than a profile can look like a fall of several times its noise, but hardly of this many.
constexpr double kMinSignalToNoiseRatio = 8;
/// A fall of this many times the noise can confirm or contradict other evidence.
constexpr double kMinEvidenceRatio = 3;
/// The rounding of elevations.
constexpr double kMinNoiseM = 0.002;

Trend fit_trend(std::span<const double> levels_m) {
  if (levels_m.size() < kMinTrendLength) {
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
  return {slope * (1 - count), std::sqrt(std::max(level_variance - slope * covariance, 0.0))};
}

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
  if (count < kMinTrendLength) {
    return {};
  }
  const size_t lag = count / 2;
  const double slope = compute_median(lag, [&](size_t index) { return levels_m[index + lag] - levels_m[index]; }) /
                       static_cast<double>(lag);
  const auto get_intercept_m = [&](size_t index) { return levels_m[index] - slope * static_cast<double>(index); };
  const double intercept_m = compute_median(count, get_intercept_m);
  const double deviation_m =
      compute_median(count, [&](size_t index) { return std::abs(get_intercept_m(index) - intercept_m); });
  return {slope * (1 - static_cast<double>(count)), kRmsToMedianDeviationRatio * deviation_m};
}

/// Returns the lowest and the highest bed level in `box`.
std::pair<float, float> measure_relief_m(const Terrain& terrain, const Box& box) {
  std::vector<float> bed_m = extract_bed(terrain, box);
  std::erase_if(bed_m, [](float level_m) { return !is_domain_bed(level_m); });
  return bed_m.empty() ? std::pair(kWallBed, kWallBed) : std::pair(std::ranges::min(bed_m), std::ranges::max(bed_m));
}

/// Returns the top of the lower bank, which a building on the other does not affect, for each cell that has banks of
/// `depth_m`.
std::vector<double> list_bank_levels_m(const Terrain& terrain, std::span<const Cell> path, float depth_m) {
  std::vector<double> levels_m;
  for (const Cell cell : path) {
    if (const std::optional<Box> section = find_cross_section(terrain, cell, depth_m)) {
      const Cell direction = section->rows.get_length() == 1 ? Cell{1, 0} : Cell{0, 1};
      const auto measure_top_m = [&](Cell bank, int width) {
        return measure_relief_m(terrain, enclose(bank.get_box(), move_cell(bank, direction, width).get_box())).second;
      };
      levels_m.push_back(std::min(measure_top_m({section->columns.begin, section->rows.begin}, -kBankWidth),
                                  measure_top_m({section->columns.end - 1, section->rows.end - 1}, kBankWidth)));
    }
  }
  std::erase(levels_m, kWallBed);
  return levels_m;
}

/// Returns the ratio of the fall in `direction` to the noise. Noise above kBedNoiseM in `reference` is its curvature.
double compute_signal_to_noise_ratio(const Trend& trend, int direction, const Trend& reference = {}) {
  return direction * trend.fall_m /
         std::max({trend.noise_m, std::min<double>(reference.noise_m, kBedNoiseM), kMinNoiseM});
}

}  // namespace

SubmergedRegion::SubmergedRegion(const Terrain& terrain, Cell start, float level_m, const Box& bounds)
    : bounds_(bounds), start_(start), extent_(start.get_box()), directions_(bounds.get_cell_count(), kUnreached) {
  // Cells are added from the lowest up, each by the shortest of the paths that have reached it by then.
  struct Step {
    float bed_m = 0;
    uint32_t path_length = 0;
    Cell cell;
    uint8_t direction_index = 0;

    [[nodiscard]] auto get_key() const { return std::tie(bed_m, path_length, cell.row, cell.column, direction_index); }
    bool operator<(const Step& other) const { return other.get_key() < get_key(); }
  };
  std::priority_queue<Step> pending;
  for (pending.push({.cell = start}); !pending.empty();) {
    const Step step = pending.top();
    pending.pop();
    if (contains(step.cell)) {
      continue;
    }
    directions_[bounds.get_offset(step.cell.column, step.cell.row)] = step.direction_index;
    extent_ = enclose(extent_, step.cell.get_box());
    for (size_t index = 0; index < kDirections.size(); ++index) {
      const Cell next = move_cell(step.cell, kDirections[index]);
      if (!bounds.columns.contains(next.column) || !bounds.rows.contains(next.row) || contains(next)) {
        continue;
      }
      if (const float bed_m = terrain.get_bed_m(next); is_domain_bed(bed_m) && bed_m < level_m) {
        pending.push({bed_m, step.path_length + 1, next, static_cast<uint8_t>(index)});
      }
    }
  }
}

bool SubmergedRegion::contains(Cell cell) const {
  return directions_[bounds_.get_offset(cell.column, cell.row)] != kUnreached;
}

std::vector<Cell> SubmergedRegion::trace_path(Cell end) const {
  std::vector<Cell> path = {end};
  for (Cell cell = end; cell != start_; path.push_back(cell)) {
    cell = move_cell(cell, kDirections[directions_[bounds_.get_offset(cell.column, cell.row)]], -1);
  }
  return path;
}

std::optional<Box> find_cross_section(const Terrain& terrain, Cell cell, float depth_m) {
  const float level_m = terrain.get_bed_m(cell) + depth_m;
  // By the index in kDirections. Each stops at a bank, or outside the domain.
  std::array<Cell, kDirections.size()> tips = {cell, cell, cell, cell};
  std::array<float, kDirections.size()> tip_levels_m{};
  tip_levels_m.fill(terrain.get_bed_m(cell));
  for (int distance = 0; distance < kMaxBankDistance; ++distance) {
    for (size_t index = 0; index < tips.size(); ++index) {
      if (tip_levels_m[index] != kOutsideBed && tip_levels_m[index] < level_m) {
        tips[index] = move_cell(tips[index], kDirections[index]);
        tip_levels_m[index] = sample_bed_m(terrain, tips[index]);
      }
      if (index % 2 == 1 && std::min(tip_levels_m[index - 1], tip_levels_m[index]) >= level_m) {
        return enclose(tips[index - 1].get_box(), tips[index].get_box());
      }
    }
  }
  return std::nullopt;
}

std::vector<Cell> shorten_path(const Terrain& terrain, std::span<const Cell> path, float depth_m) {
  std::map<std::pair<int, int>, size_t> indexes;
  for (size_t index = 0; index < path.size(); ++index) {
    indexes[{path[index].column, path[index].row}] = index;
  }
  std::vector<Cell> cells;
  for (size_t index = 0; index + 1 < path.size(); ++index) {
    cells.push_back(path[index]);
    // A path that crosses a bank keeps its crest.
    const float level_m = terrain.get_bed_m(path[index]) + depth_m;
    const auto [columns, rows] = find_cross_section(terrain, path[index], depth_m).value_or(Box{});
    for (int row = rows.begin; row < rows.end; ++row) {
      for (int column = columns.begin; column < columns.end; ++column) {
        if (const auto entry = indexes.find({column, row});
            entry != indexes.end() && terrain.get_bed_m({column, row}) < level_m) {
          index = std::max(index, entry->second);
        }
      }
    }
  }
  cells.push_back(path.back());
  return cells;
}

ChannelTrends fit_channel_trends(const Terrain& terrain, std::span<const Cell> path) {
  std::vector<double> bed_m;
  for (const Cell cell : path) {
    bed_m.push_back(measure_relief_m(terrain, dilate(cell.get_box(), kBedRadius)).first);
  }
  for (const float depth_m : {4 * kBedNoiseM, 2 * kBedNoiseM, kBedNoiseM}) {
    if (const std::vector<double> banks_m = list_bank_levels_m(terrain, path, depth_m);
        2 * banks_m.size() > path.size()) {
      return {fit_trend(bed_m), fit_median_trend(banks_m), path.size()};
    }
  }
  return {fit_trend(bed_m), {}, path.size()};
}

bool supports_direction(const Trend& trend, int direction) {
  return compute_signal_to_noise_ratio(trend, direction) > kMinEvidenceRatio;
}

int find_clear_direction(const Terrain& terrain, std::span<const Cell> path, const ChannelTrends& reference) {
  const auto [bed, banks, length] = fit_channel_trends(terrain, path);
  const int direction = bed.fall_m > 0 ? 1 : -1;
  // Only a much longer reach shows how deep the pools are.
  const double pool_depth_m =
      reference.length < 2 * length
          ? kMaxPoolDepthM
          : std::min(kMaxPoolDepthM, kBedNoiseM + kMinSignalToNoiseRatio * reference.bed.noise_m);
  const bool is_bed_clear =
      std::abs(bed.fall_m) > pool_depth_m + kPoolNoiseRatio * bed.noise_m && !supports_direction(banks, -direction);
  const bool are_banks_clear =
      compute_signal_to_noise_ratio(banks, direction, reference.banks) > kMinSignalToNoiseRatio &&
      compute_signal_to_noise_ratio(bed, direction, reference.bed) > kMinEvidenceRatio;
  if (!is_bed_clear && !are_banks_clear) {
    return 0;
  }
  // The start of the path may be beyond a divide or an unseen fork.
  for (size_t count = path.size() / 2; count >= 2 * kMinTrendLength; count /= 2) {
    const ChannelTrends part = fit_channel_trends(terrain, path.first(count));
    if (compute_signal_to_noise_ratio(part.bed, -direction) > kMinSignalToNoiseRatio &&
        compute_signal_to_noise_ratio(part.banks, -direction) > kMinSignalToNoiseRatio) {
      return 0;
    }
  }
  return direction;
}

}  // namespace flood
