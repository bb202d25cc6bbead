#include "tool/stage_water.h"

#include <algorithm>
#include <queue>
#include <utility>

#include "model/boundary.h"
#include "tool/error.h"
#include "tool/location.h"

namespace flood {
namespace {

/// A stage within this many cells of the outline stands for that part of it.
constexpr int kMaxEdgeDistance = 8;
/// Stages on one body of water may start this far apart, as two tide gauges do.
constexpr double kMaxInitialDifferenceM = 0.1;

struct StageLevel {
  const Stage* stage = nullptr;
  double level_m = 0;
};

/// The cells that still water reaches from stages.
class WaterBody {
 public:
  explicit WaterBody(const Terrain& terrain) : terrain_(terrain), is_filled_(terrain.bed_m.size()) {}

  [[nodiscard]] bool contains(Cell cell) const { return is_filled_[get_offset(cell)]; }

  /// Adds the cells below the level that are connected to the stage by cells that were not yet filled.
  void fill_from_stage(StageLevel source) {
    const auto is_fillable = [&](Cell cell) {
      const float bed_m = sample_bed_m(terrain_, cell);
      return is_domain_bed(bed_m) && source.level_m - bed_m > convert_to_metres(kDryDepth) && !contains(cell);
    };
    for (std::vector<Cell> pending = source.stage->cells; !pending.empty();) {
      Cell cell = pending.back();
      pending.pop_back();
      if (!is_fillable(cell)) {
        continue;
      }
      while (is_fillable({cell.column - 1, cell.row})) {
        --cell.column;
      }
      WaterRun& run = runs_.emplace_back(WaterRun{cell.row, {cell.column, 0}, source.stage->boundary_index});
      for (; is_fillable(cell); run.columns.end = ++cell.column) {
        is_filled_[get_offset(cell)] = true;
        for (const int row : {cell.row - 1, cell.row + 1}) {
          if (is_fillable({cell.column, row}) &&
              (cell.column == run.columns.begin || !is_fillable({cell.column - 1, row}))) {
            pending.push_back({cell.column, row});
          }
        }
      }
    }
  }

  [[nodiscard]] std::vector<WaterRun> list_sorted_runs() const {
    std::vector<WaterRun> runs = runs_;
    std::ranges::sort(runs, {}, [](const WaterRun& run) { return std::pair(run.row, run.columns.begin); });
    return runs;
  }

 private:
  [[nodiscard]] size_t get_offset(Cell cell) const {
    return terrain_.grid.get_raster_box().get_offset(cell.column, cell.row);
  }

  const Terrain& terrain_;
  std::vector<bool> is_filled_;
  std::vector<WaterRun> runs_;
};

WaterBody fill_to_highest_level(const Terrain& terrain, std::vector<StageLevel> levels) {
  std::ranges::stable_sort(levels, std::greater(), &StageLevel::level_m);
  WaterBody water(terrain);
  for (const StageLevel& level : levels) {
    water.fill_from_stage(level);
  }
  return water;
}

WaterBody fill_to_lowest_level(const Terrain& terrain, std::vector<StageLevel> levels) {
  std::ranges::stable_sort(levels, {}, &StageLevel::level_m);
  WaterBody water(terrain);
  for (const StageLevel& level : levels) {
    if (std::ranges::none_of(level.stage->cells, [&](Cell cell) { return water.contains(cell); })) {
      water.fill_from_stage(level);
    }
  }
  return water;
}

/// Returns the directions that lead from the stage into the domain. An edge in one of them is not a side of its water.
std::vector<Cell> list_inland_directions(const Terrain& terrain, const Stage& stage, const Box& box) {
  const int elongation = box.rows.get_length() - box.columns.get_length();
  std::vector<Cell> directions;
  std::ranges::copy_if(kDirections, std::back_inserter(directions),
                       [&](Cell direction) { return direction.column != 0 ? elongation >= 0 : elongation <= 0; });
  for (int distance = 1; distance <= kMaxEdgeDistance; ++distance) {
    for (const Cell direction : directions) {
      const auto is_at_edge = [&](Cell cell) {
        return !is_domain_bed(sample_bed_m(terrain, move_cell(cell, direction, -distance)));
      };
      if (2 * std::ranges::count_if(stage.cells, is_at_edge) >= std::ssize(stage.cells)) {
        return {direction};
      }
    }
  }
  return directions;
}

/// Orders the indexes of faces or cells by the level at which a stage's water reaches them.
using LevelQueue = std::priority_queue<std::pair<float, size_t>, std::vector<std::pair<float, size_t>>, std::greater<>>;

/// Closes the face while the stage is above `level_m`.
void close_face(OutlineFace& face, const Stage& stage, double level_m) {
  if (face.outlet_slope > 0) {
    face.open_slope = std::exchange(face.outlet_slope, 0);
    face.closure.level_m = level_m;
  }
  if (face.open_slope > 0) {
    face.closure = {face.closure.stage_flags | get_stage_flag(stage.boundary_index),
                    std::min(face.closure.level_m, level_m)};
  }
}

/// Where the terrain rises beyond the outline, as at the head of an estuary, a tide does not run off.
void close_rising_faces(const Terrain& terrain, StageLevel highest, Outline& outline) {
  const Box raster = terrain.grid.get_raster_box();
  std::vector<float> spill_levels_m(terrain.bed_m.size(), kWallBed);
  std::vector<Cell> submerged;
  LevelQueue shore;
  float level_m = kOutsideBed;
  const auto visit_cell = [&](Cell cell) {
    const float bed_m = sample_bed_m(terrain, cell);
    if (!is_domain_bed(bed_m) || bed_m >= highest.level_m) {
      return;
    }
    if (const size_t offset = raster.get_offset(cell.column, cell.row); spill_levels_m[offset] == kWallBed) {
      spill_levels_m[offset] = std::max(level_m, bed_m);
      if (bed_m > level_m) {
        shore.emplace(bed_m, offset);
      } else {
        submerged.push_back(cell);
      }
    }
  };
  std::ranges::for_each(highest.stage->cells, visit_cell);
  while (!shore.empty()) {
    level_m = shore.top().first;
    const auto offset = static_cast<int>(shore.top().second);
    shore.pop();
    submerged.push_back({offset % terrain.grid.column_count, offset / terrain.grid.column_count});
    while (!submerged.empty()) {
      const Cell cell = submerged.back();
      submerged.pop_back();
      for (const Cell direction : kDirections) {
        visit_cell(move_cell(cell, direction));
      }
    }
  }
  for (OutlineFace& face : outline.get_faces()) {
    const float spill_level_m = spill_levels_m[raster.get_offset(face.cell.column, face.cell.row)];
    if (face.terrain_slope <= -kMinTerrainSlope && spill_level_m != kWallBed) {
      close_face(face, *highest.stage, spill_level_m);
    }
  }
}

/// Closes the outline from the stage up to the shore at `level.level_m`.
void close_sides(StageLevel level, std::span<const Cell> inland_directions, Outline& outline) {
  const std::span<OutlineFace> faces = outline.get_faces();
  const auto is_inland = [&](size_t index) { return std::ranges::count(inland_directions, faces[index].normal) > 0; };
  // A ragged side has some faces in every direction.
  const auto is_on_inland_edge = [&](size_t index) {
    const std::vector<size_t> nearby = outline.find_faces(faces[index].cell, 1);
    return is_inland(index) && std::ranges::count_if(nearby, is_inland) > 1;
  };
  std::vector<bool> is_visited(faces.size());
  LevelQueue pending;
  const auto visit_faces = [&](Cell cell, int distance, float spill_level_m) {
    for (const size_t index : outline.find_faces(cell, distance)) {
      if (!is_visited[index] && faces[index].bed_m < level.level_m && !is_on_inland_edge(index)) {
        pending.emplace(std::max(spill_level_m, faces[index].bed_m), index);
      }
      is_visited[index] = true;
    }
  };
  for (const Cell cell : level.stage->cells) {
    visit_faces(cell, kMaxEdgeDistance, kOutsideBed);
  }
  while (!pending.empty()) {
    const auto [spill_level_m, index] = pending.top();
    pending.pop();
    close_face(faces[index], *level.stage, spill_level_m);
    visit_faces(faces[index].cell, 2, spill_level_m);
  }
}

void close_stage_faces(const Scenario& scenario, StageLevel level, Outline& outline) {
  const Box& box = scenario.forecast.boundaries[level.stage->boundary_index].box;
  close_sides(level, list_inland_directions(scenario.terrain, *level.stage, box), outline);
  close_rising_faces(scenario.terrain, level, outline);
}

/// Throws unless the last of `scenario.stage_water` is at rest.
void check_initial_water(std::span<const StageLevel> levels, Outline& outline, const Scenario& scenario) {
  const Terrain& terrain = scenario.terrain;
  const auto find_level = [&](Cell cell) -> const StageLevel* {
    for (const WaterRun& run : select_runs(scenario.stage_water.back(), cell.get_box().rows)) {
      if (run.columns.contains(cell.column)) {
        return &levels[run.boundary_index - levels.front().stage->boundary_index];
      }
    }
    return nullptr;
  };
  for (const auto& [stage, level_m] : levels) {
    for (const Cell cell : stage->cells) {
      const StageLevel* source = find_level(cell);
      if (source != nullptr &&
          source->level_m > std::max<double>(level_m, terrain.get_bed_m(cell)) + kMaxInitialDifferenceM) {
        throw_error(
            "{}: the water of this stage starts at rest at {:.2f} m, and would drain through the stage of {}, which "
            "starts at {:.2f} m, at {}; start both series at one level, or supply a river as an [[inflow]]",
            source->stage->source, terrain.datum_m + source->level_m, stage->source, terrain.datum_m + level_m,
            describe_cell(terrain, cell));
      }
    }
  }
  for (const OutlineFace& face : outline.get_faces()) {
    if (const StageLevel* source = face.outlet_slope > 0 ? find_level(face.cell) : nullptr) {
      throw_error(
          "{}: the water of this stage starts at rest at {:.2f} m, and would drain through the open edge at {}; add a "
          "[[stage]] there or the edge to closed_edges, or start the series below the bed",
          source->stage->source, terrain.datum_m + source->level_m, describe_cell(terrain, face.cell));
    }
  }
}

void add_initial_water(std::span<const Stage> stages, Outline& outline, Scenario& scenario) {
  const auto get_level_m = [&](const Stage& stage, size_t member_index) {
    return clip_series(scenario.forecast.boundaries[stage.boundary_index].get_series(member_index), 0, 0).front().value;
  };
  size_t count = 1;
  for (const Stage& stage : stages) {
    const size_t series_count = scenario.forecast.boundaries[stage.boundary_index].series.size();
    for (size_t index = 1; index < series_count; ++index) {
      count = get_level_m(stage, index) == get_level_m(stage, 0) ? count : series_count;
    }
  }
  for (scenario.stage_water.clear(); scenario.stage_water.size() < count;) {
    std::vector<StageLevel> levels;
    for (const Stage& stage : stages) {
      levels.push_back({&stage, get_level_m(stage, scenario.stage_water.size())});
    }
    const auto& water =
        scenario.stage_water.emplace_back(fill_to_highest_level(scenario.terrain, levels).list_sorted_runs());
    check_initial_water(levels, outline, scenario);
    for (const auto& [row, columns, boundary_index] : water) {
      Boundary& boundary = scenario.forecast.boundaries[boundary_index];
      boundary.box = enclose(boundary.box, {columns, {row, row + 1}});
    }
  }
}

}  // namespace

std::pair<double, double> find_level_range_m(const Boundary& stage, double duration_s) {
  std::vector<BoundarySample> samples;
  for (const std::vector<BoundarySample>& series : stage.series) {
    std::ranges::copy(clip_series(series, 0, duration_s), std::back_inserter(samples));
  }
  const auto [lowest, highest] = std::ranges::minmax(samples, {}, &BoundarySample::value);
  return {lowest.value, highest.value};
}

void remove_reached_cells(const Terrain& terrain, const Stage& stage, double level_m, std::vector<Cell>& cells) {
  const WaterBody water = fill_to_highest_level(terrain, {{&stage, level_m}});
  std::erase_if(cells, [&](Cell cell) { return water.contains(cell); });
}

std::vector<bool> list_stage_walls(std::span<const Stage> stages, Outline outline, const Scenario& scenario) {
  const Forecast& forecast = scenario.forecast;
  for (const Stage& stage : stages) {
    const double level_m = find_level_range_m(forecast.boundaries[stage.boundary_index], forecast.duration_s).first;
    close_stage_faces(scenario, {&stage, level_m}, outline);
  }
  std::vector<bool> is_wall;
  for (const OutlineFace& face : outline.get_faces()) {
    is_wall.push_back(face.closure.stage_flags != 0);
  }
  return is_wall;
}

void add_stage_water(std::span<const Stage> stages, bool starts_at_rest, Outline& outline, Scenario& scenario) {
  if (stages.empty()) {
    return;
  }
  const Terrain& terrain = scenario.terrain;
  Forecast& forecast = scenario.forecast;
  std::vector<StageLevel> min_levels;
  for (const Stage& stage : stages) {
    const auto [lowest_m, highest_m] =
        find_level_range_m(forecast.boundaries[stage.boundary_index], forecast.duration_s);
    min_levels.push_back({&stage, lowest_m});
    close_stage_faces(scenario, {&stage, highest_m}, outline);
  }
  forecast.permanent_water = fill_to_lowest_level(terrain, min_levels).list_sorted_runs();
  if (starts_at_rest) {
    add_initial_water(stages, outline, scenario);
  }
}

}  // namespace flood
