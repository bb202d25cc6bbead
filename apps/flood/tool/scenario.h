// A forecast with its inputs, and its result.
#pragma once

#include <filesystem>
#include <vector>

#include "model/forecast.h"
#include "model/member_progress.h"
#include "model/packed_flow.h"
#include "model/results.h"
#include "model/tiling.h"
#include "tool/result_raster.h"
#include "tool/terrain.h"
#include "tool/time_axis.h"

namespace flood {

/// Of percentiles, or of warning depths.
inline constexpr size_t kMaxListLength = 16;

struct Gauge {
  std::string name;
  Cell cell;  ///< Where its depth is measured.
  double elevation_m = 0;
  bool has_discharge = false;
  std::vector<double> warning_depths_m;
};

/// Pairs of a name and a hash. See input_hashes.h.
using InputHashes = std::vector<std::pair<std::string, std::string>>;

struct Scenario {
  std::string name;
  Forecast forecast;
  Terrain terrain;
  std::vector<std::vector<RainSample>> rain;  ///< A RainSeries for each of `forecast.rain_member_count`.
  PatchFeatures features;                     ///< Its rasters have the terrain's size.
  bool has_roughness_raster = false;          ///< If so, `forecast.manning_n` is 1.
  std::vector<Gauge> gauges;
  std::optional<Timestamp> start_time;
  std::optional<Deadline> deadline;
  bool is_verified = false;  ///< See neap::Submission.
  bool is_verification_optional = false;
  std::vector<uint8_t> shading;       ///< From shade_terrain.
  Tiling tiling;                      ///< It does not affect the result.
  std::vector<std::string> warnings;  ///< About inputs that are valid but may be unintended.
  /// The water below the stages at time 0: one list, or one for each of their series if those start at different
  /// levels.
  std::vector<std::vector<WaterRun>> stage_water = {{}};
  std::vector<PackedFlow> initial_flows;                         ///< One for each of `forecast.cycle.initial_states`.
  std::vector<StepHistory> initial_histories = {StepHistory{}};  ///< One for each of those, and at least one.
  std::vector<PackedFlow> initial_bank_factors;                  ///< See SavedMembers.
  InputHashes input_hashes;  ///< Empty if a release before 0.8.0 submitted the forecast.

  [[nodiscard]] const StepHistory& get_initial_history(size_t member_index) const {
    return initial_histories[member_index % initial_histories.size()];
  }
};

/// What the members leave for the next forecast.
struct SavedMembers {
  std::vector<PackedFlow> flows;
  std::vector<StepHistory> histories;    ///< Empty if a release before 0.5.0 computed the flows.
  std::vector<PackedFlow> bank_factors;  ///< See SavedFlow. States before format 4 have none.
};

struct ForecastResult {
  std::vector<ResultRaster> layers;  ///< See Layer.
  std::vector<MemberTotals> members;
  std::shared_future<SavedMembers> saved_members;  ///< Each flow is empty unless the forecast saves a state.
  std::future<void> download;  ///< Of the layers, if they come from a program. Its destructor waits for it.
  Measurement measurement;     ///< Summed over the members, if they come from a program.
};

/// Reads a TOML scenario (docs/flood.md) and the files that it names. Throws std::runtime_error with the file, the
/// line and the cause. The file's settings override `tiling_options`.
Scenario load_scenario(const std::filesystem::path& path, TilingOptions tiling_options = {});

/// Returns the size of a scenario's terrain without reading it, or 0 if load_scenario will report an error.
size_t estimate_cell_count(const std::filesystem::path& path);

}  // namespace flood
