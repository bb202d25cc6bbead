#include "tool/input_raster.h"

#include <cfloat>
#include <cmath>

#include "tool/error.h"
#include "tool/file_integrity.h"
#include "tool/gdal_support.h"
#include "tool/netcdf_grid.h"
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
  if (grid.get_field_count() == 0) {
    throw_error("the variable {} has no values", variables[0].get_name());
  }
  const auto& [columns, rows, system, is_in_metres] = grid.get_geometry();
  InputRaster raster{static_cast<int>(columns.size()), static_cast<int>(rows.size())};
  raster.georeference = {
      {columns[0].lower, get_even_cell_width(columns, 'x'), 0, -rows[0].lower, 0, -get_even_cell_width(rows, 'y')},
      format_wkt(system)};
  if (const GDALMDArray& array = variables[0].get_array(); array.GetRawNoDataValue() != nullptr) {
    raster.georeference.nodata_value = array.GetNoDataValueAsDouble();
  }
  if (!system.IsEmpty()) {
    raster.reference_system = system;
  }
  raster.unit = variables[0].get_text("units");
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
  if (const OGRSpatialReference* system = dataset->GetSpatialRef()) {
    raster.reference_system = *system;
  }
  raster.unit = band.GetUnitType();
  raster.read_values = [dataset, &band] {
    check_raster_files(*dataset);
    return is_ascii_grid(*dataset) ? read_ascii_grid(*dataset)
                                   : read_values(band, {{0, band.GetXSize()}, {0, band.GetYSize()}});
  };
  return raster;
}

}  // namespace flood
