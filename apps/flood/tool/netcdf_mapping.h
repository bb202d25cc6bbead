// The reference system of a CF grid mapping variable. GDAL substitutes 0 for a parameter that it does not find.
#pragma once

#include <ogr_spatialref.h>

#include "tool/netcdf_variable.h"

namespace flood {

/// `axis_unit_m` is the unit of the x axis, if that is a length. Returns an empty system if `mapping` defines none.
/// Throws if its projection is not a supported one, or lacks a parameter.
OGRSpatialReference read_grid_mapping(const NetcdfVariable& mapping, std::optional<double> axis_unit_m);

}  // namespace flood
