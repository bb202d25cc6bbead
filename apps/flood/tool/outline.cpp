#include "tool/outline.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <optional>

#include "model/units.h"

namespace flood {
namespace {

/// By how many cells a thalweg may move sideways for each cell inwards.
constexpr int kMaxThalwegShift = 3;
/// The faces up to this height above a valley's low point may carry its river.
constexpr float kMaxRiverDepthM = 10;

struct ProfilePoint {
  Cell cell;
  float bed_m = 0;
};

/// It starts at a face and runs inwards.
using Profile = std::vector<ProfilePoint>;

/// The fall of the bed per metre, towards higher columns and rows.
struct Slope {
  double x = 0;
  double y = 0;

  [[nodiscard]] double get_component(Cell direction) const { return x * direction.column + y * direction.row; }
};

constexpr Cell get_tangent(Cell normal) { return {-normal.row, normal.column}; }

/// The outside cell has no flow along the outline, so an outlet's friction includes only half of that component.
double compute_outlet_slope(Slope slope, Cell normal) {
  const double across = slope.get_component(normal);
  const double along = slope.get_component(get_tangent(normal));
  return across * std::sqrt((across * across + along * along / 4) / (across * across + along * along));
}

std::vector<OutlineFace> list_faces(const Terrain& terrain) {
  const Grid& grid = terrain.grid;
  std::vector<bool> is_near_outside(grid.row_count + 2);
  for (int row = 0; row < grid.row_count; ++row) {
    const std::span levels_m(&terrain.bed_m[grid.get_raster_box().get_offset(0, row)], grid.column_count);
    if (row == 0 || row + 1 == grid.row_count || std::ranges::count(levels_m, kOutsideBed) > 0) {
      std::fill_n(is_near_outside.begin() + row, 3, true);
    }
  }
  std::vector<OutlineFace> faces;
  for (int row = 0; row < grid.row_count; ++row) {
    const int stride = is_near_outside[row + 1] ? 1 : std::max(grid.column_count - 1, 1);
    for (Cell cell{0, row}; cell.column < grid.column_count; cell.column += stride) {
      const float bed_m = terrain.get_bed_m(cell);
      for (const Cell normal : kDirections) {
        if (is_domain_bed(bed_m) && sample_bed_m(terrain, move_cell(cell, normal)) == kOutsideBed) {
          faces.push_back({cell, normal, bed_m});
        }
      }
    }
  }
  return faces;
}

/// Returns whether the whole first third of `profile` is above its last third, and is too long for that to be noise.
bool is_rising_to_face(std::span<const ProfilePoint> profile) {
  const size_t count = profile.size() / 3;
  return profile.size() >= kProfileLength / 3 &&
         std::ranges::min(profile.first(count), {}, &ProfilePoint::bed_m).bed_m >
             std::ranges::max(profile.last(count), {}, &ProfilePoint::bed_m).bed_m;
}

/// Each step takes the lowest cell within `max_shift`. The profile ends at a ridge, at the bank of a level bed, or at
/// the far bank of a river into which it has descended.
Profile trace_profile(const Terrain& terrain, const OutlineFace& face, int max_shift) {
  Profile profile = {{face.cell, face.bed_m}};
  size_t crest_index = 0;
  while (profile.size() < kProfileLength) {
    const ProfilePoint last = profile.back();
    ProfilePoint next{.bed_m = kWallBed};
    for (int index = 0; index <= 2 * max_shift; ++index) {
      const int shift = index % 2 == 0 ? index / 2 : -(index + 1) / 2;
      const Cell cell = move_cell(move_cell(last.cell, face.normal, -1), get_tangent(face.normal), shift);
      if (const float bed_m = sample_bed_m(terrain, cell); is_domain_bed(bed_m) && bed_m < next.bed_m) {
        next = {cell, bed_m};
      }
    }
    const float crest_m = profile[crest_index].bed_m;
    const bool is_level = profile.size() > 2 && crest_m < face.bed_m + kBedNoiseM;
    if (next.bed_m == kWallBed ||
        (is_level && next.bed_m > last.bed_m + 2 * kBedNoiseM && (max_shift == 0 || is_rising_to_face(profile)))) {
      break;
    }
    if (crest_m > std::max(next.bed_m, face.bed_m) + 2 * kBedNoiseM) {
      profile.resize(crest_index + 1);
      break;
    }
    crest_index = next.bed_m > crest_m ? profile.size() : crest_index;
    profile.push_back(next);
  }
  return profile;
}

/// Compares the lowest points of the first and the last third, which vary much less than single cells do.
Slope measure_slope(const Grid& grid, std::span<const ProfilePoint> profile) {
  if (profile.size() < 2) {
    return {};
  }
  const size_t count = std::max<size_t>(profile.size() / 3, 1);
  const ProfilePoint outer = std::ranges::min(profile.first(count), {}, &ProfilePoint::bed_m);
  const ProfilePoint lowest = std::ranges::min(profile, {}, &ProfilePoint::bed_m);
  // Terrain beyond a basin does not drain to the face.
  const ProfilePoint inner = lowest.bed_m < outer.bed_m - 2 * kBedNoiseM
                                 ? lowest
                                 : std::ranges::min(profile.last(count), {}, &ProfilePoint::bed_m);
  const double x_m = (outer.cell.column - inner.cell.column) * grid.cell_width_m;
  const double y_m = (outer.cell.row - inner.cell.row) * grid.cell_height_m;
  const double scale = (inner.bed_m - outer.bed_m) / (x_m * x_m + y_m * y_m);
  return {scale * x_m, scale * y_m};
}

/// Returns whether the terrain rises before the domain ends, in `direction` from `point`.
bool has_bank(const Terrain& terrain, ProfilePoint point, Cell direction) {
  float bed_m = point.bed_m;
  for (int distance = 1; bed_m != kOutsideBed && bed_m <= point.bed_m + kBedNoiseM; ++distance) {
    bed_m = sample_bed_m(terrain, move_cell(point.cell, direction, distance));
  }
  return bed_m != kOutsideBed;
}

/// Returns the slope of the lowest thalweg between two banks that ends at `low_faces`, which are sorted by level.
std::optional<Slope> measure_valley_slope(const Terrain& terrain, std::span<const OutlineFace> low_faces) {
  std::optional<Slope> slope;
  float lowest_m = kWallBed;
  for (const Cell normal : kDirections) {
    const auto face = std::ranges::find(low_faces, normal, &OutlineFace::normal);
    if (face == low_faces.end()) {
      continue;
    }
    const Profile thalweg = trace_profile(terrain, *face, kMaxThalwegShift);
    const ProfilePoint middle = thalweg[thalweg.size() / 2];
    const Cell tangent = get_tangent(normal);
    if (thalweg.size() >= kProfileLength / 3 && middle.bed_m < lowest_m && has_bank(terrain, middle, tangent) &&
        has_bank(terrain, middle, move_cell({}, tangent, -1))) {
      lowest_m = middle.bed_m;
      // The first cells of a thalweg that falls to the face may cross the channel along the outline.
      const size_t skipped_count = middle.bed_m > face->bed_m ? thalweg.size() / 6 : 0;
      slope = measure_slope(terrain.grid, std::span(thalweg).subspan(skipped_count));
    }
  }
  return slope;
}

/// Where a river crosses a staircase of the outline obliquely, some of the water that leaves through one face would
/// enter again through the next. Returns the factor of the slope that gives only the net discharge.
double compute_reentry_factor(Slope slope, std::span<const OutlineFace> faces) {
  constexpr double kTypicalDepthM = 2;
  double net_sum = 0;
  double outward_sum = 0;
  for (const OutlineFace& face : faces) {
    const double term =
        slope.get_component(face.normal) * std::max(faces.front().bed_m + kTypicalDepthM - face.bed_m, 0.0);
    net_sum += term;
    outward_sum += std::max(term, 0.0);
  }
  const double fraction = outward_sum > 0 ? std::max(net_sum / outward_sum, 0.5) : 1;
  // The exponent is 2 for flow across a face, and 1 for flow almost along it.
  return fraction * std::sqrt(fraction);
}

}  // namespace

int measure_distance(Cell cell, const Box& box) {
  return std::max({box.columns.begin - cell.column, cell.column + 1 - box.columns.end, box.rows.begin - cell.row,
                   cell.row + 1 - box.rows.end, 0});
}

float sample_bed_m(const Terrain& terrain, Cell cell) {
  const auto contains_cell = [&](const Box& box) {
    return box.columns.contains(cell.column) && box.rows.contains(cell.row);
  };
  if (contains_cell(terrain.grid.get_raster_box())) {
    return terrain.get_bed_m(cell);
  }
  return std::ranges::any_of(terrain.wall_boxes, contains_cell) ? kWallBed : kOutsideBed;
}

Outline::Outline(const Terrain& terrain) : terrain_(terrain), faces_(list_faces(terrain)) {
  for (const std::vector<size_t>& section : divide_into_sections(kBedNoiseM)) {
    assign_slopes(section);
  }
}

std::vector<size_t> Outline::find_faces(Cell cell, int distance) const {
  const auto [columns, rows] = dilate(cell.get_box(), distance);
  std::vector<size_t> indexes;
  for (int row = rows.begin; row < rows.end; ++row) {
    for (auto face = std::ranges::lower_bound(faces_, Cell{columns.begin, row}, is_cell_before, &OutlineFace::cell);
         face != faces_.end() && is_cell_before(face->cell, {columns.end, row}); ++face) {
      indexes.push_back(face - faces_.begin());
    }
  }
  return indexes;
}

std::vector<std::vector<size_t>> Outline::divide_into_sections(float min_depth_m) const {
  std::vector<size_t> order(faces_.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](size_t index) { return faces_[index].bed_m; });
  // A union-find over the ranks in `order`, in which each root is the low point of its section.
  std::vector<size_t> ranks(faces_.size(), SIZE_MAX);
  std::vector<size_t> parents(faces_.size());
  const auto find_root = [&](size_t rank) {
    while (parents[rank] != rank) {
      rank = parents[rank] = parents[parents[rank]];
    }
    return rank;
  };
  for (size_t rank = 0; rank < order.size(); ++rank) {
    const OutlineFace& face = faces_[order[rank]];
    ranks[order[rank]] = parents[rank] = rank;
    std::vector<size_t> roots = find_faces(face.cell, 1);
    std::erase_if(roots, [&](size_t index) { return ranks[index] > rank; });
    std::ranges::transform(roots, roots.begin(), [&](size_t index) { return find_root(ranks[index]); });
    for (const size_t root : roots) {
      if (face.bed_m < faces_[order[root]].bed_m + min_depth_m) {
        parents[root] = std::ranges::min(roots);
      }
    }
  }
  std::vector<std::vector<size_t>> sections(order.size());
  for (size_t rank = 0; rank < order.size(); ++rank) {
    sections[find_root(rank)].push_back(order[rank]);
  }
  std::erase_if(sections, std::ranges::empty);
  return sections;
}

void Outline::assign_slopes(std::span<const size_t> section) {
  const OutlineFace low_point = faces_[section.front()];
  const auto is_low = [&](const OutlineFace& face) { return face.bed_m <= low_point.bed_m + kBedNoiseM; };
  const auto is_near = [&](const OutlineFace& face) {
    return measure_distance(face.cell, low_point.cell.get_box()) < kProfileLength;
  };
  std::vector<OutlineFace> near_faces;
  for (const size_t index : section) {
    if (is_near(faces_[index])) {
      near_faces.push_back(faces_[index]);
    }
  }
  const std::optional<Slope> valley_slope =
      measure_valley_slope(terrain_, {near_faces.begin(), std::ranges::find_if_not(near_faces, is_low)});
  const double reentry_factor = compute_reentry_factor(valley_slope.value_or(Slope{}), near_faces);
  bool is_drained = false;
  for (const size_t index : section) {
    OutlineFace& face = faces_[index];
    const bool is_in_valley = valley_slope && face.bed_m < low_point.bed_m + kMaxRiverDepthM &&
                              (face.normal == low_point.normal || is_near(face));
    const Slope slope = is_in_valley ? *valley_slope : measure_slope(terrain_.grid, trace_profile(terrain_, face, 0));
    face.low_point_index = section.front();
    face.terrain_slope = slope.get_component(face.normal);
    face.outlet_slope = face.terrain_slope < kMinTerrainSlope ? 0 : compute_outlet_slope(slope, face.normal);
    face.outlet_slope *= is_in_valley ? reentry_factor : 1;
    is_drained = is_drained || (is_low(face) && face.outlet_slope > 0);
  }
  for (const size_t index : section) {
    OutlineFace& face = faces_[index];
    if (!is_drained && (is_low(face) || (valley_slope && face.normal == low_point.normal))) {
      // Terrain that rises steeply may still fall in its last cells, behind a low ridge.
      Profile profile = trace_profile(terrain_, face, 0);
      profile.resize(std::min<size_t>(profile.size(), kProfileLength / 6));
      const double last_slope =
          std::min(measure_slope(terrain_.grid, profile).get_component(face.normal), -face.terrain_slope);
      face.outlet_slope = std::max({face.outlet_slope, last_slope, kAssumedOutletSlope});
    }
  }
}

std::vector<Outlet> Outline::list_outlets() const {
  std::vector<Outlet> outlets;
  for (const OutlineFace& face : faces_) {
    const bool is_x_face = face.normal.column != 0;
    const int sign = face.normal.column + face.normal.row;
    const double length_m = is_x_face ? terrain_.grid.cell_width_m : terrain_.grid.cell_height_m;
    const auto compute_bed_rise = [&](double slope) { return -sign * (slope * length_m) * kQuantaPerMetre; };
    outlets.push_back({move_cell(face.cell, face.normal, sign > 0 ? 1 : 0), is_x_face ? Axis::kX : Axis::kY,
                       static_cast<float>(compute_bed_rise(face.outlet_slope)), face.closure,
                       compute_bed_rise(face.open_slope)});
  }
  std::ranges::stable_sort(outlets, is_cell_before, &Outlet::cell);
  return outlets;
}

}  // namespace flood
