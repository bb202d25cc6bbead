#include <algorithm>
#include <map>
#include <regex>
#include <set>

#include "tool/error.h"
#include "tool/gdal_support.h"
#include "tool/grib_grid.h"
#include "tool/grib_packing.h"
#include "tool/grib_product.h"
#include "tool/rainfall_bands.h"

namespace flood {
namespace {

std::string get_metadata(GDALRasterBand& band, const char* key) {
  return CSLFetchNameValueDef(band.GetMetadata(), key, "");
}

std::string read_variable_name(GDALRasterBand& band, const GribField& field) {
  std::string name = get_metadata(band, "GRIB_ELEMENT");
  if (field.is_grib1) {
    return name;
  }
  // In these product templates, GDAL appends the interval's length to some names, as in APCP03.
  if (std::set<int64_t>{8, 11, 12}.contains(field.product.read_unsigned(8, 2))) {
    static const std::regex kLengthSuffix(R"(\d\d+$)");
    name = std::regex_replace(name, kLengthSuffix, "");
  }
  return name != "unknown" ? name
                           : fmt::format("{}.{}.{}", CPLAtof(get_metadata(band, "GRIB_DISCIPLINE").c_str()),
                                         field.product.read_unsigned(10), field.product.read_unsigned(11));
}

/// Adds the band's number to the errors of `read_band`.
auto read_in_band(int band_number, const auto& read_band) try {
  return read_band();
} catch (const std::runtime_error& error) {
  throw_error("band {}: {}", band_number, error.what());
}

std::vector<int> list_variable_bands(GDALDataset& dataset, const std::vector<GribField>& fields,
                                     const std::string& variable) {
  std::set<std::string> names;
  std::vector<int> band_numbers;
  for (GDALRasterBand* band : dataset.GetBands()) {
    if (*names.insert(read_variable_name(*band, fields[band->GetBand() - 1])).first == variable || variable.empty()) {
      band_numbers.push_back(band->GetBand());
    }
  }
  check_variable(names, variable);
  return band_numbers;
}

void select_bands(GDALDataset& dataset, const std::vector<GribField>& fields, const std::string& variable,
                  RainfallBands& file) {
  using enum GribStatistic;
  std::set<GribStatistic> statistics;
  std::map<int, MemberBands> members;
  for (const int number : list_variable_bands(dataset, fields, variable)) {
    const GribProduct product = read_in_band(number, [&] { return read_grib_product(fields[number - 1]); });
    if (product.statistic != kInstantaneous && product.start_time == product.end_time) {
      continue;
    }
    // GDAL gives every band the size and projection of the first.
    if (!has_same_grid(fields[number - 1], fields[0])) {
      throw_error("the grid of band {} differs from that of band 1; extract the rainfall on one grid with grib_copy",
                  number);
    }
    MemberBands& member = members[product.member.number];
    member.label = product.member;
    member.bands.push_back({number, product.end_time, product.start_time, product.reference_time});
    file.declared_member_count = std::max(file.declared_member_count, product.member_count);
    statistics.insert(product.statistic);
    file.unit = get_metadata(*dataset.GetRasterBand(number), "GRIB_UNIT");
  }
  file.is_accumulated = statistics.contains(kTotal);
  file.has_intervals = file.is_accumulated || statistics.contains(kMean);
  statistics.erase(kInstantaneous);
  if (members.empty() || statistics.size() != (file.has_intervals ? 1 : 0)) {
    throw_error(
        "the variable must be instantaneous, or have either means or totals over intervals; select them with "
        "grib_copy");
  }
  for (auto& [number, member] : members) {
    // GFS has instantaneous and mean rates under one name. Only the means give the right volume.
    std::erase_if(member.bands,
                  [&](const RainfallBand& band) { return file.has_intervals && band.start_time == band.time; });
    file.members.push_back(std::move(member));
  }
}

/// A file that is truncated between two messages is valid GRIB, but its members differ in their times.
void check_member_times(const std::vector<MemberBands>& members) {
  std::map<absl::Time, std::set<size_t>> members_by_time;
  for (size_t index = 0; index < members.size(); ++index) {
    for (const RainfallBand& band : members[index].bands) {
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
      "GDAL cannot decode this GRIB file; convert CCSDS or another packing with `grib_set -r -s "
      "packingType=grid_simple`");
}

}  // namespace

RainfallBands list_grib_bands(const std::filesystem::path& path, const std::string& variable) {
  if (identify_format(path) != "GRIB") {
    throw_error("the format is {}, but must be NetCDF or GRIB, whose bands have times",
                open_raster(path)->GetDriverName());
  }
  const auto source = std::make_shared<BinaryFile>(path);
  const GribLayout layout = scan_grib_messages(*source);
  const std::vector<GribField>& fields = layout.fields;
  check_grib_grid(fields[0]);
  const std::shared_ptr<GDALDataset> dataset = open_grib(path, layout.end_offset);
  if (dataset->GetRasterCount() != std::ssize(fields)) {
    throw_error(
        "the file has {} fields, but GDAL decodes {}; it is damaged, or the rainfall must be extracted with grib_copy",
        fields.size(), dataset->GetRasterCount());
  }
  const auto read_band = [source, dataset, fields](int number, const Box& box) {
    return read_in_band(number,
                        [&] { return read_grib_values(fields[number - 1], *dataset->GetRasterBand(number), box); });
  };
  RainfallBands file{read_grib_geometry(fields[0], *dataset), read_band};
  select_bands(*dataset, fields, variable, file);
  check_member_times(file.members);
  return file;
}

}  // namespace flood
