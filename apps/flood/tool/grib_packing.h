// The values of a GRIB field. For a packing that it cannot decode, GDAL may return zeros or uninitialized memory
// without an error, so only the packings that the tests compare with ecCodes are accepted.
#pragma once

#include <vector>

#include "model/geometry.h"
#include "tool/grib_layout.h"

class GDALRasterBand;

namespace flood {

/// Returns the row-major values of `box`, with NaN for missing ones. `band` is GDAL's band of `field`. Throws if the
/// packing is not a supported one, is ambiguous, or does not match the size of the data.
std::vector<double> read_grib_values(const GribField& field, GDALRasterBand& band, const Box& box);

}  // namespace flood
