// Fill values that a terrain file does not declare as NODATA, such as the zeros that gdalwarp writes outside a cutline.
#pragma once

#include <span>

#include "model/forecast.h"

namespace flood {

/// Throws if a common fill value is separated from the other elevations by a vertical step along much of its border.
/// `values` is row-major, in the file's unit, with NaN for NODATA.
void check_undeclared_fill(const Grid& grid, std::span<const double> values, double metres_per_unit);

}  // namespace flood
