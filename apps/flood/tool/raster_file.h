// Raster input through GDAL. Failures throw std::runtime_error with the file and the cause.
#pragma once

#include <filesystem>
#include <optional>

#include "model/units.h"
#include "tool/terrain.h"
#include "tool/terrain_units.h"

namespace flood {

/// Reads band 1 as elevations. `units` override what the file declares. `nodata_values` are NODATA besides the file's
/// own; if they are absent, a fill value that the file does not declare is an error.
Terrain read_terrain(const std::filesystem::path& path, const TerrainUnits& units,
                     const std::optional<std::vector<double>>& nodata_values, std::vector<std::string>& warnings);

size_t count_raster_cells(const std::filesystem::path& path);

enum class RasterQuantity : uint8_t { kElevationM, kRateMmPerH };

/// Reads band 1, which must have the grid of `terrain`, with NaN for NODATA. `description` starts each message.
std::vector<double> read_raster_on_terrain(const std::string& description, const std::filesystem::path& path,
                                           RasterQuantity quantity, const Terrain& terrain,
                                           std::vector<std::string>& warnings);

inline constexpr double kMinManningN = 0.01;
inline constexpr double kMaxManningN = 1;

/// Reads band 1, on the grid of `terrain`, as Manning's n. The result is 0 outside the domain.
std::vector<float> read_roughness(const std::filesystem::path& path, const Terrain& terrain,
                                  std::vector<std::string>& warnings);

}  // namespace flood
