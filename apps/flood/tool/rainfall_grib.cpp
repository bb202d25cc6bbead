#include <absl/strings/str_split.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <optional>
#include <regex>
#include <set>

#include "tool/error.h"
#include "tool/gdal_support.h"
#include "tool/grib_layout.h"
#include "tool/rainfall_bands.h"

namespace flood {
namespace {

std::string get_metadata(GDALRasterBand& band, const char* key) {
  return CSLFetchNameValueDef(band.GetMetadata(), key, "");
}

/// The fields of a GRIB2 product definition template. A GRIB1 band has no statistic.
struct GribProduct {
  std::string name;
  double member = 0;
  int member_count = 0;
  std::optional<int> statistic;  ///< GRIB2 code table 4.10, if the value is for an interval.
};

GribProduct read_grib_product(GDALRasterBand& band, const GribField& field) {
  // Templates 1 and 11 describe a member, and 8 and 11 a statistic over an interval.
  const std::string number = get_metadata(band, "GRIB_PDS_PDTN");
  const std::vector<std::string> fields = absl::StrSplit(get_metadata(band, "GRIB_PDS_TEMPLATE_ASSEMBLED_VALUES"), ' ');
  const auto get_field = [&](size_t index) { return index < fields.size() ? CPLAtof(fields[index].c_str()) : 0; };
  GribProduct product{get_metadata(band, "GRIB_ELEMENT"), static_cast<double>(field.member), field.member_count};
  if (number == "1" || number == "11") {
    product.member = get_field(16);
    product.member_count = static_cast<int>(get_field(17));
  }
  constexpr int kMissing = 255;
  product.member_count %= kMissing;
  if (number == "8" || number == "11") {
    product.statistic = static_cast<int>(get_field(number == "8" ? 23 : 26));
    // GDAL appends the interval's length to some names, as in APCP03.
    static const std::regex kLengthSuffix(R"(\d\d+$)");
    product.name = std::regex_replace(product.name, kLengthSuffix, "");
  }
  if (product.name == "unknown") {
    product.name =
        fmt::format("{}.{}.{}", CPLAtof(get_metadata(band, "GRIB_DISCIPLINE").c_str()), get_field(0), get_field(1));
  }
  return product;
}

/// GDAL gives every band the georeferencing of the first, and displaces a grid that is stored from east to west.
void check_band_grid(const std::vector<GribField>& fields, int band_number) {
  if (fields[band_number - 1].grid_hash != fields[0].grid_hash) {
    throw_error("the grid of band {} differs from that of band 1; extract the rainfall on one grid with grib_copy",
                band_number);
  }
  if (fields[0].scans_westward) {
    throw_error("the rows are stored from east to west; reverse them with `grib_set -s swapScanningX=1`");
  }
}

void select_bands(GDALDataset& dataset, const std::vector<GribField>& fields, const std::string& variable,
                  RainfallBands& file) {
  constexpr int kMean = 0;
  constexpr int kAccumulation = 1;
  std::set<std::string> names;
  std::set<std::optional<int>> statistics;
  std::map<double, std::vector<RainfallBand>> members;
  for (GDALRasterBand* band : dataset.GetBands()) {
    const GribProduct product = read_grib_product(*band, fields[band->GetBand() - 1]);
    if (*names.insert(product.name).first != variable && !variable.empty()) {
      continue;
    }
    const auto get_seconds = [band](const char* key) { return CPLAtoGIntBig(get_metadata(*band, key).c_str()); };
    RainfallBand entry{band->GetBand(), absl::FromUnixSeconds(get_seconds("GRIB_VALID_TIME"))};
    if (product.statistic) {
      entry.start_time = absl::FromUnixSeconds(get_seconds("GRIB_REF_TIME") + get_seconds("GRIB_FORECAST_SECONDS"));
      if (entry.start_time >= entry.time) {
        continue;
      }
    }
    check_band_grid(fields, band->GetBand());
    members[product.member].push_back(entry);
    file.declared_member_count = std::max(file.declared_member_count, product.member_count);
    statistics.insert(product.statistic);
    file.unit = get_metadata(*band, "GRIB_UNIT");
  }
  check_variable(names, variable);
  file.is_accumulated = statistics.contains(kAccumulation);
  file.has_intervals = file.is_accumulated || statistics.contains(kMean);
  statistics.erase(std::nullopt);
  if (members.empty() || statistics.size() != (file.has_intervals ? 1 : 0)) {
    throw_error(
        "the variable must be instantaneous, or have either means or totals over intervals; select them with "
        "grib_copy");
  }
  for (auto& [number, bands] : members) {
    // GFS has instantaneous and mean rates under one name. Only the means give the right volume.
    std::erase_if(bands, [&](const RainfallBand& band) { return file.has_intervals && band.start_time == band.time; });
    file.members.push_back(std::move(bands));
  }
}

/// A file that is truncated between two messages is valid GRIB, but its members differ in their times.
void check_member_times(const std::vector<std::vector<RainfallBand>>& members) {
  std::map<absl::Time, std::set<size_t>> members_by_time;
  for (size_t index = 0; index < members.size(); ++index) {
    for (const RainfallBand& band : members[index]) {
      members_by_time[band.time].insert(index);
    }
  }
  // The members of a time-lagged ensemble start at different times.
  size_t started_count = 0;
  for (const auto& [time, indexes] : members_by_time) {
    if (indexes.size() < std::exchange(started_count, indexes.size())) {
      throw_error("the file is truncated or incomplete: only {} of its {} members have the time {}", indexes.size(),
                  members.size(), format_timestamp({time, true}));
    }
  }
}

GDALDatasetUniquePtr open_grib(const std::filesystem::path& path, uint64_t end_offset) try {
  // The decoder reports padding after the last message on standard output, which would corrupt that of --json.
  return open_raster(fmt::format("/vsisubfile/0_{},{}", end_offset, path.string()));
} catch (const std::runtime_error&) {
  throw_error(
      "GDAL cannot decode this GRIB file; convert CCSDS packing with `grib_set -r -s packingType=grid_simple`, "
      "or an unstructured or reduced grid with `cdo remapnn`");
}

GridGeometry read_geometry(GDALDataset& dataset) {
  const std::array<double, 6> transform = get_transform(dataset);
  if (dataset.GetSpatialRef() == nullptr || !(transform[1] > 0 && transform[5] < 0)) {
    throw_error("GDAL cannot georeference the grid; convert it to a regular grid with `cdo remapnn`");
  }
  return {make_even_axis(transform[0], transform[1], dataset.GetRasterXSize()),
          make_even_axis(-transform[3], -transform[5], dataset.GetRasterYSize()), *dataset.GetSpatialRef()};
}

}  // namespace

RainfallBands list_grib_bands(const std::filesystem::path& path, const std::string& variable) {
  if (identify_format(path) != "GRIB") {
    throw_error("the format is {}, but must be NetCDF or GRIB, whose bands have times",
                open_raster(path)->GetDriverName());
  }
  const GribLayout layout = scan_grib_messages(path);
  const std::vector<GribField>& fields = layout.fields;
  const std::shared_ptr<GDALDataset> dataset = open_grib(path, layout.end_offset);
  if (dataset->GetRasterCount() != std::ssize(fields)) {
    throw_error(
        "the file has {} fields, but GDAL decodes {}; it is damaged, or the rainfall must be extracted with grib_copy",
        fields.size(), dataset->GetRasterCount());
  }
  const auto read_band = [dataset, fields](int number, const Box& box) {
    std::vector<double> values = read_values(*dataset->GetRasterBand(number), box);
    for (double& value : values) {
      value = std::isnan(value) ? value : fields[number - 1].constant_value.value_or(value);
    }
    return values;
  };
  RainfallBands file{read_geometry(*dataset), read_band};
  select_bands(*dataset, fields, variable, file);
  check_member_times(file.members);
  return file;
}

}  // namespace flood
