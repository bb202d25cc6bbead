// The positions of the cells of a GRIB field. GDAL supplies the projection, but misplaces several kinds of grid.
#pragma once

#include "tool/grib_layout.h"
#include "tool/grid_geometry.h"

class GDALDataset;

namespace flood {

bool has_same_grid(const GribField& first, const GribField& second);

/// Throws if the grid's type or scanning mode is not a supported one.
void check_grib_grid(const GribField& field);

/// `field` is the first of `dataset`. Throws if the grid's parameters contradict each other.
GridGeometry read_grib_geometry(const GribField& field, GDALDataset& dataset);

}  // namespace flood
