// The inputs and outputs of the flood module, which the tool shares.
#pragma once

#include <string>
#include <string_view>

#include "model/packed_raster.h"
#include "model/results.h"
#include "model/tiling.h"

namespace flood {

struct ForecastInput {
  Forecast forecast;
  Tiling tiling;
};

/// Holds an encoded ForecastInput.
inline constexpr std::string_view kForecastInputKey = "forecast";
/// Returns the key of a RainSeries.
inline std::string get_rain_input_key(int rain_index) { return "rain/" + std::to_string(rain_index); }
/// Returns the key of an encoded PatchInput.
inline std::string get_tile_input_key(TileIndex tile) { return "tile/" + std::to_string(tile); }
/// What the tool needs to write the result files without the scenario. The module copies this input to the output of
/// the same key, which sorts first.
inline constexpr std::string_view kDescriptionKey = "description";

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
