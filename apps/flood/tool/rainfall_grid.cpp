#include "tool/rainfall_grid.h"

#include <absl/strings/ascii.h>
#include <gdal_alg.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <memory>
#include <numeric>

#include "model/units.h"
#include "tool/error.h"
#include "tool/rainfall_bands.h"
#include "tool/rainfall_file.h"

namespace flood {
namespace {

/// Each task's order carries a value for every cell.
constexpr size_t kMaxCellCount = 65'536;
/// One member's samples are one input.
constexpr size_t kMaxMemberSampleCount = 4'000'000;
/// Lossy packing makes running totals decrease, and zeros negative, by up to about this.
constexpr double kPackingErrorMm = 0.05;

struct Encoding {
  double scale = 1;  ///< To mm/h or mm.
  bool is_rate = false;
  Accumulation accumulation = Accumulation::kNone;
};

Encoding select_encoding(const RainfallBands& file, const RainfallGridOptions& options) {
  static const std::map<std::string, Encoding> kUnits = {{"mm", {1}},
                                                         {"kgm-2", {1}},
                                                         {"kg/m2", {1}},
                                                         {"m", {1000}},
                                                         {"mm/h", {1, true}},
                                                         {"mm/hr", {1, true}},
                                                         {"mmh-1", {1, true}},
                                                         {"mm/s", {3600, true}},
                                                         {"mms-1", {3600, true}},
                                                         {"kgm-2s-1", {3600, true}},
                                                         {"kg/m2s", {3600, true}},
                                                         {"kg/m2/s", {3600, true}},
                                                         {"m/s", {3.6e6, true}},
                                                         {"ms-1", {3.6e6, true}}};
  const std::string& unit = options.unit.empty() ? file.unit : options.unit;
  std::string key = absl::AsciiStrToLower(unit);
  std::erase_if(key,
                [](char character) { return std::string_view(" []()^*").find(character) != std::string_view::npos; });
  if (!kUnits.contains(key)) {
    throw_error(R"(the unit "{}" is unknown; set unit to "mm/h", "mm/s", "m/s", "mm" or "m")", unit);
  }
  Encoding encoding = kUnits.at(key);
  if (!encoding.is_rate && options.accumulation == Accumulation::kNone) {
    throw_error(
        "the unit \"{}\" is an amount; set accumulation = \"interval\" if a value is the rain since the previous time, "
        "or \"running\" if it is a running total",
        unit);
  }
  if (encoding.is_rate && options.accumulation == Accumulation::kRunning) {
    throw_error("the unit \"{}\" is a rate, so accumulation cannot be \"running\"", unit);
  }
  encoding.accumulation =
      encoding.is_rate && file.is_time_at_interval_end ? Accumulation::kInterval : options.accumulation;
  return encoding;
}

/// GDAL gives no projection to a NetCDF file that has only latitudes and longitudes.
std::string get_projection_wkt(GDALDataset& dataset) {
  const bool has_longitudes = CSLPartialFindString(dataset.GetMetadata(), "#units=degrees_east") >= 0;
  return dataset.GetSpatialRef() == nullptr && has_longitudes ? SRS_WKT_WGS84_LAT_LONG : dataset.GetProjectionRef();
}

/// Returns, for each cell of the domain, the cell of `dataset` that contains its centre. If either has no projection,
/// both are taken to have the same.
std::vector<Cell> locate_terrain_cells(GDALDataset& dataset, const Terrain& terrain) {
  const std::array<double, 6> transform = get_transform(dataset);
  const std::string wkt = get_projection_wkt(dataset);
  const std::unique_ptr<void, void (*)(void*)> exact(
      GDALCreateGenImgProjTransformer3(terrain.georeference.projection_wkt.c_str(),
                                       terrain.georeference.transform.data(), wkt.c_str(), transform.data()),
      GDALDestroyTransformer);
  check_gdal(exact != nullptr);
  constexpr double kMaxErrorCells = 1e-3;
  const std::unique_ptr<void, void (*)(void*)> transformer(
      GDALCreateApproxTransformer(GDALGenImgProjTransform, exact.get(), kMaxErrorCells), GDALDestroyTransformer);
  const bool is_geographic = !wkt.empty() && OGRSpatialReference(wkt.c_str()).IsGeographic() != 0;
  const double period = 360 / std::abs(transform[1]);

  const int width = terrain.grid.column_count;
  std::vector<Cell> cells(terrain.bed_m.size());
  for (int row = 0; row < terrain.grid.row_count; ++row) {
    std::vector<double> x(width);
    std::iota(x.begin(), x.end(), 0.5);
    std::vector<double> y(width, row + 0.5);
    std::vector<double> z(width);
    std::vector<int> successes(width);
    GDALApproxTransform(transformer.get(), FALSE, width, x.data(), y.data(), z.data(), successes.data());
    for (int column = 0; column < width; ++column) {
      if (!is_domain_bed(terrain.get_bed_m({column, row}))) {
        continue;
      }
      x[column] -= is_geographic ? period * std::floor(x[column] / period) : 0;
      if (successes[column] == 0 || !(x[column] >= 0 && x[column] < dataset.GetRasterXSize() && y[column] >= 0 &&
                                      y[column] < dataset.GetRasterYSize())) {
        throw_error(
            "the grid does not cover row {}, column {} of the terrain; check the extent and the projection of both "
            "with gdalinfo",
            row + 1, column + 1);
      }
      cells[terrain.grid.get_raster_box().get_offset(column, row)] = {static_cast<int>(x[column]),
                                                                      static_cast<int>(y[column])};
    }
  }
  return cells;
}

/// The cells of the file that are read.
struct Window {
  Box box;
  std::vector<bool> is_used;
};

Window map_terrain(GDALDataset& dataset, const Terrain& terrain, std::vector<float>& cell_indexes) {
  const std::vector<Cell> cells = locate_terrain_cells(dataset, terrain);
  Box box;
  for (size_t index = 0; index < cells.size(); ++index) {
    box = is_domain_bed(terrain.bed_m[index]) ? enclose(box, cells[index].get_box()) : box;
  }
  if (box.get_cell_count() > kMaxCellCount) {
    throw_error("{} of its cells cover the terrain, but the limit is {}; use a coarser grid", box.get_cell_count(),
                kMaxCellCount);
  }
  Window window{box, std::vector<bool>(box.get_cell_count())};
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

std::string describe_band(const RainfallBand& band) {
  return fmt::format("band {} ({})", band.band->GetBand(), format_timestamp({band.time, true}));
}

/// The rain of an interval is `band`, minus `baseline` if there is one.
struct RainInterval {
  double start_s = 0;
  double end_s = 0;
  const RainfallBand* band = nullptr;
  const RainfallBand* baseline = nullptr;
};

/// Returns the intervals that overlap the forecast. The first contains its start.
std::vector<RainInterval> list_intervals(std::span<const RainfallBand> bands, Accumulation accumulation,
                                         TimeAxis& axis) {
  if (bands.size() < 2) {
    throw_error("{} is the only time of its member, but at least two are needed", describe_band(bands[0]));
  }
  const absl::Time first_time =
      accumulation == Accumulation::kInterval ? bands[0].time - (bands[1].time - bands[0].time) : bands[0].time;
  axis.start = axis.start.value_or(Timestamp{first_time, true});
  if (!axis.start->has_offset) {
    throw_error("its times are in UTC, so start_time needs a UTC offset, such as Z");
  }
  const auto get_time_s = [&](absl::Time time) { return absl::ToDoubleSeconds(time - axis.start->time); };
  std::vector<double> times_s(bands.size());
  std::ranges::transform(bands, times_s.begin(), get_time_s, &RainfallBand::time);
  axis.check_times(times_s, [&](size_t index) { return describe_band(bands[index]); });
  if (accumulation == Accumulation::kInterval) {
    times_s.insert(times_s.begin(), get_time_s(first_time));
  } else if (accumulation == Accumulation::kNone) {
    times_s.push_back(2 * times_s.back() - times_s[times_s.size() - 2]);
  }
  if (times_s.front() > 0 || times_s.back() <= 0) {
    throw_error("its times from {} to {} do not cover the start time {}; check start_time",
                format_timestamp(*axis.start, times_s.front()), format_timestamp(*axis.start, times_s.back()),
                format_timestamp(*axis.start));
  }
  const bool is_running = accumulation == Accumulation::kRunning;
  std::vector<RainInterval> intervals;
  for (size_t index = 0; index + 1 < times_s.size() && times_s[index] < axis.duration_s; ++index) {
    if (times_s[index + 1] > 0) {
      intervals.push_back({times_s[index], times_s[index + 1], &bands[is_running ? index + 1 : index],
                           is_running ? &bands[index] : nullptr});
    }
  }
  return intervals;
}

[[noreturn]] void reject_cell(const RainfallBand& band, const Box& box, size_t index, std::string_view problem) {
  throw_error("{}, row {}, column {}: {}", describe_band(band), box.rows.begin + index / box.columns.get_length() + 1,
              box.columns.begin + index % box.columns.get_length() + 1, problem);
}

/// Unused cells are 0.
std::vector<double> read_window(const RainfallBand& band, const Window& window) {
  std::vector<double> values = read_values(*band.band, window.box);
  for (size_t index = 0; index < values.size(); ++index) {
    values[index] = window.is_used[index] ? values[index] : 0;
    if (!std::isfinite(values[index])) {
      reject_cell(band, window.box, index, "the value is missing");
    }
  }
  return values;
}

std::vector<RainSample> read_member(std::span<const RainInterval> intervals, const Encoding& encoding,
                                    const Window& window, double duration_s) {
  const size_t cell_count = window.box.get_cell_count();
  if (cell_count * intervals.size() > kMaxMemberSampleCount) {
    throw_error("a member has {} cells at {} times, but the limit of their product is {}", cell_count, intervals.size(),
                kMaxMemberSampleCount);
  }
  std::vector<std::vector<RainSample>> series(cell_count, {RainSample{}});
  for (const RainInterval& interval : intervals) {
    const std::vector<double> values = read_window(*interval.band, window);
    const std::vector<double> baseline =
        interval.baseline == nullptr ? std::vector<double>(cell_count) : read_window(*interval.baseline, window);
    const double length_h = (interval.end_s - interval.start_s) / 3600;
    for (size_t index = 0; index < cell_count; ++index) {
      const double rate_mm_per_h =
          (values[index] - baseline[index]) * encoding.scale / (encoding.is_rate ? 1 : length_h);
      if (rate_mm_per_h * (encoding.is_rate ? 1 : length_h) < -kPackingErrorMm || rate_mm_per_h > kMaxRainMmPerH) {
        reject_cell(*interval.band, window.box, index,
                    fmt::format("the rate of {:.6g} mm/h is {}; check unit and accumulation", rate_mm_per_h,
                                rate_mm_per_h < 0 ? "negative" : "too large"));
      }
      extend_rain(series[index], std::max(rate_mm_per_h, 0.0), std::min(interval.end_s, duration_s));
    }
  }
  std::vector<RainSample> samples;
  for (const std::vector<RainSample>& cell_samples : series) {
    samples.insert(samples.end(), cell_samples.begin(), cell_samples.end());
  }
  return samples;
}

}  // namespace

RainfallGrid read_rainfall_grid(const std::filesystem::path& path, const RainfallGridOptions& options,
                                const Terrain& terrain, TimeAxis& axis, std::vector<std::string>& warnings) try {
  const RainfallBands file = list_rainfall_bands(path, options.variable);
  const Encoding encoding = select_encoding(file, options);
  RainfallGrid grid;
  const Window window = map_terrain(*file.dataset, terrain, grid.cell_indexes);
  grid.cell_count = static_cast<int>(window.box.get_cell_count());
  double end_s = axis.duration_s;
  for (const std::vector<RainfallBand>& bands : file.members) {
    const std::vector<RainInterval> intervals = list_intervals(bands, encoding.accumulation, axis);
    if (grid.cell_count * intervals.size() * file.members.size() > kMaxRainSampleCount) {
      throw_error("it has {} members with {} cells at {} times, but the limit of their product is {}",
                  file.members.size(), grid.cell_count, intervals.size(), kMaxRainSampleCount);
    }
    grid.members.push_back(read_member(intervals, encoding, window, axis.duration_s));
    end_s = std::min(end_s, intervals.back().end_s);
  }
  if (end_s < axis.duration_s) {
    warnings.push_back(fmt::format("rainfall {} ends at {}, so no rain falls in the remaining {} s", path.string(),
                                   format_timestamp(*axis.start, end_s), axis.duration_s - end_s));
  }
  return grid;
} catch (const std::runtime_error& error) {
  throw_error("rainfall {}: {}", path.string(), error.what());
}

}  // namespace flood
