#include "tool/raster_unit.h"

#include <absl/strings/ascii.h>

#include <filesystem>
#include <set>
#include <sstream>

#include "tool/binary_file.h"
#include "tool/error.h"
#include "tool/gdal_support.h"
#include "tool/projection_file.h"
#include "tool/saga_grid.h"
#include "tool/terrain_units.h"

namespace flood {
namespace {

[[noreturn]] void reject_depth_values() {
  throw_error(
      "the values are declared as depths, which increase downwards; convert them to elevations, as with gdal_calc.py");
}

/// The two kinds of foot differ by 2 mm at 1,000 m.
bool is_same_unit(const std::string& first, const std::string& second) {
  const std::optional<Unit> first_unit = parse_unit(first);
  const std::optional<Unit> second_unit = parse_unit(second);
  return first_unit && second_unit ? (first_unit == Unit::kMetre) == (second_unit == Unit::kMetre) : first == second;
}

std::string combine_units(const std::string& first, const std::string& second) {
  return first.empty() ? second : second.empty() || is_same_unit(first, second) ? first : first + " or " + second;
}

/// GDAL ignores the entry Zunits of an ArcInfo projection file.
std::string read_arcinfo_unit(GDALDataset& dataset) {
  CPLStringList paths(dataset.GetFileList());
  if (const auto path = find_unread_projection_file(dataset)) {
    paths.AddString(path->c_str());
  }
  for (int index = 0; index < paths.size(); ++index) {
    if (const std::string name = absl::AsciiStrToLower(paths[index]);
        name.ends_with(".prj") || name.ends_with("prj.adf")) {
      const BinaryFile file(paths[index]);
      std::istringstream words(absl::AsciiStrToLower(file.read_bytes(0, file.get_size())));
      for (std::string word; words >> word;) {
        if (word == "zunits" && words >> word && word != "no") {
          return word;
        }
      }
    }
  }
  return "";
}

/// Such a mosaic may have converted the unit of its tiles.
bool rescales_sources(GDALDataset& mosaic) {
  const std::string_view xml = CSLGetField(mosaic.GetMetadata("xml:VRT"), 0);
  return std::ranges::any_of(std::array{"<Scale", "<Exponent>", "<LUT>", "<PixelFunctionType>", "VERTICAL_SHIFT"},
                             [&](const char* tag) { return xml.find(tag) != std::string_view::npos; });
}

std::string read_unit_recursively(GDALDataset& dataset, std::set<std::filesystem::path>& visited_paths);

std::string read_source_unit(GDALDataset& mosaic, std::set<std::filesystem::path>& visited_paths) {
  std::string unit;
  bool has_source_without_unit = false;
  visit_vrt_sources(mosaic, visited_paths, [&](GDALDataset& source) {
    const std::string source_unit = read_unit_recursively(source, visited_paths);
    if (!unit.empty() && combine_units(unit, source_unit) != unit) {
      throw_error("the unit is {}, but that of another source is {}; convert the values with gdal_calc.py", source_unit,
                  unit);
    }
    has_source_without_unit = has_source_without_unit || source_unit.empty();
    unit = combine_units(unit, source_unit);
  });
  return !unit.empty() && (has_source_without_unit || rescales_sources(mosaic)) ? combine_units(unit, "metre") : unit;
}

std::string read_unit_recursively(GDALDataset& dataset, std::set<std::filesystem::path>& visited_paths) {
  std::string unit;
  if (dataset.GetRasterCount() > 0) {
    GDALRasterBand& band = *dataset.GetRasterBand(1);
    unit = band.GetUnitType();
    // A copy in another format has these attributes too, and keeps them if its values are negated.
    if (std::string_view(dataset.GetDriverName()) == "netCDF") {
      check_vertical_direction(CSLFetchNameValueDef(band.GetMetadata(), "positive", ""),
                               CSLFetchNameValueDef(band.GetMetadata(), "standard_name", ""));
    }
  }
  // Idrisi's word for no unit.
  unit = absl::AsciiStrToLower(unit) == "unspecified" ? "" : unit;
  if (std::string_view(dataset.GetDriverName()) != "VRT") {
    unit = combine_units(combine_units(unit, read_arcinfo_unit(dataset)), read_saga_unit(dataset));
  } else if (unit.empty() || !rescales_sources(dataset)) {
    unit = combine_units(unit, read_source_unit(dataset, visited_paths));
  }
  const std::optional<OGRSpatialReference> system = read_reference_system(dataset);
  return combine_with_vertical_unit(unit, system ? &*system : nullptr);
}

}  // namespace

std::string read_raster_unit(GDALDataset& dataset) {
  std::set<std::filesystem::path> visited_paths;
  return read_unit_recursively(dataset, visited_paths);
}

std::string combine_with_vertical_unit(const std::string& unit, const OGRSpatialReference* system) {
  if (system == nullptr || system->IsVertical() == 0) {
    return unit;
  }
  OGRAxisOrientation orientation = OAO_Up;
  system->GetAxis(nullptr, system->GetAxesCount() - 1, &orientation);
  if (orientation == OAO_Down) {
    reject_depth_values();
  }
  const char* name = nullptr;
  system->GetTargetLinearUnits("VERT_CS", &name);
  return combine_units(unit, name == nullptr ? "" : name);
}

void check_vertical_direction(std::string_view positive, std::string_view standard_name) {
  if (absl::AsciiStrToLower(std::string(positive)) == "down" || standard_name.find("depth") != std::string_view::npos) {
    reject_depth_values();
  }
}

}  // namespace flood
