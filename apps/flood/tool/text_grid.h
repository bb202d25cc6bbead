// Rasters in text formats. GDAL reads any text in them as 0, and ignores surplus values.
#pragma once

#include <vector>

class GDALDataset;

namespace flood {

/// Is true for the Esri and GRASS formats.
bool is_ascii_grid(GDALDataset& dataset);

/// Returns the row-major values, with NaN for NODATA. Throws with the line and the cause. `allows_text_nodata` accepts
/// a declared NODATA value that is not a number, such as NA.
std::vector<double> read_ascii_grid(GDALDataset& dataset, bool allows_text_nodata = true);

/// Throws if a field of an XYZ file below its header is not a number.
void check_xyz_grid(GDALDataset& dataset);

}  // namespace flood
