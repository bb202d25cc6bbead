#include "tool/rainfall_grid.h"

#include <algorithm>
#include <cmath>

#include "model/units.h"
#include "tool/error.h"
#include "tool/input_sandbox.h"
#include "tool/netcdf_variable.h"
#include "tool/rain_unit.h"
#include "tool/rainfall_bands.h"
#include "tool/rainfall_file.h"
#include "tool/rainfall_intervals.h"
#include "tool/series_file.h"

namespace flood {
namespace {

/// Each task's order carries a value for every cell.
constexpr size_t kMaxCellCount = 65'536;
/// One member's samples are one input.
constexpr size_t kMaxMemberSampleCount = 4'000'000;
/// Lossy packing makes running totals decrease, and zeros negative, by up to about this.
constexpr double kPackingErrorMm = 0.1;

RainUnit parse_rain_unit(const std::string& unit) {
  if (const std::optional<RainUnit> encoding = find_rain_unit(unit)) {
    return *encoding;
  }
  throw_error(R"(the unit "{}" is unknown; set unit to "mm/h", "mm/s", "m/s", "mm" or "m")", unit);
}

RainUnit select_encoding(const RainfallBands& file, const RainfallGridOptions& options) {
  const std::string& unit = options.unit.empty() ? file.unit : options.unit;
  RainUnit encoding = parse_rain_unit(unit);
  if (file.is_accumulated && encoding.is_rate && options.unit.empty()) {
    encoding = {encoding.scale / 3600};
  }
  if (file.has_intervals) {
    return encoding;
  }
  if (!encoding.is_rate && options.accumulation == Accumulation::kNone) {
    throw_error(
        "the unit \"{}\" is an amount; set accumulation = \"interval\" if a value is the rain since the previous time, "
        "or \"running\" if it is a running total",
        unit);
  }
  if (encoding.is_rate && options.accumulation == Accumulation::kRunning) {
    throw_error("the unit \"{}\" is a rate, so accumulation cannot be \"running\"", unit);
  }
  return encoding;
}

/// The cells of the file that are read.
struct Window {
  const RainfallBands& file;
  Box box;
  std::vector<bool> is_used;
};

Window map_terrain(const RainfallBands& file, const Terrain& terrain, std::vector<float>& cell_indexes) {
  const std::vector<Cell> cells = locate_terrain_cells(file.geometry, terrain);
  Box box;
  for (size_t index = 0; index < cells.size(); ++index) {
    box = is_domain_bed(terrain.bed_m[index]) ? enclose(box, cells[index].get_box()) : box;
  }
  if (box.get_cell_count() > kMaxCellCount) {
    throw_error("{} of its cells cover the terrain, but the limit is {}; use a coarser grid", box.get_cell_count(),
                kMaxCellCount);
  }
  Window window{file, box, std::vector<bool>(box.get_cell_count())};
  cell_indexes.resize(cells.size());
  for (size_t index = 0; index < cells.size(); ++index) {
    if (is_domain_bed(terrain.bed_m[index])) {
      const size_t offset = box.get_offset(cells[index].column, cells[index].row);
      window.is_used[offset] = true;
      cell_indexes[index] = static_cast<float>(offset);
    }
  }
  return window;
}

[[noreturn]] void reject_cell(const RainfallBand& band, const Box& box, size_t index, std::string_view problem) {
  throw_error("{}, row {}, column {}: {}", describe_band(band), box.rows.begin + index / box.columns.get_length() + 1,
              box.columns.begin + index % box.columns.get_length() + 1, problem);
}

/// Unused cells are 0.
std::vector<double> read_window(const RainfallBand& band, const Window& window) {
  std::vector<double> values = window.file.read_band(band.number, window.box);
  for (size_t index = 0; index < values.size(); ++index) {
    values[index] = window.is_used[index] ? values[index] : 0;
    if (!std::isfinite(values[index])) {
      reject_cell(band, window.box, index, "the value is missing");
    }
  }
  return values;
}

/// GFS repeats its first totals. Any other repeated time is a further member or forecast.
void check_repeated_bands(std::span<const RainfallBand> bands, bool has_intervals, const Window& window) {
  const auto band = std::ranges::adjacent_find(bands, [&](const RainfallBand& first, const RainfallBand& second) {
    return first.time == second.time && first.start_time == second.start_time &&
           (!has_intervals || read_window(first, window) != read_window(second, window));
  });
  if (band != bands.end()) {
    throw_error(
        "{} repeats the time of band {}; if they are members, write a file for each, as with `grib_copy FILE "
        "member-[number].grib`",
        describe_band(band[1]), band->number);
  }
}

std::vector<RainSample> read_member(std::span<const RainInterval> intervals, const RainUnit& encoding,
                                    const Window& window, double duration_s) {
  const size_t cell_count = window.box.get_cell_count();
  if (cell_count * intervals.size() > kMaxMemberSampleCount) {
    throw_error("a member has {} cells at {} times, but the limit of their product is {}", cell_count, intervals.size(),
                kMaxMemberSampleCount);
  }
  std::vector<std::vector<RainSample>> series(cell_count, {RainSample{}});
  // The amount by which a running total is below its maximum so far. Its recovery is not rain.
  std::vector<double> deficits_mm(cell_count);
  for (const RainInterval& interval : intervals) {
    const std::vector<double> values = read_window(*interval.band, window);
    const std::vector<double> baseline =
        interval.baseline == nullptr ? std::vector<double>(cell_count) : read_window(*interval.baseline, window);
    const double length_h = absl::ToDoubleHours(interval.end_time - interval.start_time);
    const double baseline_length_h =
        interval.baseline == nullptr ? 0 : absl::ToDoubleHours(interval.baseline->time - interval.baseline->start_time);
    for (size_t index = 0; index < cell_count; ++index) {
      const double increase = (values[index] - baseline[index]) * encoding.scale;
      const double rate_mm_per_h = encoding.is_rate
                                       ? values[index] * encoding.scale + increase * baseline_length_h / length_h
                                       : increase / length_h;
      // The values may have been rounded to float32.
      const double max_decrease_mm = kPackingErrorMm + 1e-6 * (1 + std::abs(values[index] * encoding.scale));
      if (rate_mm_per_h * (encoding.is_rate ? 1 : length_h) < -max_decrease_mm || rate_mm_per_h > kMaxRainMmPerH) {
        reject_cell(*interval.band, window.box, index,
                    fmt::format("the rate of {:.6g} mm/h is {}; check unit and accumulation", rate_mm_per_h,
                                rate_mm_per_h < 0 ? "negative" : "too large"));
      }
      // A running total may pass such a value.
      if (values[index] >= kMinCertainMarker && 2 * baseline[index] < values[index] && has_only_nines(values[index])) {
        reject_cell(
            *interval.band, window.box, index,
            fmt::format(
                "{:.6g} appears to mark a missing value; supply the value, or change its last digit if it is correct",
                values[index]));
      }
      const double net_rate_mm_per_h =
          rate_mm_per_h - (interval.baseline == nullptr ? 0 : deficits_mm[index] / length_h);
      deficits_mm[index] = std::max(-net_rate_mm_per_h, 0.0) * length_h;
      extend_rain(series[index], std::max(net_rate_mm_per_h, 0.0), std::min(interval.end_s, duration_s));
    }
  }
  std::vector<RainSample> samples;
  for (const std::vector<RainSample>& cell_samples : series) {
    samples.insert(samples.end(), cell_samples.begin(), cell_samples.end());
  }
  return samples;
}

RainfallGrid read_members(const std::filesystem::path& path, const RainfallGridOptions& options, const Terrain& terrain,
                          TimeAxis& axis, std::vector<std::string>& warnings) {
  RainfallBands file =
      is_netcdf_file(path) ? list_netcdf_bands(path, options) : list_grib_bands(path, options.variable);
  const RainUnit encoding = select_encoding(file, options);
  RainfallGrid grid{.declared_member_count = file.declared_member_count};
  const Window window = map_terrain(file, terrain, grid.cell_indexes);
  grid.cell_count = static_cast<int>(window.box.get_cell_count());
  double end_s = axis.duration_s;
  for (auto& [label, bands] : file.members) {
    std::ranges::stable_sort(
        bands, {}, [](const RainfallBand& band) { return std::pair(band.time, band.time - band.start_time); });
    if (bands.size() < (file.has_intervals ? 1 : 2)) {
      throw_error("a member has {} times, but needs two, or one with a declared interval", bands.size());
    }
    check_repeated_bands(bands, file.has_intervals, window);
    const std::vector<RainInterval> intervals =
        select_intervals(file.has_intervals ? list_declared_intervals(bands, options.accumulation)
                                            : list_implied_intervals(bands, options.accumulation),
                         axis);
    if (grid.cell_count * intervals.size() * file.members.size() > kMaxRainSampleCount) {
      throw_error("it has {} members with {} cells at {} times, but the limit of their product is {}",
                  file.members.size(), grid.cell_count, intervals.size(), kMaxRainSampleCount);
    }
    grid.members.push_back({label, read_member(intervals, encoding, window, axis.duration_s), path});
    end_s = std::min(end_s, intervals.back().end_s);
  }
  if (end_s < axis.duration_s) {
    warnings.push_back(fmt::format("rainfall {} ends at {}, so no rain falls in the remaining {} s", path.string(),
                                   format_timestamp(*axis.start, end_s), axis.duration_s - end_s));
  }
  return grid;
}

}  // namespace

void check_variable(const std::set<std::string>& names, const std::string& variable) {
  if (variable.empty() ? names.size() != 1 : !names.contains(variable)) {
    throw_error("set variable to one of the file's variables: {}", fmt::join(names, ", "));
  }
}

RainfallGrid read_rainfall_grid(const std::filesystem::path& path, const RainfallGridOptions& options,
                                const Terrain& terrain, TimeAxis& axis, std::vector<std::string>& warnings) {
  RainfallGrid grid;
  run_input_reader("rainfall " + path.string(), warnings,
                   [&] { grid = read_members(path, options, terrain, axis, warnings); });
  return grid;
}

}  // namespace flood
