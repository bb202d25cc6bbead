#include "tool/saga_grid.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <cmath>
#include <optional>

#include "tool/error.h"
#include "tool/file_integrity.h"
#include "tool/gdal_support.h"

namespace flood {
namespace {

struct Conversion {
  double factor = 1;
  double offset = 0;
  std::optional<std::pair<double, double>> nodata_range;  ///< Of the stored values.

  bool operator==(const Conversion&) const = default;
};

std::string read_entry(GDALDataset& dataset, const char* key) {
  if (std::string_view(dataset.GetDriverName()) == "SAGA") {
    // The description of a compressed grid is the archive.
    std::filesystem::path path = dataset.GetDescription();
    if (path.extension() == ".sg-grd-z") {
      const std::string directory = "/vsizip/{" + path.string() + "}/";
      const CPLStringList names(VSIReadDir(directory.c_str()));
      for (int index = 0; index < names.size(); ++index) {
        if (std::string_view(names[index]).ends_with(".sdat")) {
          path = directory + names[index];
          break;
        }
      }
    }
    return read_header_value(path.replace_extension(".sgrd"), "", key);
  }
  return "";
}

double parse_entry(const std::string& text, double default_value) {
  double value = default_value;
  if (!text.empty() && !absl::SimpleAtod(text, &value)) {
    throw_error("'{}' in the SAGA header is not a number", text);
  }
  return value;
}

Conversion read_conversion(GDALDataset& dataset) {
  Conversion conversion{parse_entry(read_entry(dataset, "Z_FACTOR"), 1),
                        parse_entry(read_entry(dataset, "Z_OFFSET"), 0)};
  const std::pair<std::string, std::string> bounds = absl::StrSplit(read_entry(dataset, "NODATA_VALUE"), ';');
  if (!bounds.second.empty() && parse_entry(bounds.first, NAN) < parse_entry(bounds.second, NAN)) {
    conversion.nodata_range = {parse_entry(bounds.first, NAN), parse_entry(bounds.second, NAN)};
  }
  return conversion;
}

}  // namespace

void check_saga_type(GDALDataset& dataset) {
  if (read_entry(dataset, "DATAFORMAT") == "byte") {
    throw_error("the SAGA type BYTE is not supported; store the grid as 2-byte integers");
  }
}

void check_saga_source(GDALDataset& source) {
  if (read_conversion(source) != Conversion()) {
    throw_error("a VRT ignores its Z_FACTOR, Z_OFFSET or range of NODATA values; export it from SAGA as a GeoTIFF");
  }
}

std::string read_saga_unit(GDALDataset& dataset) { return read_entry(dataset, "UNIT"); }

void convert_saga_values(GDALDataset& dataset, std::vector<double>& values) {
  const Conversion conversion = read_conversion(dataset);
  if (conversion == Conversion()) {
    return;
  }
  if (GDALRasterBand& band = *dataset.GetRasterBand(1); band.GetScale() != 1 || band.GetOffset() != 0) {
    throw_error(
        "both the SAGA header and the .aux.xml file convert the values; remove Scale and Offset from that file");
  }
  const auto& range = conversion.nodata_range;
  for (double& value : values) {
    const bool is_nodata = range && value >= range->first && value <= range->second;
    value = is_nodata ? NAN : value * conversion.factor + conversion.offset;
  }
}

}  // namespace flood
