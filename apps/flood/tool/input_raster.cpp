#include "tool/input_raster.h"

#include <cfloat>
#include <cmath>

#include "tool/error.h"
#include "tool/file_integrity.h"
#include "tool/gdal_support.h"
#include "tool/netcdf_grid.h"
#include "tool/projection_file.h"
#include "tool/raster_unit.h"
#include "tool/saga_grid.h"
#include "tool/text_grid.h"

namespace flood {
namespace {

double get_even_cell_width(const GridAxis& axis, char axis_name) {
  const double width = get_extent(axis).get_width() / static_cast<double>(axis.size());
  for (size_t index = 0; index < axis.size(); ++index) {
    const double expected = axis[0].lower + static_cast<double>(index) * width;
    // The coordinates may have been rounded to float32.
    if (std::abs(axis[index].lower - expected) > 0.05 * width + FLT_EPSILON * std::abs(expected)) {
      throw_error("the {} coordinates are unevenly spaced; resample the raster, as with `cdo remapbil`", axis_name);
    }
  }
  return width;
}

InputRaster open_netcdf_raster(const std::filesystem::path& path) {
  const std::vector<NetcdfVariable> variables = list_netcdf_variables(path);
  if (variables.size() != 1) {
    throw_error("the file has {} gridded variables; extract one with `ncks -v VARIABLE`", variables.size());
  }
  const NetcdfGrid grid(variables[0]);
  if (grid.get_field_count() != 1) {
    throw_error("the variable {} has {} grids, but must have one; select it with `ncks -d DIMENSION,INDEX`",
                variables[0].get_name(), grid.get_field_count());
  }
  check_vertical_direction(variables[0].get_text("positive"), variables[0].get_text("standard_name"));
  const auto& [columns, rows, system, is_in_metres] = grid.get_geometry();
  InputRaster raster{static_cast<int>(columns.size()), static_cast<int>(rows.size())};
  raster.georeference = {
      {columns[0].lower, get_even_cell_width(columns, 'x'), 0, -rows[0].lower, 0, -get_even_cell_width(rows, 'y')},
      format_wkt(system)};
  if (const std::vector<double> values = variables[0].list_missing_values(); !values.empty()) {
    raster.georeference.nodata_value = values[0];
  }
  if (!system.IsEmpty()) {
    raster.reference_system = system;
  } else if (const double unit_m = grid.get_axis_unit_m(); unit_m < 1) {
    // A raster in feet keeps its coordinates.
    OGRSpatialReference& local_system = raster.reference_system.emplace();
    local_system.SetLocalCS("unknown");
    local_system.SetLinearUnits("foot", unit_m);
    std::ranges::for_each(raster.georeference.transform, [unit_m](double& term) { term /= unit_m; });
  }
  raster.unit = combine_with_vertical_unit(variables[0].get_text("units"), &system);
  raster.read_values = [grid, box = Box{{0, raster.column_count}, {0, raster.row_count}}] {
    return grid.read_field(0, box);
  };
  return raster;
}

}  // namespace

InputRaster open_input_raster(const std::filesystem::path& path) {
  if (is_netcdf_file(path)) {
    return open_netcdf_raster(path);
  }
  const std::shared_ptr<GDALDataset> dataset = open_raster(path);
  GDALRasterBand& band = get_first_band(*dataset);
  InputRaster raster{band.GetXSize(), band.GetYSize(), {get_transform(*dataset), dataset->GetProjectionRef()}};
  int has_nodata = 0;
  if (const double nodata = band.GetNoDataValue(&has_nodata); has_nodata != 0) {
    raster.georeference.nodata_value = nodata;
  }
  raster.unit = read_raster_unit(*dataset);
  raster.reference_system = read_reference_system(*dataset);
  if (raster.reference_system && dataset->GetSpatialRef() == nullptr) {
    raster.georeference.projection_wkt = format_wkt(*raster.reference_system);
  }
  raster.read_values = [dataset, &band] {
    check_raster_files(*dataset);
    std::vector<double> values = is_ascii_grid(*dataset)
                                     ? read_ascii_grid(*dataset)
                                     : read_values(band, {{0, band.GetXSize()}, {0, band.GetYSize()}});
    convert_saga_values(*dataset, values);
    return values;
  };
  return raster;
}

}  // namespace flood
