#include "tool/rainfall_bands.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <optional>
#include <regex>
#include <set>

#include "tool/error.h"

namespace flood {
namespace {

/// The key has a member's coordinates in the dimensions other than time.
using BandsByMember = std::map<std::vector<double>, std::vector<RainfallBand>>;

std::string get_metadata(GDALMajorObject& object, const std::string& key, const char* domain = "") {
  // GetMetadataItem does not find a NetCDF file's subdatasets.
  return CSLFetchNameValueDef(object.GetMetadata(domain), key.c_str(), "");
}

void check_variable(const std::set<std::string>& names, const std::string& variable) {
  if (variable.empty() ? names.size() != 1 : !names.contains(variable)) {
    throw_error("set variable to one of the file's variables: {}", fmt::join(names, ", "));
  }
}

struct TimeUnit {
  absl::Time epoch;
  double length_s = 0;
};

/// Parses a unit of the CF conventions, such as "hours since 1900-1-1 00:00:0.0 +1:00".
std::optional<TimeUnit> parse_time_unit(const std::string& text) {
  static const std::regex kPattern(
      R"((second|minute|hour|day)s? since (\d{4})-(\d\d?)-(\d\d?))"
      R"((?:[ t](\d\d?):(\d\d?)(?::(\d\d?)(?:\.0{0,9})?)?)? ?(?:z|utc|([-+]?)(\d\d?)(?::?(\d\d))?)?)");
  static const std::map<std::string, double> kLengthsS = {
      {"second", 1}, {"minute", 60}, {"hour", 3600}, {"day", 86400}};
  const std::string lowercase = absl::AsciiStrToLower(text);
  std::smatch match;
  const auto get_field = [&](int index) { return match[index].matched ? std::stoi(match[index]) : 0; };
  // The standard calendar is Julian before this year.
  constexpr int kMinYear = 1583;
  if (!std::regex_match(lowercase, match, kPattern) || get_field(2) < kMinYear) {
    return std::nullopt;
  }
  const absl::CivilSecond epoch(get_field(2), get_field(3), get_field(4), get_field(5), get_field(6), get_field(7));
  const int offset_minutes = (match[8] == "-" ? -1 : 1) * (60 * get_field(9) + get_field(10));
  return TimeUnit{absl::FromCivil(epoch, absl::UTCTimeZone()) - absl::Minutes(offset_minutes), kLengthsS.at(match[1])};
}

/// Replaces a file of several variables with the one that is selected.
void select_netcdf_variable(GDALDatasetUniquePtr& dataset, const std::string& variable) {
  std::set<std::string> names;
  std::string selected_name;
  for (int index = 1;; ++index) {
    const std::string name = get_metadata(*dataset, fmt::format("SUBDATASET_{}_NAME", index), "SUBDATASETS");
    if (name.empty()) {
      break;
    }
    if (*names.insert(name.substr(name.rfind(':') + 1)).first == variable || variable.empty()) {
      selected_name = name;
    }
  }
  if (dataset->GetRasterCount() > 0) {
    return check_variable({get_metadata(get_first_band(*dataset), "NETCDF_VARNAME")}, variable);
  }
  check_variable(names, variable);
  dataset = open_raster(selected_name);
}

BandsByMember list_netcdf_bands(RainfallBands& file) {
  GDALDataset& dataset = *file.dataset;
  file.unit = get_first_band(dataset).GetUnitType();
  std::vector<std::string> dimensions =
      absl::StrSplit(get_metadata(dataset, "NETCDF_DIM_EXTRA"), absl::ByAnyChar("{,}"), absl::SkipEmpty());
  const auto get_time_unit = [&](const std::string& name) {
    return parse_time_unit(get_metadata(dataset, name + "#units"));
  };
  const auto dimension =
      std::ranges::find_if(dimensions, [&](const std::string& name) { return get_time_unit(name).has_value(); });
  if (dimension == dimensions.end()) {
    throw_error("the variable has no time dimension with units such as \"hours since 2024-05-31 18:00:00\"");
  }
  const std::string time_name = *dimension;
  dimensions.erase(dimension);
  const std::string calendar = absl::AsciiStrToLower(get_metadata(dataset, time_name + "#calendar"));
  if (!calendar.empty() && calendar != "standard" && !calendar.ends_with("gregorian")) {
    throw_error("the calendar of the dimension {} is \"{}\", but must be Gregorian", time_name, calendar);
  }
  const TimeUnit unit = *get_time_unit(time_name);
  BandsByMember members;
  for (GDALRasterBand* band : dataset.GetBands()) {
    const auto get_coordinate = [&](const std::string& name) {
      return CPLAtof(get_metadata(*band, "NETCDF_DIM_" + name).c_str());
    };
    std::vector<double> coordinates(dimensions.size());
    std::ranges::transform(dimensions, coordinates.begin(), get_coordinate);
    members[coordinates].push_back(
        {band, unit.epoch + absl::Seconds(std::round(get_coordinate(time_name) * unit.length_s))});
  }
  return members;
}

/// The fields of a GRIB2 product definition template. A GRIB1 band has the defaults.
struct GribProduct {
  std::string name;
  double member = 0;
  std::optional<int> statistic;  ///< GRIB2 code table 4.10, if the value is for an interval.
};

GribProduct read_grib_product(GDALRasterBand& band) {
  // Templates 1 and 11 describe a member, and 8 and 11 a statistic over an interval.
  const std::string number = get_metadata(band, "GRIB_PDS_PDTN");
  const std::vector<std::string> fields = absl::StrSplit(get_metadata(band, "GRIB_PDS_TEMPLATE_ASSEMBLED_VALUES"), ' ');
  const auto get_field = [&](size_t index) { return index < fields.size() ? CPLAtof(fields[index].c_str()) : 0; };
  GribProduct product{get_metadata(band, "GRIB_ELEMENT")};
  if (number == "1" || number == "11") {
    product.member = get_field(16);
  }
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

BandsByMember list_grib_bands(RainfallBands& file, const std::string& variable) {
  constexpr int kMean = 0;
  constexpr int kAccumulation = 1;
  std::set<std::string> names;
  std::set<std::optional<int>> statistics;
  BandsByMember members;
  for (GDALRasterBand* band : file.dataset->GetBands()) {
    const GribProduct product = read_grib_product(*band);
    if (*names.insert(product.name).first != variable && !variable.empty()) {
      continue;
    }
    const auto get_seconds = [band](const char* key) { return CPLAtoGIntBig(get_metadata(*band, key).c_str()); };
    RainfallBand entry{band, absl::FromUnixSeconds(get_seconds("GRIB_VALID_TIME"))};
    if (product.statistic) {
      entry.start_time = absl::FromUnixSeconds(get_seconds("GRIB_REF_TIME") + get_seconds("GRIB_FORECAST_SECONDS"));
      if (entry.start_time >= entry.time) {
        continue;
      }
    }
    members[{product.member}].push_back(entry);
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
  if (file.has_intervals) {
    // GFS has instantaneous and mean rates under one name. Only the means give the right volume.
    for (auto& [coordinates, bands] : members) {
      std::erase_if(bands, [](const RainfallBand& band) { return band.start_time == band.time; });
    }
  }
  return members;
}

GDALDatasetUniquePtr open_rainfall_raster(const std::filesystem::path& path) try {
  return open_raster(path);
} catch (const std::runtime_error&) {
  if (GDALIdentifyDriver(path.c_str(), nullptr) != GDALGetDriverByName("GRIB")) {
    throw;
  }
  throw_error(
      "GDAL cannot decode this GRIB file; convert CCSDS packing with `grib_set -r -s packingType=grid_simple`, "
      "or an unstructured or reduced grid with `cdo remapnn`");
}

}  // namespace

RainfallBands list_rainfall_bands(const std::filesystem::path& path, const std::string& variable) {
  RainfallBands file{open_rainfall_raster(path)};
  const std::string format = file.dataset->GetDriverName();
  if (format == "netCDF") {
    select_netcdf_variable(file.dataset, variable);
  } else if (format != "GRIB") {
    throw_error("the format is {}, but must be NetCDF or GRIB, whose bands have times", format);
  }
  if (std::array<double, 6> transform{}; file.dataset->GetGeoTransform(transform.data()) != CE_None) {
    throw_error("the variable has no regular x and y coordinates; convert it to a regular grid with `cdo remapnn`");
  }
  for (auto& [coordinates, bands] : format == "GRIB" ? list_grib_bands(file, variable) : list_netcdf_bands(file)) {
    std::ranges::stable_sort(
        bands, {}, [](const RainfallBand& band) { return std::pair(band.time, band.time - band.start_time); });
    file.members.push_back(std::move(bands));
  }
  return file;
}

}  // namespace flood
