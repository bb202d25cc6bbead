// The lowest lines of a terrain, their cross-sections, and whether they fall.
#pragma once

#include <optional>

#include "tool/outline.h"

namespace flood {

/// No pool of a river's bed is deeper.
inline constexpr double kMaxPoolDepthM = 1.5;

/// The cells below a level that are connected to a start cell, and the lowest path to each.
class SubmergedRegion {
 public:
  SubmergedRegion(const Terrain& terrain, Cell start, float level_m, const Box& bounds);

  [[nodiscard]] bool contains(Cell cell) const;
  [[nodiscard]] const Box& get_extent() const { return extent_; }
  /// Returns the cells from `end`, which the region contains, to the start.
  [[nodiscard]] std::vector<Cell> trace_path(Cell end) const;

 private:
  Box bounds_;
  Cell start_;
  Box extent_;
  std::vector<uint8_t> directions_;  ///< The index in kDirections of the step into each cell.
};

/// Returns the shorter of the row and the column through `cell`, from bank to bank, in which the terrain rises by
/// `depth_m` on both sides.
std::optional<Box> find_cross_section(const Terrain& terrain, Cell cell, float depth_m);

/// Returns the ends of `path` and one cell of each cross-section between them, which omits its steps across a channel
/// and its detours within one.
std::vector<Cell> shorten_path(const Terrain& terrain, std::span<const Cell> path, float depth_m);

/// The line through a profile.
struct Trend {
  double fall_m = 0;   ///< From the first sample to the last.
  double noise_m = 0;  ///< The RMS of the residuals.
};

struct ChannelTrends {
  Trend bed;
  Trend banks;        ///< Level if most of the channel has none.
  size_t length = 0;  ///< Of the path.
};

ChannelTrends fit_channel_trends(const Terrain& terrain, std::span<const Cell> path);

/// Returns whether `trend` falls (1) or rises (-1) by enough to confirm or contradict other evidence.
bool supports_direction(const Trend& trend, int direction);

/// Returns 1 if the channel clearly falls along `path`, -1 if it clearly rises, and 0 otherwise. `reference` is of the
/// longest reach, whose noise includes the pools and undulations that look like a slope within a shorter one.
int find_clear_direction(const Terrain& terrain, std::span<const Cell> path, const ChannelTrends& reference);

}  // namespace flood
