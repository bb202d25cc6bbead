#include "tool/gauge_netcdf.h"

#include <numeric>

#include "tool/coordinates.h"
#include "tool/error.h"
#include "tool/gdal_support.h"
#include "tool/hydrographs.h"

namespace flood {
namespace {

using Attributes = std::vector<std::pair<std::string, std::string>>;
using Dimension = std::shared_ptr<GDALDimension>;

constexpr double kFillValue = -9999;

void add_attributes(GDALIHasAttribute& owner, const Attributes& attributes) {
  for (const auto& [name, value] : attributes) {
    const auto attribute = owner.CreateAttribute(name, {}, GDALExtendedDataType::CreateString());
    check_gdal(attribute != nullptr && attribute->Write(value.c_str()));
  }
}

/// Uses GDAL and not the NetCDF library itself, which is not thread-safe: GDAL has the lock for this process.
class NetcdfWriter {
 public:
  NetcdfWriter(const std::filesystem::path& path, const Attributes& attributes) {
    initialize_gdal();
    // Unlike the HDF5 format, the classic one records no library version. Delft-FEWS asks for CF 1.6.
    const std::array<const char*, 3> options = {"FORMAT=NC", "CONVENTIONS=CF-1.6", nullptr};
    dataset_.reset(GDALDataset::FromHandle(
        GDALCreateMultiDimensional(GDALGetDriverByName("netCDF"), path.c_str(), nullptr, options.data())));
    check_gdal(dataset_ != nullptr);
    add_attributes(*dataset_->GetRootGroup(), attributes);
  }

  Dimension add_dimension(const std::string& name, size_t size) {
    Dimension dimension = dataset_->GetRootGroup()->CreateDimension(name, "", "", size);
    check_gdal(dimension != nullptr);
    return dimension;
  }

  /// A variable with several dimensions is a data variable: it is float32 and has kFillValue.
  void add_numbers(const std::string& name, const std::vector<Dimension>& dimensions, std::span<const double> values,
                   const Attributes& attributes, GDALDataType type = GDT_Float64) {
    const bool is_data = dimensions.size() > 1;
    const auto variable =
        add_variable(name, dimensions, GDALExtendedDataType::Create(is_data ? GDT_Float32 : type), attributes);
    check_gdal(!is_data || variable->SetNoDataValue(kFillValue));
    write_values(*variable, GDALExtendedDataType::Create(GDT_Float64), values.data());
  }

  void add_strings(const std::string& name, const Dimension& dimension, std::span<const char* const> values,
                   const Attributes& attributes) {
    const size_t max_length =
        std::strlen(std::ranges::max(values, {}, [](const char* text) { return std::strlen(text); }));
    const auto type = GDALExtendedDataType::CreateString(max_length);
    write_values(*add_variable(name, {dimension}, type, attributes), type, values.data());
  }

  void close_file() { close_dataset(std::move(dataset_)); }

 private:
  std::shared_ptr<GDALMDArray> add_variable(const std::string& name, const std::vector<Dimension>& dimensions,
                                            const GDALExtendedDataType& type, const Attributes& attributes) {
    std::shared_ptr<GDALMDArray> variable = dataset_->GetRootGroup()->CreateMDArray(name, dimensions, type);
    check_gdal(variable != nullptr);
    add_attributes(*variable, attributes);
    return variable;
  }

  static void write_values(GDALMDArray& variable, const GDALExtendedDataType& type, const void* values) {
    std::vector<size_t> sizes;
    std::ranges::transform(variable.GetDimensions(), std::back_inserter(sizes), &GDALDimension::GetSize);
    check_gdal(variable.Write(std::vector<GUInt64>(sizes.size()).data(), sizes.data(), nullptr, nullptr, type, values));
  }

  GDALDatasetUniquePtr dataset_;
};

/// Returns the attributes by which a data variable refers to the stations' variables.
Attributes add_stations(NetcdfWriter& file, const Dimension& stations, const Scenario& scenario) {
  const Georeference& georeference = scenario.terrain.georeference;
  std::vector<const char*> names;
  std::vector<Coordinates> points;
  for (const Gauge& gauge : scenario.gauges) {
    names.push_back(gauge.name.c_str());
    points.push_back(get_coordinates(georeference, gauge.cell.column + 0.5, gauge.cell.row + 0.5));
  }
  const auto add_field = [&](const char* name, const auto& records, auto field, const Attributes& attributes) {
    std::vector<double> values(records.size());
    std::ranges::transform(records, values.begin(), field);
    file.add_numbers(name, {stations}, values, attributes);
  };
  file.add_strings(
      "station_id", stations, names,
      {{"long_name", "station identification code"}, {"cf_role", "timeseries_id"}, {"_Encoding", "utf-8"}});
  for (const auto& [name, field] : {std::pair("x", &Coordinates::x), std::pair("y", &Coordinates::y)}) {
    Attributes attributes = {{"long_name", fmt::format("{} in the coordinate system of the terrain", name)}};
    if (const std::optional<double> unit_m = get_coordinate_unit_m(georeference)) {
      attributes.emplace_back("standard_name", fmt::format("projection_{}_coordinate", name));
      attributes.emplace_back("units", *unit_m == 1 ? "m" : fmt::format("{} m", *unit_m));
    } else if (std::abs(georeference.transform[1]) == scenario.forecast.grid.cell_width_m) {
      attributes.emplace_back("units", "m");
    }
    add_field(name, points, field, attributes);
  }
  add_field("z", scenario.gauges, &Gauge::elevation_m, {{"long_name", "bed elevation"}, {"units", "m"}});
  std::string coordinates = "x y z";
  if (const auto degrees = convert_to_degrees(georeference, points)) {
    // The last bits of a projection depend on the processor.
    const auto round_degrees = [](double value) { return std::round(value * 1e6) / 1e6; };
    add_field("lon", *degrees, [&](Coordinates point) { return round_degrees(point.x); },
              {{"standard_name", "longitude"}, {"units", "degrees_east"}});
    add_field("lat", *degrees, [&](Coordinates point) { return round_degrees(point.y); },
              {{"standard_name", "latitude"}, {"units", "degrees_north"}});
    coordinates += " lon lat";
  }
  // cdo mistakes the axes without CDI_grid_type, if z has `positive`, or if station_id is the first coordinate.
  return {{"coordinates", coordinates + " station_id"}, {"CDI_grid_type", "unstructured"}};
}

void add_times(NetcdfWriter& file, const Dimension& time, const Forecast& forecast, const Timestamp& start) {
  const std::string units = fmt::format("seconds since 1970-01-01 00:00:00.0{}", start.has_offset ? " +0000" : "");
  const double start_s = absl::ToDoubleSeconds(start.time - absl::UnixEpoch());
  std::vector<double> times_s(time->GetSize());
  for (size_t interval = 0; interval < times_s.size(); ++interval) {
    times_s[interval] = start_s + get_interval_end_s(forecast, interval);
  }
  file.add_numbers("time", {time}, times_s, {{"standard_name", "time"}, {"axis", "T"}, {"units", units}});
  file.add_numbers("analysis_time", {file.add_dimension("analysis_time", 1)}, {&start_s, 1},
                   {{"standard_name", "forecast_reference_time"}, {"units", units}});
}

/// Returns `convert_value(gauge, value)` by time, member and gauge.
std::vector<double> list_values(const Scenario& scenario, const ForecastResult& result, GaugeQuantity quantity,
                                const auto& convert_value) {
  const size_t gauge_count = scenario.gauges.size();
  std::vector<double> values(scenario.forecast.get_outflow_interval_count() * result.members.size() * gauge_count);
  for (size_t gauge = 0; gauge < gauge_count; ++gauge) {
    const EnsembleSeries series = list_gauge_values(scenario.forecast, result, gauge, quantity);
    for (size_t member = 0; member < series.size(); ++member) {
      for (size_t interval = 0; interval < series[member].size(); ++interval) {
        values[(interval * series.size() + member) * gauge_count + gauge] =
            convert_value(scenario.gauges[gauge], series[member][interval]);
      }
    }
  }
  return values;
}

void add_contents(NetcdfWriter& file, const Scenario& scenario, const ForecastResult& result) {
  const Dimension time = file.add_dimension("time", scenario.forecast.get_outflow_interval_count());
  const Dimension realization = file.add_dimension("realization", result.members.size());
  const Dimension stations = file.add_dimension("stations", scenario.gauges.size());
  add_times(file, time, scenario.forecast, scenario.start_time.value_or(Timestamp{}));
  std::vector<double> member_indexes(result.members.size());
  std::iota(member_indexes.begin(), member_indexes.end(), 0);
  file.add_numbers("realization", {realization}, member_indexes, {{"standard_name", "realization"}, {"units", "1"}},
                   GDT_Int32);
  const Attributes references = add_stations(file, stations, scenario);
  const auto add_series = [&](const char* name, GaugeQuantity quantity, Attributes attributes,
                              const auto& convert_value) {
    attributes.insert(attributes.end(), references.begin(), references.end());
    file.add_numbers(name, {time, realization, stations}, list_values(scenario, result, quantity, convert_value),
                     attributes);
  };
  add_series("water_depth", GaugeQuantity::kDepth,
             {{"standard_name", "flood_water_thickness"}, {"long_name", "water depth"}, {"units", "m"}},
             [](const Gauge&, double depth_m) { return depth_m; });
  add_series(
      "water_level", GaugeQuantity::kDepth,
      {{"standard_name", "water_surface_height_above_reference_datum"}, {"long_name", "water level"}, {"units", "m"}},
      [](const Gauge& gauge, double depth_m) { return gauge.elevation_m + depth_m; });
  add_series(
      "discharge", GaugeQuantity::kDischarge,
      {{"standard_name", "water_volume_transport_in_river_channel"}, {"long_name", "discharge"}, {"units", "m3 s-1"}},
      [](const Gauge& gauge, double discharge) { return gauge.has_discharge ? discharge : kFillValue; });
}

}  // namespace

void write_gauge_netcdf(const std::filesystem::path& path, const Scenario& scenario, const ForecastResult& result) try {
  Attributes attributes = {
      {"featureType", "timeSeries"}, {"title", "Flood forecast: " + scenario.name}, {"source", "neap-flood"}};
  if (const std::string name = get_coordinate_system_name(scenario.terrain.georeference); !name.empty()) {
    attributes.emplace_back("coordinate_system", name);
  }
  NetcdfWriter file(path, attributes);
  add_contents(file, scenario, result);
  file.close_file();
} catch (const std::runtime_error& error) {
  throw_error("cannot write {}: {}", path.string(), error.what());
}

}  // namespace flood
