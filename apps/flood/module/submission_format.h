// The inputs and outputs of the flood module, which the tool shares.
#pragma once

#include <string>
#include <string_view>

#include "model/cost_profile.h"
#include "model/member_progress.h"
#include "model/packed_flow.h"
#include "model/packed_raster.h"
#include "model/results.h"
#include "model/tiling.h"

namespace flood {

struct ForecastInput {
  Forecast forecast;
  Tiling tiling;
  CostProfile cost_profile;
};

/// Holds an encoded ForecastInput.
inline constexpr std::string_view kForecastInputKey = "forecast";
/// Holds a vector of StepHistory. Member i starts with element i modulo its size.
inline constexpr std::string_view kHistoryInputKey = "history";
/// Returns the key of a RainSeries.
inline std::string get_rain_input_key(int rain_index) { return "rain/" + std::to_string(rain_index); }
/// Returns the key of an encoded PatchInput.
inline std::string get_tile_input_key(TileIndex tile) { return "tile/" + std::to_string(tile); }
/// Returns the key of a PackedFlow that covers a tile and its halo.
inline std::string get_initial_flow_input_key(size_t flow_index, TileIndex tile) {
  return "flow/" + std::to_string(flow_index) + "/" + std::to_string(tile);
}
/// The same for SavedFlow::bank_factors. It exists only if the flow is within a round.
inline std::string get_bank_factor_input_key(size_t flow_index, TileIndex tile) {
  return "bank factors/" + std::to_string(flow_index) + "/" + std::to_string(tile);
}
/// What the tool needs to write the result files without the scenario. The module copies this input to the output of
/// the same key, which sorts first.
inline constexpr std::string_view kDescriptionKey = "description";

/// Starts the key of each member's Measurement. The keys sort between the description and the members' totals.
inline constexpr std::string_view kMeasurementOutputPrefix = "measurement";
/// Starts the key of each member's MemberTotals. The keys sort by member.
inline constexpr std::string_view kMemberOutputPrefix = "member";
/// Holds the number of PartOutput values, as a uint64_t. It sorts just before them.
inline constexpr std::string_view kPartCountKey = "number of parts";
/// Starts the key of a PartOutput. The keys sort after those of the members, and by band. Tiles that were never active
/// have no output.
inline constexpr std::string_view kPartOutputPrefix = "part";

/// Starts the key of a StateOutput with SavedFlow::bank_factors. The keys sort after those of the parts.
inline constexpr std::string_view kBankFactorOutputPrefix = "saved bank factors";
/// Starts the key of a StateOutput. The keys sort after those of the parts.
inline constexpr std::string_view kStateOutputPrefix = "state";
/// Starts the key of each member's saved StepHistory. The keys sort last, and by member.
inline constexpr std::string_view kHistoryOutputPrefix = "steps";

/// A tile's saved flow. Those of an attempt that became unstable later are void.
struct StateOutput {
  int member_index = 0;
  uint64_t restart_count = 0;
  PackedFlow flow;
};

/// A tile's rows are output in *bands* of up to this many, so that their statistics are computed in the cache.
inline constexpr int kMaxBandHeight = 64;

/// The layers of one tile in one band.
struct PartOutput {
  Box cells;
  std::vector<std::vector<std::byte>> packed_layers;  ///< From pack_raster, or kRepeatedLayer.
};

/// Stands for a layer that equals the one before it, as the percentiles of one member do. No packed raster is so short.
inline constexpr std::array<std::byte, 1> kRepeatedLayer = {};

/// Returns the bands of the tiles that have `rows`.
inline std::vector<Interval> list_bands(Interval rows) {
  std::vector<Interval> bands;
  for (int row = rows.begin; row < rows.end; row += kMaxBandHeight) {
    bands.push_back(intersect(rows, {row, row + kMaxBandHeight}));
  }
  return bands;
}

}  // namespace flood
