// The unit of a raster's values, which its band, its vertical system, a .prj file or the tiles of a mosaic may declare.
#pragma once

#include <string>

class GDALDataset;
class OGRSpatialReference;

namespace flood {

/// Returns an empty string if there is no unit. Declarations that differ are joined with "or", which is no valid unit.
/// Throws if the values are depths, or if the tiles of a mosaic have different units.
std::string read_raster_unit(GDALDataset& dataset);

/// Likewise, for values that declare `unit`, in `system`, which may be null.
std::string combine_with_vertical_unit(const std::string& unit, const OGRSpatialReference* system);

/// Throws if these attributes of a NetCDF variable declare depths.
void check_vertical_direction(std::string_view positive, std::string_view standard_name);

}  // namespace flood
