#include "tool/river_course.h"

#include <algorithm>
#include <map>
#include <set>

#include "model/units.h"
#include "tool/channel_profile.h"
#include "tool/error.h"
#include "tool/location.h"

namespace flood {
namespace {

/// In cells. A reach that is shorter up to its junction continues beyond it.
constexpr size_t kMinReachLength = 16;
/// A ridge that is this high above both sides separates a channel from the river, unlike a bar or a weir.
constexpr float kMinDivideHeightM = 2;
constexpr size_t kMaxSuggestionCount = 8;

/// The indexes of the outline's faces around one low point, from the lowest to the highest.
using Section = std::vector<size_t>;

/// A line from an end of a channel to the inflow.
struct Branch {
  const Section* section = nullptr;  ///< Null for a stage.
  std::vector<Cell> path;
  std::vector<Box> cross_sections;  ///< Of each cell, or the cell itself if it has no banks.
  bool is_perched = false;          ///< Whether its end is so far above the river's bed that only a flood reaches it.
};

/// Where a branch first touches another line.
struct Junction {
  size_t branch_index = 0;
  size_t line_index = 0;
};

struct Reach {
  std::vector<Cell> cells;    ///< From the end. They continue beyond a junction that is too near.
  size_t junction_index = 0;  ///< In `cells`, or beyond them.
};

enum class Role : uint8_t {
  kUndetermined,
  kEntry,      ///< By an inflow or a closed edge.
  kRising,     ///< An entry, unless the river has no other way out.
  kOutlet,     ///< Also a stage.
  kFloodplain  ///< The river's channel does not lead there, so the slopes of its faces apply.
};

/// The role of each section that the water of one inflow can reach.
using Roles = std::map<const Section*, Role>;

class RiverTracer {
 public:
  RiverTracer(const Terrain& terrain, std::span<const Inflow> inflows, std::span<const Stage> stages,
              std::vector<bool> is_stage_wall, Outline& outline)
      : terrain_(terrain),
        inflows_(inflows),
        stages_(stages),
        faces_(outline.get_faces()),
        is_stage_wall_(std::move(is_stage_wall)) {
    // A deep river has bars and a rough floodplain, which are no channels.
    const auto is_deep = [&](const Inflow& inflow) {
      return find_cross_section(terrain, inflow.lowest_cell, 2 * kMinBankHeightM).has_value();
    };
    bank_height_m_ = std::ranges::all_of(inflows, is_deep) ? kMinBankHeightM : kBedNoiseM;
    sections_ = outline.divide_into_sections(bank_height_m_);
  }

  [[nodiscard]] std::span<const Section> get_sections() const { return sections_; }

  /// Returns the ends whose roles rest on weak evidence. A scenario that needs river_outlets must decide these too.
  [[nodiscard]] const std::set<const Section*>& get_doubtful_ends() const { return doubtful_ends_; }

  [[nodiscard]] bool is_open(const Section& section) const {
    return std::ranges::any_of(section, [&](size_t index) {
      return faces_[index].outlet_slope > 0 && faces_[index].bed_m <= faces_[section.front()].bed_m + kBedNoiseM;
    });
  }

  Roles assign_roles(const Inflow& inflow) {
    Roles roles;
    const std::vector<Branch> branches = select_channel_branches(trace_branches(inflow.lowest_cell), roles);
    std::vector<Reach> reaches;
    ChannelTrends longest;
    for (const Branch& branch : branches) {
      if (reaches.emplace_back(trace_reach(branch, branches)).cells.size() > longest.length && !branch.is_perched) {
        longest = fit_channel_trends(terrain_, reaches.back().cells);
      }
    }
    for (size_t index = 0; const Branch& branch : branches) {
      const Reach& reach = reaches[index++];
      roles[branch.section] = branch.section == nullptr ? Role::kOutlet : judge_end(branch, reach, longest);
      if (branch.section != nullptr && branches.size() > 2 && reach.cells.size() < kProfileLength) {
        correct_outlet_slope(*branch.section, reach.cells);
      }
    }
    return roles;
  }

 private:
  [[nodiscard]] float measure_crest_m(std::span<const Cell> cells) const {
    return std::ranges::max(cells | std::views::transform([&](Cell cell) { return terrain_.get_bed_m(cell); }));
  }

  /// A channel that crosses the outline obliquely has no cross-section at its end, and a short one has few.
  [[nodiscard]] bool is_banked(std::span<const Cell> course) const {
    const auto has_banks = [&](Cell cell) { return find_cross_section(terrain_, cell, bank_height_m_).has_value(); };
    course = course.first(std::min(course.size(), kMinReachLength));
    return has_banks(course.front()) || 2 * std::ranges::count_if(course, has_banks) > std::ssize(course);
  }

  Role judge_end(const Branch& branch, const Reach& reach, const ChannelTrends& longest) {
    const Section& section = *branch.section;
    if (!is_open(section)) {
      return Role::kEntry;
    }
    const int direction = find_direction(reach, longest);
    if (has_inflow(section, 1)) {
      return direction < 0 ? Role::kUndetermined : Role::kEntry;
    }
    if (direction != 0) {
      if (may_be_undulation(reach)) {
        doubtful_ends_.insert(&section);
      }
      return direction < 0 ? Role::kOutlet : Role::kRising;
    }
    // An inflow that is only near the end may be a lateral one above the outlet, or one beyond the junction.
    const bool is_fed = reach.junction_index >= kMinReachLength && has_inflow(section, kAdjacentDistance) &&
                        supports_direction(fit_channel_trends(terrain_, reach.cells).banks, 1);
    if (is_fed) {
      doubtful_ends_.insert(&section);
    }
    if (is_fed || is_stage_wall_[section.front()]) {
      return Role::kRising;
    }
    if (branch.is_perched) {
      return is_falling_clearly(faces_[section.front()]) ? Role::kFloodplain : Role::kRising;
    }
    return Role::kUndetermined;
  }

  /// One side of an undulation of the plain is as smooth as a slope, and can fill a reach that a junction cuts short.
  [[nodiscard]] bool may_be_undulation(const Reach& reach) const {
    return reach.junction_index < kProfileLength &&
           std::abs(fit_channel_trends(terrain_, reach.cells).bed.fall_m) < kMaxPoolDepthM;
  }

  /// The cells beyond a near junction have the other channel's slope, so those before it must have their share.
  [[nodiscard]] int find_direction(const Reach& reach, const ChannelTrends& longest) const {
    const auto& [cells, junction_index] = reach;
    const int direction = find_clear_direction(terrain_, cells, longest);
    if (junction_index < 2 || junction_index >= cells.size()) {
      return direction;
    }
    const Trend bed = fit_channel_trends(terrain_, cells).bed;
    const Trend own{terrain_.get_bed_m(cells[0]) - terrain_.get_bed_m(cells[junction_index - 1]), bed.noise_m};
    const double share = static_cast<double>(junction_index) / static_cast<double>(cells.size());
    return supports_direction(own, direction) && 2 * own.fall_m / bed.fall_m > share ? direction : 0;
  }

  /// Returns whether an inflow is within `max_distance` cells of the section's bed, and not above it.
  [[nodiscard]] bool has_inflow(const Section& section, int max_distance) const {
    return std::ranges::any_of(inflows_, [&](const Inflow& inflow) {
      return std::ranges::any_of(section, [&](size_t index) {
        return faces_[index].bed_m < faces_[section.front()].bed_m + kMinBankHeightM &&
               terrain_.get_bed_m(inflow.lowest_cell) < faces_[index].bed_m + kMinBankHeightM &&
               measure_distance(faces_[index].cell, inflow.lowest_cell.get_box()) <= max_distance;
      });
    });
  }

  /// Below a fork, the outline's profile turns into the other arm, or climbs its bank, and would dam or drain this one.
  void correct_outlet_slope(const Section& section, std::span<const Cell> reach) {
    constexpr double kMinSlopeRatio = 1.5;
    const Trend bed = fit_channel_trends(terrain_, reach).bed;
    if (!supports_direction(bed, -1)) {
      return;
    }
    const OutlineFace low_point = faces_[section.front()];
    const double x_m = (reach.front().column - reach.back().column) * terrain_.grid.cell_width_m;
    const double y_m = (reach.front().row - reach.back().row) * terrain_.grid.cell_height_m;
    const double slope =
        -bed.fall_m * (x_m * low_point.normal.column + y_m * low_point.normal.row) / (x_m * x_m + y_m * y_m);
    if (slope < kMinTerrainSlope ||
        std::max(slope, low_point.terrain_slope) < kMinSlopeRatio * std::min(slope, low_point.terrain_slope)) {
      return;
    }
    for (const size_t index : section) {
      if (OutlineFace& face = faces_[index];
          face.normal == low_point.normal && face.outlet_slope > 0 && face.terrain_slope == low_point.terrain_slope) {
        face.outlet_slope = slope;
      }
    }
  }

  /// Returns the junction of each of `branches` with `line`, which passes their inflow.
  std::vector<Junction> list_junctions(std::span<const Branch> branches, std::span<const Cell> line) {
    const Box raster = terrain_.grid.get_raster_box();
    is_on_line_.resize(raster.get_cell_count());
    const auto mark_line = [&](bool is_on_line) {
      std::ranges::for_each(line,
                            [&](Cell cell) { is_on_line_[raster.get_offset(cell.column, cell.row)] = is_on_line; });
    };
    const auto touches_line = [&](const Box& box) {
      const auto [columns, rows] = intersect(box, raster);
      bool is_touched = false;
      for (int row = rows.begin; row < rows.end; ++row) {
        for (int column = columns.begin; column < columns.end; ++column) {
          is_touched = is_touched || is_on_line_[raster.get_offset(column, row)];
        }
      }
      return is_touched;
    };
    mark_line(true);
    std::vector<Junction> junctions;
    for (const Branch& branch : branches) {
      const auto box = std::ranges::find_if(branch.cross_sections, touches_line);
      const auto cell = std::ranges::find_if(line, [&](Cell other) { return measure_distance(other, *box) == 0; });
      junctions.emplace_back(box - branch.cross_sections.begin(), cell - line.begin());
    }
    mark_line(false);
    return junctions;
  }

  /// Returns a branch for each stage and each section that is connected to `inflow_cell` below the flood height.
  std::vector<Branch> trace_branches(Cell inflow_cell) {
    const SubmergedRegion region(terrain_, inflow_cell, terrain_.get_bed_m(inflow_cell) + kMaxFloodHeightM,
                                 terrain_.grid.get_raster_box());
    std::vector<Branch> branches;
    const auto add_branch = [&](const Section* section, Cell end) {
      Branch& branch = branches.emplace_back(section, shorten_path(terrain_, region.trace_path(end), bank_height_m_));
      for (const Cell cell : branch.path) {
        branch.cross_sections.push_back(find_cross_section(terrain_, cell, bank_height_m_).value_or(cell.get_box()));
      }
    };
    const auto get_reached_bed_m = [&](Cell cell) {
      return region.contains(cell) ? terrain_.get_bed_m(cell) : kWallBed;
    };
    for (const Stage& stage : stages_) {
      if (const Cell lowest = std::ranges::min(stage.cells, {}, get_reached_bed_m); region.contains(lowest)) {
        add_branch(nullptr, lowest);
      }
    }
    for (const Section& section : sections_) {
      const Cell end = faces_[section.front()].cell;
      const auto is_adjacent = [&](Cell cell) { return measure_distance(cell, end.get_box()) <= kAdjacentDistance; };
      if (region.contains(end) &&
          std::ranges::none_of(stages_ | std::views::transform(&Stage::cells) | std::views::join, is_adjacent)) {
        add_branch(&section, end);
      }
    }
    return branches;
  }

  /// Returns the branches that the river's channel has. Adds to `roles` those that only its floods can reach.
  std::vector<Branch> select_channel_branches(std::vector<Branch> branches, Roles& roles) {
    if (branches.empty()) {
      return {};
    }
    // The river falls on its easiest way out, and backs up into another branch by at most its depth.
    const auto main_branch = std::ranges::min_element(branches, {}, [&](const Branch& branch) {
      return std::pair(measure_crest_m(branch.path), terrain_.get_bed_m(branch.path[0]));
    });
    const std::vector<Junction> junctions = list_junctions(branches, main_branch->path);
    std::vector<Branch> selected;
    for (size_t index = 0; const Branch& branch : branches) {
      const auto [branch_index, line_index] = junctions[index++];
      const float crest_m = measure_crest_m(std::span(branch.path).first(branch_index + 1));
      const float rise_m = crest_m - measure_crest_m(std::span(main_branch->path).first(line_index + 1));
      if (rise_m >= kMaxFloodHeightM) {
        continue;
      }
      const bool is_beyond_divide = std::min(rise_m, crest_m - terrain_.get_bed_m(branch.path[0])) > kMinDivideHeightM;
      if (branch.section == nullptr || (!is_beyond_divide && is_banked(extend_course(branch, branches)))) {
        selected.push_back(branch);
        selected.back().is_perched = rise_m - (crest_m - terrain_.get_bed_m(branch.path[0])) > kMinDivideHeightM;
      } else {
        roles[branch.section] = Role::kFloodplain;
      }
    }
    return selected;
  }

  /// Returns the path of `branch`, followed by that of the longest other branch if the inflow is between them.
  std::vector<Cell> extend_course(const Branch& branch, std::span<const Branch> branches) {
    const std::vector<Junction> junctions = list_junctions(branches, branch.path);
    std::span<const Cell> continuation;
    for (size_t index = 0; const Branch& other : branches) {
      const Box& cross_section = other.cross_sections[junctions[index++].branch_index];
      if (&other != &branch && other.path.size() > continuation.size() &&
          measure_distance(branch.path.back(), cross_section) <= kAdjacentDistance) {
        continuation = std::span(other.path).first(other.path.size() - 1);
      }
    }
    std::vector<Cell> course = branch.path;
    course.insert(course.end(), continuation.rbegin(), continuation.rend());
    return course;
  }

  Reach trace_reach(const Branch& branch, std::span<const Branch> branches) {
    Reach reach{extend_course(branch, branches), SIZE_MAX};
    for (const auto [branch_index, line_index] : list_junctions(branches, reach.cells)) {
      if (branch_index > 0) {
        reach.junction_index = std::min(reach.junction_index, line_index);
      }
    }
    // The cells at a junction have the bed of the other channel, and a gap in a bank.
    const size_t length = reach.junction_index - std::min<size_t>(reach.junction_index / 4, kAdjacentDistance);
    reach.cells.resize(std::min(reach.cells.size(), std::max(length, kMinReachLength)));
    return reach;
  }

  const Terrain& terrain_;
  std::span<const Inflow> inflows_;
  std::span<const Stage> stages_;
  std::span<OutlineFace> faces_;
  std::vector<bool> is_stage_wall_;  ///< From list_stage_walls.
  float bank_height_m_ = 0;
  std::vector<Section> sections_;
  std::set<const Section*> doubtful_ends_;
  std::vector<bool> is_on_line_;  ///< All false between the calls of list_junctions.
};

const Section* find_listed_section(const Terrain& terrain, const RiverTracer& tracer, Cell cell, Outline& outline) {
  const std::vector<size_t> indexes = outline.find_faces(cell, kAdjacentDistance);
  const auto nearest = std::ranges::min_element(
      indexes, {}, [&](size_t index) { return measure_distance(outline.get_faces()[index].cell, cell.get_box()); });
  for (const Section& section : tracer.get_sections()) {
    if (nearest != indexes.end() && std::ranges::count(section, *nearest) > 0 && tracer.is_open(section)) {
      return &section;
    }
  }
  throw_error("river_outlets has {}, which is not within {} cells of an edge that is open and has no inflow or stage",
              describe_cell(terrain, cell), kAdjacentDistance);
}

/// Gives each section one role in all `rivers`. It is undetermined if they contradict each other.
void merge_roles(std::span<Roles> rivers) {
  std::map<const Section*, std::set<Role>> all_roles;
  for (const auto& [section, role] : rivers | std::views::join) {
    all_roles[section].insert(role);
  }
  for (auto& [section, role] : rivers | std::views::join) {
    const std::set<Role>& roles = all_roles[section];
    const bool is_outlet = roles.contains(Role::kOutlet);
    role = is_outlet && roles.contains(Role::kRising) ? Role::kUndetermined
           : is_outlet                                ? Role::kOutlet
           : roles.contains(Role::kEntry)             ? Role::kEntry
           : roles.contains(Role::kRising)            ? Role::kRising
                                                      : *roles.begin();
  }
}

/// `outlets` are the certain ones. Each line lists them, so that no later change of the scenario closes one.
[[noreturn]] void reject_undetermined_ends(const Terrain& terrain, const std::string& source,
                                           std::span<const Cell> ends, std::span<const Cell> outlets) {
  const auto format_line = [&](std::span<const Cell> further_outlets) {
    std::vector<std::string> points;
    for (const Cell cell : std::array{outlets, further_outlets} | std::views::join) {
      points.push_back(format_point(terrain, cell));
    }
    return fmt::format("`river_outlets = [{}]`", fmt::join(points, ", "));
  };
  std::string choices;
  for (const Cell& end : ends.first(std::min(ends.size(), kMaxSuggestionCount))) {
    choices += fmt::format("{} if water leaves at {}, ", format_line({&end, 1}), describe_cell(terrain, end));
  }
  throw_error(
      "{}: the terrain does not determine whether water enters or leaves at {} of the river's channel; add one line to "
      "the top of the scenario: {}{}or {} if it leaves at none of these",
      source, ends.size() == 1 ? "one end" : fmt::format("{} ends", ends.size()), choices,
      ends.size() == 1 ? "" : format_line(ends) + " if it leaves at all (delete the points at which it does not), ",
      format_line({}));
}

[[noreturn]] void reject_omitted_end(const Terrain& terrain, Cell end) {
  throw_error(
      "river_outlets omits {}, towards which the river's channel falls; add {} to it if water leaves there, or else "
      "list that edge in closed_edges",
      describe_cell(terrain, end), format_point(terrain, end));
}

}  // namespace

void close_river_entries(const Scenario& scenario, std::span<const Inflow> inflows, std::span<const Stage> stages,
                         const std::optional<std::vector<Cell>>& listed_outlets, Outline& outline) {
  if (inflows.empty()) {
    return;
  }
  const Terrain& terrain = scenario.terrain;
  const std::span<OutlineFace> faces = outline.get_faces();
  RiverTracer tracer(terrain, inflows, stages, list_stage_walls(stages, outline, scenario), outline);
  std::vector<Roles> rivers;
  std::ranges::transform(inflows, std::back_inserter(rivers),
                         [&](const Inflow& inflow) { return tracer.assign_roles(inflow); });
  merge_roles(rivers);
  std::set<const Section*> outlets;
  for (const Cell cell : listed_outlets.value_or(std::vector<Cell>())) {
    outlets.insert(find_listed_section(terrain, tracer, cell, outline));
  }
  std::set<const Section*> falling_ends;
  std::set<const Section*> entries;
  std::set<const Section*> undetermined;
  const auto get_bed_m = [&](const Section* section) { return faces[section->front()].bed_m; };
  for (const Roles& roles : rivers) {
    std::map<Role, std::vector<const Section*>> sections;
    for (const auto& [section, role] : roles) {
      sections[role].push_back(section);
    }
    std::vector<const Section*>& candidates = sections[Role::kUndetermined];
    // Water that spreads over a plain leaves through a low point that has no banks.
    const auto has_other_exit = [&](const Section* end) {
      return !sections[Role::kOutlet].empty() ||
             std::ranges::any_of(sections[Role::kFloodplain], [&](const Section* other) {
               return tracer.is_open(*other) && get_bed_m(other) < get_bed_m(end) + kBedNoiseM;
             });
    };
    // A rising end may be above a dam that hides the outlet, unless the river is known to enter elsewhere.
    const bool allows_elimination = !candidates.empty() || !sections[Role::kEntry].empty();
    if (candidates.empty()) {
      std::ranges::remove_copy_if(sections[Role::kRising], std::back_inserter(candidates), has_other_exit);
    }
    if (!listed_outlets && allows_elimination && candidates.size() == 1 && !has_other_exit(candidates[0])) {
      outlets.insert(candidates[0]);
    }
    undetermined.insert(candidates.begin(), candidates.end());
    std::ranges::remove_copy(sections[Role::kOutlet], std::inserter(falling_ends, falling_ends.end()), nullptr);
    for (const Role role : {Role::kEntry, Role::kRising, Role::kUndetermined}) {
      entries.insert(sections[role].begin(), sections[role].end());
    }
  }
  if (listed_outlets && !undetermined.empty()) {
    for (const Section* section : tracer.get_doubtful_ends()) {
      if (falling_ends.contains(section) && !outlets.contains(section)) {
        reject_omitted_end(terrain, faces[section->front()].cell);
      }
    }
  }
  std::erase_if(undetermined, [&](const Section* section) { return outlets.contains(section); });
  if (!listed_outlets && !undetermined.empty()) {
    const auto list_cells = [&](const std::set<const Section*>& sections) {
      std::vector<Cell> cells;
      std::ranges::transform(sections, std::back_inserter(cells),
                             [&](const Section* section) { return faces[section->front()].cell; });
      return cells;
    };
    const auto river =
        std::ranges::find_if(rivers, [&](const Roles& roles) { return roles.contains(*undetermined.begin()); });
    outlets.insert(falling_ends.begin(), falling_ends.end());
    for (const Section* section : tracer.get_doubtful_ends()) {
      undetermined.insert(section);
      outlets.erase(section);
    }
    reject_undetermined_ends(terrain, inflows[river - rivers.begin()].source, list_cells(undetermined),
                             list_cells(outlets));
  }
  for (const Section* section : entries) {
    for (const size_t index : outlets.contains(section) ? Section() : *section) {
      // The bed falls towards an entry that has a pool. Beyond the river's valley, rain still runs off.
      const bool is_in_valley = faces[faces[index].low_point_index].bed_m < get_bed_m(section) + kMinBankHeightM &&
                                faces[index].bed_m < get_bed_m(section) + kMaxFloodHeightM;
      if (is_in_valley || !is_falling_clearly(faces[index])) {
        faces[index].outlet_slope = 0;
      }
    }
  }
  std::vector<bool> is_outlet(faces.size());
  for (const auto& [section, role] : rivers | std::views::join) {
    if (section != nullptr && (role == Role::kOutlet || outlets.contains(section))) {
      std::ranges::for_each(*section, [&](size_t index) { is_outlet[index] = true; });
    }
  }
  for (const Inflow& inflow : inflows) {
    close_adjacent_faces(terrain, inflow, is_outlet, outline);
  }
}

}  // namespace flood
