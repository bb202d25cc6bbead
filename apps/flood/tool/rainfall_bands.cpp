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

BandsByMember list_grib_bands(RainfallBands& file, const std::string& variable) {
  // GRIB2 product templates 1 and 11 describe a member, and 8 and 11 a statistic over an interval.
  constexpr size_t kPerturbationNumberIndex = 16;
  std::set<std::string> names;
  BandsByMember members;
  for (GDALRasterBand* band : file.dataset->GetBands()) {
    if (*names.insert(get_metadata(*band, "GRIB_ELEMENT")).first != variable && !variable.empty()) {
      continue;
    }
    const std::string product = get_metadata(*band, "GRIB_PDS_PDTN");
    const std::vector<std::string> fields =
        absl::StrSplit(get_metadata(*band, "GRIB_PDS_TEMPLATE_ASSEMBLED_VALUES"), ' ');
    const bool is_member = (product == "1" || product == "11") && fields.size() > kPerturbationNumberIndex;
    members[{is_member ? CPLAtof(fields[kPerturbationNumberIndex].c_str()) : 0}].push_back(
        {band, absl::FromUnixSeconds(CPLAtoGIntBig(get_metadata(*band, "GRIB_VALID_TIME").c_str()))});
    file.unit = get_metadata(*band, "GRIB_UNIT");
    file.is_time_at_interval_end = product == "8" || product == "11";
  }
  check_variable(names, variable);
  return members;
}

}  // namespace

RainfallBands list_rainfall_bands(const std::filesystem::path& path, const std::string& variable) {
  RainfallBands file{open_raster(path)};
  const std::string format = file.dataset->GetDriverName();
  if (format == "netCDF") {
    select_netcdf_variable(file.dataset, variable);
  } else if (format != "GRIB") {
    throw_error("the format is {}, but must be NetCDF or GRIB, whose bands have times", format);
  }
  for (auto& [coordinates, bands] : format == "GRIB" ? list_grib_bands(file, variable) : list_netcdf_bands(file)) {
    std::ranges::stable_sort(bands, {}, &RainfallBand::time);
    file.members.push_back(std::move(bands));
  }
  return file;
}

}  // namespace flood
