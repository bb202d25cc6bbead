#include "tool/terrain_voids.h"

#include <algorithm>
#include <optional>
#include <queue>

#include "model/units.h"
#include "tool/error.h"
#include "tool/location.h"
#include "tool/outline.h"

namespace flood {
namespace {

// In cells.
constexpr int kMaxGapWidth = 4;
constexpr int kMinChannelLength = 6;
constexpr int kMaxWidening = 2;
/// A shorter gap around which water can flow may be a notch of a ragged outline.
constexpr size_t kMinSeamLength = 24;
constexpr int kMaxBankDistance = 36;

constexpr float kMinDamHeightM = 2 * kBedNoiseM;
/// A higher dam counts as this high.
constexpr float kMaxDamHeightM = 3;

bool is_void(const Terrain& terrain, Cell cell) {
  if (measure_distance(cell, terrain.grid.get_raster_box()) > 0 || is_domain_bed(terrain.get_bed_m(cell))) {
    return false;
  }
  const auto count_nodata = [&](Cell direction) {
    int count = 0;
    while (count < kMaxGapWidth && !is_domain_bed(sample_bed_m(terrain, move_cell(cell, direction, count + 1)))) {
      ++count;
    }
    return count;
  };
  const auto is_gap = [&](Cell direction) {
    const int count = count_nodata(direction);
    return count < kMaxGapWidth && count + count_nodata(move_cell({}, direction, -1)) < kMaxGapWidth;
  };
  return terrain.get_bed_m(cell) == kWallBed || is_gap({1, 0}) || is_gap({0, 1});
}

void visit_cells(const Box& box, const auto& visit_cell) {
  for (int row = box.rows.begin; row < box.rows.end; ++row) {
    for (int column = box.columns.begin; column < box.columns.end; ++column) {
      visit_cell(Cell{column, row});
    }
  }
}

/// The terrain within `margin` of a void that is widened by `widening` cells.
class Surroundings {
 public:
  /// Water at `upper` would reach `lower` through the void, but must rise by `height_m` to flow around it.
  struct Dam {
    Cell upper;
    Cell lower;
    float height_m = 0;
  };

  Surroundings(const Terrain& terrain, std::span<const Cell> void_cells, int widening, int margin) {
    for (const Cell cell : void_cells) {
      void_box_ = enclose(void_box_, dilate(cell.get_box(), widening));
    }
    box_ = dilate(void_box_, margin);
    bed_m_ = extract_bed(terrain, box_);
    for (const Cell cell : void_cells) {
      visit_cells(dilate(cell.get_box(), widening), [&](Cell other) { bed_m_[get_offset(other)] = kWallBed; });
    }
    for (const Cell cell : void_cells) {
      visit_cells(dilate(cell.get_box(), widening + 1), [&](Cell other) {
        if (is_passable(other)) {
          rim_.push_back(other);
        }
      });
    }
  }

  [[nodiscard]] std::optional<Dam> find_dam() const {
    if (rim_.empty()) {
      return std::nullopt;
    }
    const Cell lower = std::ranges::min(rim_, {}, [&](Cell cell) { return get_bed_m(cell); });
    const std::vector<float> levels_m = compute_spill_levels_m(lower);
    const auto get_height_m = [&](Cell cell) { return double{levels_m[get_offset(cell)]} - get_bed_m(cell); };
    const Cell upper = std::ranges::max(rim_, {}, get_height_m);
    const float height_m = std::min(static_cast<float>(get_height_m(upper)), kMaxDamHeightM);
    return height_m < kMinDamHeightM ? std::nullopt : std::optional(Dam{upper, lower, height_m});
  }

  /// Returns whether a bed that is smooth and below the dam leads away from `start`. A pit of rough terrain has none.
  [[nodiscard]] bool has_channel(const Dam& dam, Cell start) const {
    std::vector<bool> is_visited(bed_m_.size());
    for (std::vector<Cell> pending = {start}; !pending.empty();) {
      const Cell cell = pending.back();
      pending.pop_back();
      if (measure_distance(cell, void_box_) >= kMinChannelLength) {
        return true;
      }
      for (const Cell direction : kDirections) {
        if (const Cell next = move_cell(cell, direction);
            is_passable(next) && !is_visited[get_offset(next)] &&
            std::abs(get_bed_m(next) - get_bed_m(cell)) < dam.height_m / 4 &&
            get_bed_m(next) < get_bed_m(dam.upper) + 0.75F * dam.height_m) {
          is_visited[get_offset(next)] = true;
          pending.push_back(next);
        }
      }
    }
    return false;
  }

  [[nodiscard]] bool are_connected(Cell first, Cell second) const {
    return compute_spill_levels_m(first)[get_offset(second)] != kWallBed;
  }

 private:
  [[nodiscard]] size_t get_offset(Cell cell) const { return box_.get_offset(cell.column, cell.row); }
  [[nodiscard]] float get_bed_m(Cell cell) const { return bed_m_[get_offset(cell)]; }
  [[nodiscard]] bool is_passable(Cell cell) const {
    return measure_distance(cell, box_) == 0 && is_domain_bed(get_bed_m(cell));
  }

  /// Returns the level at which each cell is connected to `start`, or kWallBed.
  [[nodiscard]] std::vector<float> compute_spill_levels_m(Cell start) const {
    std::vector<float> levels_m(bed_m_.size(), kWallBed);
    const auto is_higher = [&](Cell first, Cell second) {
      return levels_m[get_offset(first)] > levels_m[get_offset(second)];
    };
    std::priority_queue<Cell, std::vector<Cell>, decltype(is_higher)> pending(is_higher);
    levels_m[get_offset(start)] = get_bed_m(start);
    for (pending.push(start); !pending.empty();) {
      const Cell cell = pending.top();
      pending.pop();
      for (const Cell direction : kDirections) {
        if (const Cell next = move_cell(cell, direction); is_passable(next) && levels_m[get_offset(next)] == kWallBed) {
          levels_m[get_offset(next)] = std::max(levels_m[get_offset(cell)], get_bed_m(next));
          pending.push(next);
        }
      }
    }
    return levels_m;
  }

  Box void_box_;
  Box box_;
  std::vector<float> bed_m_;
  std::vector<Cell> rim_;  ///< The passable cells beside the void, some more than once.
};

/// A void also obstructs a channel if it leaves a passage of only about its own width.
bool is_obstructing_channel(const Terrain& terrain, std::span<const Cell> void_cells) {
  const bool is_enclosed = terrain.get_bed_m(void_cells.front()) == kWallBed;
  const int max_widening = is_enclosed ? std::min<int>(kMaxWidening, static_cast<int>(void_cells.size())) : 0;
  for (int widening = 0; widening <= max_widening; ++widening) {
    // Water can usually pass along the rim itself, which is quick to find.
    if (!Surroundings(terrain, void_cells, widening, 1).find_dam()) {
      continue;
    }
    const Surroundings surroundings(terrain, void_cells, widening, kMinChannelLength);
    if (const std::optional<Surroundings::Dam> dam = surroundings.find_dam();
        dam && surroundings.has_channel(*dam, dam->upper) && surroundings.has_channel(*dam, dam->lower)) {
      return true;
    }
  }
  return false;
}

/// A row or column of a narrow void, between two cells of the domain.
struct Crossing {
  std::vector<Cell> cells;
  Cell direction;
  std::array<Cell, 2> ends;
  float level_m = 0;  ///< Of the higher end.
};

/// Returns the crossings from the lowest to the highest.
std::vector<Crossing> list_crossings(const Terrain& terrain, std::span<const Cell> void_cells, Cell direction) {
  const auto is_in_domain = [&](Cell cell) { return is_domain_bed(sample_bed_m(terrain, cell)); };
  std::vector<Crossing> crossings;
  for (Cell cell : void_cells) {
    const Cell start = move_cell(cell, direction, -1);
    if (!is_in_domain(start)) {
      continue;
    }
    std::vector<Cell> cells;
    for (; cells.size() < kMaxGapWidth && !is_in_domain(cell); cell = move_cell(cell, direction)) {
      cells.push_back(cell);
    }
    if (is_in_domain(cell)) {
      crossings.push_back(
          {cells, direction, {start, cell}, std::max(terrain.get_bed_m(start), terrain.get_bed_m(cell))});
    }
  }
  std::ranges::stable_sort(crossings, {}, &Crossing::level_m);
  return crossings;
}

/// Returns whether the terrain rises on both sides of both ends of `crossing`.
bool is_between_banks(const Terrain& terrain, const Crossing& crossing) {
  const auto has_bank = [&](Cell end, int sign) {
    for (int distance = 1; distance <= kMaxBankDistance; ++distance) {
      const float bed_m =
          sample_bed_m(terrain, move_cell(end, {crossing.direction.row, crossing.direction.column}, sign * distance));
      if (is_domain_bed(bed_m) &&
          (bed_m >= crossing.level_m + kMinDamHeightM || bed_m < terrain.get_bed_m(end) - kBedNoiseM)) {
        return bed_m > crossing.level_m;
      }
    }
    return false;
  };
  return std::ranges::all_of(crossing.ends, [&](Cell end) { return has_bank(end, -1) && has_bank(end, 1); });
}

/// Returns whether the void extends along `crossing` to both banks, so that no water passes beside it.
bool spans_channel(const Terrain& terrain, const Crossing& crossing) {
  return std::ranges::all_of(std::array{-1, 1}, [&](int sign) {
    const Cell tangent{sign * crossing.direction.row, sign * crossing.direction.column};
    for (int distance = 1; distance <= kMaxBankDistance; ++distance) {
      if (std::ranges::any_of(crossing.ends, [&](Cell end) {
            return sample_bed_m(terrain, move_cell(end, tangent, distance)) >= crossing.level_m + kMinDamHeightM;
          })) {
        return true;
      }
      if (std::ranges::all_of(crossing.cells, [&](Cell cell) {
            return is_domain_bed(sample_bed_m(terrain, move_cell(cell, tangent, distance)));
          })) {
        return false;
      }
    }
    return false;
  });
}

/// Returns a cell at which a narrow void would drain or dam the flow. Each crossing is tested separately, because a
/// long void also touches ponds, other channels and other voids.
std::optional<Cell> find_interrupted_flow(const Terrain& terrain, std::span<const Cell> void_cells) {
  const bool is_open = terrain.get_bed_m(void_cells.front()) == kOutsideBed;
  if (void_cells.size() < kMinChannelLength) {
    return std::nullopt;
  }
  for (const Cell direction : {Cell{0, 1}, Cell{1, 0}}) {
    const std::vector<Crossing> crossings = list_crossings(terrain, void_cells, direction);
    for (const Crossing& crossing : crossings) {
      if (is_between_banks(terrain, crossing) && (is_open || spans_channel(terrain, crossing)) &&
          is_obstructing_channel(terrain, crossing.cells)) {
        return crossing.cells.front();
      }
    }
    if (!is_open || crossings.size() < kMinChannelLength) {
      continue;
    }
    if (const auto [first, second] = crossings.front().ends;
        crossings.size() >= kMinSeamLength ||
        !Surroundings(terrain, void_cells, 0, kMaxBankDistance).are_connected(first, second)) {
      return crossings.front().cells.front();
    }
  }
  return std::nullopt;
}

}  // namespace

void check_voids(const Terrain& terrain, const std::string& source, std::vector<std::string>& warnings) {
  if (std::ranges::count(terrain.bed_m, kWallBed) + std::ranges::count(terrain.bed_m, kOutsideBed) == 0) {
    return;
  }
  const Box raster = terrain.grid.get_raster_box();
  std::vector<bool> is_visited(terrain.bed_m.size());
  std::vector<Cell> cells;
  const auto add_void_cell = [&](Cell cell) {
    if (is_void(terrain, cell) && !is_visited[raster.get_offset(cell.column, cell.row)]) {
      is_visited[raster.get_offset(cell.column, cell.row)] = true;
      cells.push_back(cell);
    }
  };
  std::vector<Cell> enclosed_voids;
  visit_cells(raster, [&](Cell first) {
    if (is_domain_bed(terrain.get_bed_m(first))) {
      return;
    }
    cells.clear();
    add_void_cell(first);
    for (size_t index = 0; index < cells.size();) {
      visit_cells(dilate(cells[index++].get_box(), 1), add_void_cell);
    }
    if (cells.empty()) {
      return;
    }
    if (const std::optional<Cell> location =
            is_obstructing_channel(terrain, cells) ? first : find_interrupted_flow(terrain, cells)) {
      throw_error(
          "{}: a void of {} NODATA cells at {} obstructs a channel or divides the terrain; give it elevations, or set "
          "accept_voids = true if no water crosses it",
          source, cells.size(), describe_cell(terrain, *location));
    }
    if (terrain.get_bed_m(first) == kWallBed) {
      enclosed_voids.push_back(first);
    }
  });
  if (!enclosed_voids.empty()) {
    warnings.push_back(
        fmt::format("{}: NODATA that the terrain encloses is a wall (void count {}, the first at {}); set "
                    "accept_voids = true if that is intended",
                    source, enclosed_voids.size(), describe_cell(terrain, enclosed_voids.front())));
  }
}

}  // namespace flood
