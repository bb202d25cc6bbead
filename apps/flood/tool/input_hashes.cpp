#include "tool/input_hashes.h"

#include <fmt/format.h>
#include <neap/value.h>
#define XXH_INLINE_ALL
#include <xxhash.h>

namespace flood {
namespace {

std::string hash_bytes(std::span<const std::byte> bytes) {
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  return fmt::format("{:016x}{:016x}", hash.high64, hash.low64);
}

template <typename Value>
std::string hash_value(const Value& value) {
  const std::string bytes = neap::encode_value(value);
  return hash_bytes(std::as_bytes(std::span(bytes)));
}

/// Avoids the copy that an encoding makes.
std::string hash_value(const std::vector<float>& raster) { return hash_bytes(std::as_bytes(std::span(raster))); }

std::string hash_values(const auto&... values) { return hash_value((hash_value(values) + ...)); }

}  // namespace

InputHashes compute_input_hashes(const Scenario& scenario) {
  const Terrain& terrain = scenario.terrain;
  const PatchFeatures& features = scenario.features;
  Forecast settings = scenario.forecast;
  settings.boundaries.clear();
  settings.permanent_water.clear();
  settings.cycle = {.save_time_s = settings.cycle.save_time_s};
  return {{kTerrainHashName, hash_values(terrain.grid, terrain.georeference.transform, terrain.datum_m, terrain.bed_m)},
          {"rainfall", hash_values(scenario.rain, features.rain_cell_indexes)},
          {"boundaries",
           hash_values(scenario.forecast.boundaries, features.boundary_cells, features.outlets, terrain.wall_boxes)},
          {"roughness_and_losses", hash_values(features.roughness, features.loss_rates)},
          {"initial_state", hash_values(scenario.initial_flows, features.initial_water)},
          {"settings",
           hash_values(settings, scenario.gauges, scenario.start_time ? format_timestamp(*scenario.start_time) : "")}};
}

}  // namespace flood
