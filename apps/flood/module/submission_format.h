// The inputs and outputs of the flood module, which the tool shares.
#pragma once

#include <string>
#include <string_view>

#include "model/packing.h"
#include "model/results.h"
#include "model/tiling.h"

namespace flood {

struct ForecastInput {
  Forecast forecast;
  Tiling tiling;
};

/// Holds an encoded ForecastInput.
inline constexpr std::string_view kForecastInputKey = "forecast";
/// Holds an array of RainSample.
inline constexpr std::string_view kRainInputKey = "rain";
/// Returns the key of pack_raster of the bed levels of get_bed_box(cells of `tile`, halo width).
inline std::string get_bed_input_key(TileIndex tile) { return "bed/" + std::to_string(tile); }

/// Starts the key of each member's MemberTotals. The keys sort by member.
inline constexpr std::string_view kMemberOutputPrefix = "member";
/// Starts the key of a LayerOutput. A tile's layer that is all 0 has no output.
inline constexpr std::string_view kLayerOutputPrefix = "layer";

struct LayerOutput {
  uint32_t layer_index = 0;
  TileIndex tile = 0;
  std::vector<std::byte> packed_values;  ///< From pack_raster.
};

}  // namespace flood
