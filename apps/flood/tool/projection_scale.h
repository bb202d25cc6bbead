// The scale error of a map projection. For example, a metre of Web Mercator is 0.64 m on the ground at latitude 50.
#pragma once

#include <array>

#include "model/forecast.h"

class OGRSpatialReference;

namespace flood {

/// The model has one cell size, from which that of any cell may differ by at most this fraction.
inline constexpr double kMaxCellSizeVariation = 0.01;

/// `grid` has the nominal cell size in metres of a raster with GDAL's geotransform `transform`. Returns it unchanged if
/// that is within 0.5% of the size on the ground everywhere, and otherwise with the size at its centre. Throws if no
/// single rectangle fits all cells.
Grid correct_projection_scale(Grid grid, const std::array<double, 6>& transform, const OGRSpatialReference& projection);

}  // namespace flood
