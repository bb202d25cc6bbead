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
#include "tool/rainfall_intervals.h"

namespace flood {
namespace {

/// Each task's order carries a value for every cell.
constexpr size_t kMaxCellCount = 65'536;
/// One member's samples are one input.
constexpr size_t kMaxMemberSampleCount = 4'000'000;
/// Lossy packing makes running totals decrease, and zeros negative, by up to about this.
constexpr double kPackingErrorMm = 0.1;

struct Encoding {
  double scale = 1;  ///< To mm/h or mm.
  bool is_rate = false;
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
  const Encoding encoding = kUnits.at(key);
  if (file.has_intervals) {
    const bool is_integral = file.is_accumulated && encoding.is_rate && options.unit.empty();
    return is_integral ? Encoding{encoding.scale / 3600} : encoding;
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
        describe_band(band[1]), band->band->GetBand());
  }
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
    const double length_h = absl::ToDoubleHours(interval.end_time - interval.start_time);
    const double baseline_length_h =
        interval.baseline == nullptr ? 0 : absl::ToDoubleHours(interval.baseline->time - interval.baseline->start_time);
    for (size_t index = 0; index < cell_count; ++index) {
      const double increase = (values[index] - baseline[index]) * encoding.scale;
      const double rate_mm_per_h = encoding.is_rate
                                       ? values[index] * encoding.scale + increase * baseline_length_h / length_h
                                       : increase / length_h;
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
    if (bands.size() < 2) {
      throw_error("a member has {} times, but at least two are needed", bands.size());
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
