#include "tool/boundary_tables.h"

#include <set>

#include "tool/inflow_channel.h"
#include "tool/location.h"
#include "tool/river_course.h"
#include "tool/series_file.h"
#include "tool/stage_water.h"
#include "tool/terrain_voids.h"

namespace flood {
namespace {

constexpr size_t kMaxBoundaryCount = 64;
/// Every round of a member decodes them.
constexpr size_t kMaxBoundarySampleCount = 10'000;
constexpr size_t kMaxEnsembleSampleCount = 50'000;
constexpr double kMaxDischargeM3PerS = 500'000;
/// A value of only nines that is this far from all others marks a missing one.
constexpr double kMaxLevelJumpM = 5;
constexpr double kMaxDischargeJumpM3PerS = 500;

/// Returns the rows that the forecast needs, with `datum` subtracted from their values.
std::vector<BoundarySample> select_boundary_samples(const SeriesFile& file, double duration_s, double datum) {
  const std::vector<double>& times_s = file.get_times_s();
  if (times_s.front() > 0) {
    throw_error("{} is {} s after the start; a boundary's series must cover the forecast", file.describe_time(0),
                times_s.front());
  }
  if (times_s.back() < duration_s) {
    throw_error("{} is {} s before the end; a boundary's series must cover the forecast",
                file.describe_time(times_s.size() - 1), duration_s - times_s.back());
  }
  std::vector<BoundarySample> samples;
  for (size_t index = std::ranges::upper_bound(times_s, 0.0) - times_s.begin() - 1;
       samples.empty() || samples.back().time_s < duration_s; ++index) {
    if (samples.size() == kMaxBoundarySampleCount) {
      throw_error("{} exceeds the limit of {} rows within the forecast", file.describe_time(index),
                  kMaxBoundarySampleCount);
    }
    samples.push_back({times_s[index], file.get_values()[index] - datum});
  }
  return samples;
}

/// Returns the series with a margin on both sides, so that a partial round is planned as the whole one is.
std::vector<BoundarySample> select_extended_samples(const SeriesFile& file, double duration_s, double datum) {
  std::vector<BoundarySample> samples(file.get_values().size());
  std::ranges::transform(file.get_times_s(), file.get_values(), samples.begin(), [&](double time_s, double value) {
    return BoundarySample{time_s, value - datum};
  });
  return clip_series(samples, -kMaxRoundS, duration_s + kMaxRoundS);
}

/// From select_extended_samples, for each series of each boundary in turn.
using ExtendedSeries = std::vector<std::vector<BoundarySample>>;

void add_series(const std::filesystem::path& path, TimeAxis& axis, Boundary& boundary, Scenario& scenario,
                ExtendedSeries& extended_series) {
  const Terrain& terrain = scenario.terrain;
  const bool is_stage = boundary.is_stage;
  const double lowest_m = terrain.datum_m + boundary.min_bed_m;
  const SeriesFile file =
      is_stage ? SeriesFile(path, {"level_m"}, kMinElevationM, std::floor(lowest_m + kMaxDepthM), axis,
                            Interpolation::kTidal)
               : SeriesFile(path, {"discharge_m3_per_s", "discharge (m3/s)"}, 0, kMaxDischargeM3PerS, axis);
  file.check_missing_markers(is_stage ? kMaxLevelJumpM : kMaxDischargeJumpM3PerS);
  std::ranges::copy(file.get_warnings(), std::back_inserter(scenario.warnings));
  boundary.series.push_back(select_boundary_samples(file, axis.duration_s, is_stage ? terrain.datum_m : 0));
  extended_series.push_back(select_extended_samples(file, axis.duration_s, is_stage ? terrain.datum_m : 0));
  if (is_stage && std::ranges::max(boundary.series.back(), {}, &BoundarySample::value).value <= boundary.min_bed_m) {
    scenario.warnings.push_back(
        fmt::format("{}: level_m never exceeds the boundary's lowest elevation of {:.2f} m; it must be an elevation in "
                    "the terrain's datum, not a depth",
                    path.string(), lowest_m));
  }
}

/// Returns the boundary's cells.
std::vector<Cell> add_boundary(const toml::table& table, bool is_stage, TimeAxis& axis, Outline& outline,
                               Scenario& scenario, ExtendedSeries& extended_series) {
  const TomlReader reader(table, {"file"}, {"point", "line", "edge"});
  const Terrain& terrain = scenario.terrain;
  Boundary boundary{.is_stage = is_stage, .min_bed_m = kWallBed};
  const Location location = read_location(reader, terrain);
  std::vector<Cell> cells = location.cells;
  for (const Cell cell : cells) {
    boundary.min_bed_m = std::min<double>(boundary.min_bed_m, terrain.get_bed_m(cell));
    for (const size_t index : outline.find_faces(cell, 0)) {
      outline.get_faces()[index].outlet_slope = 0;
    }
  }
  for (size_t sample_count = 0; const std::filesystem::path& path : reader.list_paths("file")) {
    add_series(path, axis, boundary, scenario, extended_series);
    if (sample_count += boundary.series.back().size(); sample_count > kMaxEnsembleSampleCount) {
      reader.reject_value(
          "file", fmt::format("series with at most {} rows in all within the forecast", kMaxEnsembleSampleCount));
    }
  }
  for (const Boundary& other : scenario.forecast.boundaries) {
    if (const size_t count = other.series.size();
        count > 1 && boundary.series.size() > 1 && boundary.series.size() != count) {
      reader.reject_value("file", fmt::format("one path, or {} as another boundary has", count));
    }
  }
  std::vector<Cell> omitted_cells = location.omitted_cells;
  if (is_stage && !omitted_cells.empty() && !location.is_behind_nodata) {
    // These may be the sides of the stage's own estuary.
    remove_reached_cells(terrain, {.cells = cells}, boundary.get_max_value(), omitted_cells);
  }
  for (const Cell cell : omitted_cells) {
    if (is_stage && boundary.get_max_value() - terrain.get_bed_m(cell) > convert_to_metres(kDryDepth)) {
      throw_error(
          "{}: the edge is behind an uneven NODATA border, and omits the terrain below the stage at {}; "
          "replace edge with a line along the coast",
          TomlReader::describe_source(table.source()), describe_cell(terrain, cell));
    }
  }
  if (!is_stage) {
    cells = select_inflow_cells(terrain, cells, TomlReader::describe_source(table.source()), boundary);
  }
  for (int rank = 0; const Cell cell : cells) {
    scenario.features.boundary_cells.push_back(
        {cell, static_cast<uint32_t>(scenario.forecast.boundaries.size()), terrain.get_bed_m(cell), rank++});
    boundary.box = enclose(boundary.box, cell.get_box());
  }
  scenario.forecast.boundaries.push_back(std::move(boundary));
  return cells;
}

/// Returns the names of the closed edges.
std::set<std::string> close_edges(const TomlReader& reader, Terrain& terrain) {
  const toml::node* names = reader.get_table().get("closed_edges");
  if (names == nullptr) {
    return {};
  }
  const std::string syntax = fmt::format("an array of {}", kEdgeSyntax);
  if (!names->is_array()) {
    reader.reject_value("closed_edges", syntax);
  }
  std::set<std::string> closed_names;
  for (const toml::node& element : *names->as_array()) {
    const std::string name = element.value_or("");
    const std::optional<Box> box = find_edge(terrain, name, 1);
    if (!box) {
      reader.reject_value("closed_edges", syntax);
    }
    terrain.wall_boxes.push_back(*box);
    closed_names.insert(name);
  }
  return closed_names;
}

/// Closes the faces that only NODATA separates from one of the closed edges `names`.
void close_faces_behind_nodata(const Terrain& terrain, const std::set<std::string>& names, Outline& outline) {
  const std::span<OutlineFace> faces = outline.get_faces();
  const auto is_in_raster = [&](Cell cell) { return measure_distance(cell, terrain.grid.get_raster_box()) == 0; };
  const auto is_facing_edge = [&](const OutlineFace& face) {
    Cell cell = move_cell(face.cell, face.normal);
    while (is_in_raster(cell) && !is_domain_bed(terrain.get_bed_m(cell))) {
      cell = move_cell(cell, face.normal);
    }
    return !is_in_raster(cell);
  };
  for (const std::string& name : names) {
    const Cell normal = get_edge_normal(terrain, name);
    for (OutlineFace& face : faces) {
      if (names.size() == kEdgeNames.size() || (face.normal == normal && is_facing_edge(face))) {
        face.outlet_slope = 0;
      }
    }
    // The steps of a wedge face along the edge. The first and the last cell belong to the adjacent edges too.
    const std::vector<Cell> cells = trace_edge(terrain, name).cells;
    for (size_t cell_index = 1; cell_index + 1 < cells.size(); ++cell_index) {
      for (const size_t index : outline.find_faces(cells[cell_index], 0)) {
        if (faces[index].normal != move_cell({}, normal, -1)) {
          faces[index].outlet_slope = 0;
        }
      }
    }
  }
}

bool accepts_voids(const TomlReader& reader) {
  const auto value = reader.get_table()["accept_voids"];
  if (value && !value.is_boolean()) {
    reader.reject_value("accept_voids", "true or false");
  }
  return value.value_or(false);
}

}  // namespace

void read_boundaries(const TomlReader& reader, TimeAxis& axis, Scenario& scenario) {
  const std::set<std::string> closed_edges = close_edges(reader, scenario.terrain);
  if (!accepts_voids(reader)) {
    check_voids(scenario.terrain, *reader.get_table().source().path, scenario.warnings);
  }
  Outline outline(scenario.terrain);
  close_faces_behind_nodata(scenario.terrain, closed_edges, outline);
  const std::vector<Boundary>& boundaries = scenario.forecast.boundaries;
  ExtendedSeries extended_series;
  std::vector<Inflow> inflows;
  for (const toml::table* table : reader.list_tables("inflow", kMaxBoundaryCount)) {
    const auto index = static_cast<uint32_t>(boundaries.size());
    const Cell lowest_cell = add_boundary(*table, false, axis, outline, scenario, extended_series).front();
    inflows.push_back({index, lowest_cell, boundaries[index].box, TomlReader::describe_source(table->source())});
  }
  std::vector<Stage> stages;
  for (const toml::table* table : reader.list_tables("stage", kMaxBoundaryCount)) {
    const auto index = static_cast<uint32_t>(boundaries.size());
    stages.push_back({index, add_boundary(*table, true, axis, outline, scenario, extended_series),
                      TomlReader::describe_source(table->source())});
  }
  close_river_entries(scenario, inflows, stages, read_points(reader, "river_outlets", scenario.terrain), outline);
  add_stage_water(stages, !reader.get_table().contains("initial_state"), outline, scenario);
  for (const Inflow& inflow : inflows) {
    if (const OutlineFace* face = find_adjacent_outlet(boundaries[inflow.boundary_index], outline)) {
      scenario.warnings.push_back(fmt::format(
          "{}: the terrain beside the inflow drains across the open edge at {}, so some water leaves at once",
          inflow.source, describe_cell(scenario.terrain, face->cell)));
    }
  }
  scenario.features.outlets = outline.list_outlets();
  auto all_series = scenario.forecast.boundaries | std::views::transform(&Boundary::series) | std::views::join;
  std::ranges::move(extended_series, all_series.begin());
}

}  // namespace flood
