// Reduced images of a forecast's layers over shaded terrain, for the report.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "tool/result_raster.h"
#include "tool/terrain.h"

namespace flood {

inline constexpr size_t kMapClassCount = 5;

struct MapStyle {
  /// A value has the last class whose bound it exceeds. Values up to the first bound show the terrain.
  std::array<double, kMapClassCount> lower_bounds{};
  std::array<uint32_t, kMapClassCount> colors{};  ///< 0xRRGGBB.
  /// A pixel shows the largest value of its cells, so that narrow channels stay visible, or else the smallest positive
  /// one.
  bool shows_minimum = false;
};

/// Returns the background of a map, with a palette index for each pixel.
std::vector<uint8_t> shade_terrain(const Terrain& terrain);

/// Returns a PNG file, with rows and columns in the raster's order.
std::string render_map(const Grid& grid, std::span<const uint8_t> shading, const ResultRaster& layer,
                       const MapStyle& style);

}  // namespace flood
