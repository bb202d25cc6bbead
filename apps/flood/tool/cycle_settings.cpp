#include "tool/cycle_settings.h"

#include "model/boundary.h"
#include "tool/location.h"
#include "tool/raster_file.h"
#include "tool/stage_water.h"
#include "tool/state_file.h"

namespace flood {
namespace {

constexpr double kMaxLossMmPerH = 2500;

const Timestamp& get_start_time(const TomlReader& reader, std::string_view key, const Scenario& scenario) {
  if (!scenario.start_time) {
    reader.reject_value(key, "used with start_time, because a state is valid at one time only");
  }
  return *scenario.start_time;
}

double read_save_time_s(const TomlReader& reader, const Scenario& scenario) {
  constexpr std::string_view kKey = "save_state_at";
  const Timestamp& start = get_start_time(reader, kKey, scenario);
  std::optional<double> time_s = reader.get_table()[kKey].value<double>();
  if (const auto time = parse_timestamp(reader.get_time_text(kKey).value_or(""));
      !time_s && time && time->has_offset == start.has_offset) {
    time_s = absl::ToDoubleSeconds(time->time - start.time);
  }
  const double duration_s = scenario.forecast.duration_s;
  if (!time_s || !(*time_s >= 1 && *time_s <= duration_s)) {
    reader.reject_value(kKey, fmt::format("1 to {} seconds, or a timestamp from {} to {}", duration_s,
                                          format_timestamp(start, 1), format_timestamp(start, duration_s)));
  }
  return *time_s;
}

/// Returns 0 outside the domain, and NaN for NODATA in it. `convert_value(value, bed_m)` must be at most `maximum`.
std::vector<float> read_cell_values(const TomlReader& reader, std::string_view key, RasterQuantity quantity,
                                    std::string_view expected, double maximum, const auto& convert_value,
                                    Scenario& scenario) {
  const Terrain& terrain = scenario.terrain;
  const std::string description = fmt::format("{} {}", key, reader.get_path(key).string());
  const std::vector<double> values =
      read_raster_on_terrain(description, reader.get_path(key), quantity, terrain, scenario.warnings);
  std::vector<float> converted(values.size());
  for (int index = 0; index < std::ssize(values); ++index) {
    converted[index] = is_domain_bed(terrain.bed_m[index]) ? convert_value(values[index], terrain.bed_m[index]) : 0;
    if (converted[index] < 0 || converted[index] > maximum) {
      throw_error("{}: the value at {} is {}, but must be {}", description,
                  describe_cell(terrain, {index % terrain.grid.column_count, index / terrain.grid.column_count}),
                  std::isnan(values[index]) ? "NODATA" : fmt::to_string(values[index]), expected);
    }
  }
  return converted;
}

void add_loss_rates(const TomlReader& reader, std::string_view key, Scenario& scenario) {
  std::vector<float> rates_mm_per_h;
  float uniform_mm_per_h = 0;
  if (reader.get_table()[key].is_string()) {
    const auto reject_nodata = [](double rate, float /*bed_m*/) { return std::isnan(rate) ? -1 : rate; };
    rates_mm_per_h =
        read_cell_values(reader, key, RasterQuantity::kRateMmPerH, fmt::format("between 0 and {}", kMaxLossMmPerH),
                         kMaxLossMmPerH, reject_nodata, scenario);
  } else if (reader.read_number(key, 0, kMaxLossMmPerH, uniform_mm_per_h); uniform_mm_per_h == 0) {
    return;
  }
  std::vector<float>& rates = scenario.features.loss_rates;
  rates.resize(scenario.terrain.bed_m.size());
  for (size_t index = 0; index < rates.size(); ++index) {
    rates[index] += (rates_mm_per_h.empty() ? uniform_mm_per_h : rates_mm_per_h[index]) *
                    static_cast<float>(kQuantaPerMetre / 3.6e6);
  }
  for (const WaterRun& run : scenario.forecast.permanent_water) {
    std::fill_n(&rates[scenario.terrain.grid.get_raster_box().get_offset(run.columns.begin, run.row)],
                run.columns.get_length(), 0);
  }
}

/// Returns NaN where the raster has NODATA.
std::vector<float> read_initial_depths_m(const TomlReader& reader, Scenario& scenario) {
  const auto get_depth_m = [&](double level_m, float bed_m) {
    const double depth_m = level_m - scenario.terrain.datum_m - bed_m;
    return depth_m <= convert_to_metres(kDryDepth) ? 0 : depth_m;
  };
  std::vector<float> depths_m =
      read_cell_values(reader, "initial_water_level", RasterQuantity::kElevationM,
                       fmt::format("at most {} m above the terrain", kMaxDepthM), kMaxDepthM, get_depth_m, scenario);
  if (std::ranges::none_of(depths_m, [](float depth_m) { return depth_m > 0; })) {
    reader.reject_value("initial_water_level",
                        "above the terrain somewhere: it holds elevations in metres, not depths");
  }
  return depths_m;
}

/// Returns water at rest: `depths_m`, which may be empty, and elsewhere `stage_water` at the member's initial levels.
PackedFlow pack_still_water(const Scenario& scenario, std::span<const float> depths_m,
                            std::span<const WaterRun> stage_water, size_t member_index) {
  const Box raster = scenario.terrain.grid.get_raster_box();
  std::vector<double> levels_m;
  std::ranges::transform(scenario.forecast.boundaries, std::back_inserter(levels_m), [&](const Boundary& boundary) {
    return clip_series(boundary.get_series(member_index), 0, 0).front().value;
  });
  PackedFlow parts;
  for (int row = 0; row < raster.rows.end; row += kFlowPartSize) {
    Flow band{intersect(raster, {raster.columns, {row, row + kFlowPartSize}})};
    for (const WaterRun& run : select_runs(stage_water, band.box.rows)) {
      for (int column = run.columns.begin; column < run.columns.end; ++column) {
        const double depth_m = levels_m[run.boundary_index] - scenario.terrain.get_bed_m({column, run.row});
        band.words[band.box.get_offset(column, run.row)] =
            static_cast<Depth>(std::min(depth_m, kMaxDepthM + 1) * kQuantaPerMetre);
      }
    }
    for (size_t offset = 0; !depths_m.empty() && offset < band.box.get_cell_count(); ++offset) {
      if (const float depth_m = depths_m[raster.get_offset(0, row) + offset]; !std::isnan(depth_m)) {
        band.words[offset] = static_cast<Depth>(depth_m * kQuantaPerMetre);
      }
    }
    pack_flow(band, band.box, parts);
  }
  return parts;
}

/// Returns the largest depth of `scenario.features.initial_water`.
Depth find_max_initial_depth(const Scenario& scenario) {
  double max_depth_m = 0;
  for (const WaterRun& run : scenario.features.initial_water) {
    const double level_m =
        clip_series(scenario.forecast.boundaries[run.boundary_index].get_series(0), 0, 0).front().value;
    for (int column = run.columns.begin; column < run.columns.end; ++column) {
      max_depth_m = std::max(max_depth_m, level_m - scenario.terrain.get_bed_m({column, run.row}));
    }
  }
  return static_cast<Depth>(std::min(max_depth_m, kMaxDepthM) * kQuantaPerMetre);
}

/// Returns the parts of `runs` that are also in `others`.
std::vector<WaterRun> intersect_runs(std::span<const WaterRun> runs, std::span<const WaterRun> others) {
  std::vector<WaterRun> parts;
  for (const WaterRun& run : runs) {
    for (const WaterRun& other : select_runs(others, {run.row, run.row + 1})) {
      if (const Interval columns = intersect(run.columns, other.columns); !columns.is_empty()) {
        parts.push_back({run.row, columns, run.boundary_index});
      }
    }
  }
  return parts;
}

/// Returns the permanent water that `flow` fills to at least half of its depth at the stage's lowest level.
std::vector<WaterRun> select_submerged_runs(const Scenario& scenario, const PackedFlow& flow) {
  const Forecast& forecast = scenario.forecast;
  std::vector<double> levels_m;
  std::ranges::transform(forecast.boundaries, std::back_inserter(levels_m), [&](const Boundary& boundary) {
    return find_level_range_m(boundary, forecast.duration_s).first;
  });
  const Box raster = forecast.grid.get_raster_box();
  std::vector<WaterRun> parts;
  for (int row = 0; row < raster.rows.end && !forecast.permanent_water.empty(); row += kFlowPartSize) {
    const Flow band = unpack_flow(flow, intersect(raster, {raster.columns, {row, row + kFlowPartSize}}));
    for (const WaterRun& run : select_runs(forecast.permanent_water, band.box.rows)) {
      for (int column = run.columns.begin; column < run.columns.end; ++column) {
        if (2 * convert_to_metres(band.words[band.box.get_offset(column, run.row)]) <
            levels_m[run.boundary_index] - scenario.terrain.get_bed_m({column, run.row})) {
          continue;
        }
        if (column == run.columns.begin || parts.empty() || parts.back().row != run.row ||
            parts.back().columns.end != column) {
          parts.push_back({run.row, {column, column}, run.boundary_index});
        }
        ++parts.back().columns.end;
      }
    }
  }
  return parts;
}

/// Land that starts dry, or that an earlier forecast has flooded, is not permanent water however high a stage stays.
void read_initial_flows(const TomlReader& reader, Scenario& scenario) {
  const bool has_level_raster = reader.get_table().contains("initial_water_level");
  if (reader.get_table().contains("initial_state")) {
    if (has_level_raster) {
      reader.reject_value("initial_water_level", "omitted when there is an initial_state");
    }
    const Timestamp& start = get_start_time(reader, "initial_state", scenario);
    const std::filesystem::path path = reader.get_path("initial_state");
    SavedState state =
        read_state_file(is_directory(path) ? path / get_state_file_name(start, 0) : path, start, scenario.terrain);
    scenario.initial_flows = std::move(state.members.flows);
    scenario.initial_histories = std::move(state.members.histories);
    scenario.initial_bank_factors = std::move(state.members.bank_factors);
    if (state.permanent_water) {
      scenario.forecast.permanent_water = intersect_runs(scenario.forecast.permanent_water, *state.permanent_water);
      return;
    }
  } else if (has_level_raster || scenario.stage_water.size() > 1) {
    const std::vector<float> depths_m =
        has_level_raster ? read_initial_depths_m(reader, scenario) : std::vector<float>();
    for (const std::vector<WaterRun>& water : scenario.stage_water) {
      scenario.initial_flows.push_back(pack_still_water(scenario, depths_m, water, scenario.initial_flows.size()));
    }
  } else {
    scenario.features.initial_water = scenario.stage_water.front();
    scenario.initial_histories = {StepHistory::make_steady(find_max_initial_depth(scenario))};
  }
  for (const PackedFlow& flow : scenario.initial_flows) {
    scenario.forecast.permanent_water = select_submerged_runs(scenario, flow);
  }
}

void summarize_initial_flow(const PackedFlow& parts, CycleSettings& cycle) {
  InitialState& state = cycle.initial_states.emplace_back();
  for (const FlowPart& part : parts) {
    cycle.initial_wet_box = enclose(cycle.initial_wet_box, part.cells);
    const Flow flow = unpack_flow({&part, 1}, part.cells);
    for (const Depth depth : std::span(flow.words).first(part.cells.get_cell_count())) {
      state.max_depth = std::max(state.max_depth, depth);
      state.volume += depth;
    }
  }
}

}  // namespace

void read_cycle_settings(const TomlReader& reader, Scenario& scenario) {
  CycleSettings& cycle = scenario.forecast.cycle;
  if (reader.get_table().contains("save_state_at")) {
    cycle.save_time_s = read_save_time_s(reader, scenario);
    cycle.terrain_checksum = compute_terrain_checksum(scenario.terrain);
  }
  scenario.initial_histories.clear();
  read_initial_flows(reader, scenario);
  for (const PackedFlow& parts : scenario.initial_flows) {
    summarize_initial_flow(parts, cycle);
    if (scenario.initial_histories.size() < cycle.initial_states.size()) {
      scenario.initial_histories.push_back(StepHistory::make_steady(cycle.initial_states.back().max_depth));
    }
  }
  add_loss_rates(reader, "infiltration_mm_per_h", scenario);
  add_loss_rates(reader, "drainage_mm_per_h", scenario);
}

}  // namespace flood
