// A forecast with its inputs, and its result.
#pragma once

#include <filesystem>
#include <vector>

#include "model/forecast.h"
#include "model/results.h"
#include "model/tiling.h"
#include "tool/terrain.h"

namespace flood {

struct Scenario {
  Forecast forecast;
  Terrain terrain;
  std::vector<RainSample> rain;
  Tiling tiling;                      ///< It does not affect the result.
  std::vector<std::string> warnings;  ///< About inputs that are valid but may be unintended.
};

struct ForecastResult {
  std::vector<Layer> layers;  ///< Of the raster, row-major.
  std::vector<MemberTotals> members;

  bool operator==(const ForecastResult&) const = default;
};

/// Reads a TOML scenario (docs/flood.md) and the files that it names. Throws std::runtime_error with the file, the
/// line and the cause. `default_tile_size` is passed to make_tiling if the scenario has no `tile_size`.
Scenario load_scenario(const std::filesystem::path& path, int default_tile_size = 0);

}  // namespace flood
