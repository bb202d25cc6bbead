// Time stepping. A member advances in rounds of `steps_per_round` equal steps.
//
// The step of round r is stable for a margin above the largest depth of round r - kPlanLag, so round r can be planned
// while the rounds between them run. Afterwards the largest depth at any step of the round is checked against the
// stability limit. If the check fails, the member restarts from time 0 with a DepthFloor: it repeats the earlier rounds
// exactly, and takes smaller steps from the failed round on. This gives the result of a rollback without the memory of
// a checkpoint.
//
// The steps decide the last centimetres of a depth, so a continued forecast must take those of an unsplit one. A round
// therefore ends at each multiple of kAlignmentS, no plan depends on later inputs, and a state has the StepHistory.
// Neither the save time nor the duration changes a round. If one of them is within a round, a *partial round* computes
// the steps up to it, and a fraction of the last step's transfers. The next forecast starts with the rest.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "model/boundary.h"
#include "model/forecast.h"
#include "model/member.h"
#include "model/units.h"

namespace flood {

struct TimeWindow {
  double start_s = 0;
  double end_s = 0;
  int step_count = 0;  ///< If the window is a round.

  [[nodiscard]] double get_length_s() const { return end_s - start_s; }
  [[nodiscard]] double get_midpoint_s() const { return (start_s + end_s) / 2; }
};

/// A time within a round at which the rate of rain may change.
struct RainBreakpoint {
  float time_fraction = 0;
  std::vector<float> rain_fractions;  ///< For each series, the fraction of the round's rain that has fallen by then.
};

/// All that a patch needs to advance one round.
struct RoundPlan {
  Grid grid;
  TimeWindow window;
  double outflow_interval_s = 0;
  double manning_n = 0;
  double peak_rain = 0;  ///< Quanta in the round: at the centre of a storm, or everywhere if `storms` is empty.
  double storm_radius_m = 0;
  std::vector<Position> storms;  ///< Empty if there is no rain.
  std::vector<float> grid_rain;  ///< Quanta in the round for each cell of a rainfall grid. `peak_rain` is the largest.
  std::vector<RainBreakpoint> rain_breakpoints;
  std::vector<BoundaryPlan> boundaries;
  Depth arrival_depth = 0;
  bool is_last = false;
  bool saves_flow = false;
  double rounding_offset = 0;  ///< From compute_rounding_offset.
  /// Of a partial round. Its `window` counts the steps of this one that it overlaps.
  std::optional<TimeWindow> whole_window;

  [[nodiscard]] TimeWindow get_whole_window() const { return whole_window.value_or(window); }
  /// Returns whether the steps differ in their rain or length.
  [[nodiscard]] bool has_unequal_steps() const { return whole_window || !rain_breakpoints.empty(); }
  /// Returns whether an earlier forecast has computed the start of the round.
  [[nodiscard]] bool is_resumed() const { return get_whole_window().start_s < 0; }
  /// Returns the number of steps of the whole round before time 0, which may have a fraction.
  [[nodiscard]] double count_earlier_steps() const;
  /// Returns the start of a step of `window`, or for `window.step_count` its end.
  [[nodiscard]] double get_step_time_s(int step) const;
  /// The inverse of get_step_time_s, rounded as in the whole round.
  [[nodiscard]] int find_nearest_step(double time_s) const;
};

/// For kDepthFloorDurationS from `start_s`, steps are planned as if a depth of `depth_m` had been observed.
struct DepthFloor {
  double start_s = 0;
  double depth_m = 0;
};

inline constexpr int kMaxStepsPerRound = 64;
/// A member's tiles may be this many rounds apart, less the time that the reports and orders take.
inline constexpr int kPlanLag = 4;
/// Storms do not move within a round, and the depth margin must last for kPlanLag, so their duration is limited.
inline constexpr double kMaxRoundS = 120;
inline constexpr double kAlignmentS = 300;
/// The times of rounds are multiples of this, so that a change of their origin is exact.
inline constexpr double kTimeResolutionS = 0x1p-20;
/// Without a limit, one flood would shorten the steps of all the forecasts that continue it.
inline constexpr double kDepthFloorDurationS = 86400;

/// Returns the nearest multiple of kTimeResolutionS.
double round_time_s(double time_s);

/// `rain` is one series.
double get_cumulative_rain_m(RainSeries rain, double time_s);

/// Returns the limit of a round's length if the largest observed depth is `depth_m`.
double compute_max_round_s(const Forecast& forecast, double depth_m);

/// Plans the round after `previous`, which is {0, 0} at first. The last round ends exactly at `forecast.duration_s`.
RoundPlan plan_round(const Forecast& forecast, RainSeries rain, const Member& member, TimeWindow previous,
                     Depth observed_depth, std::span<const DepthFloor> floors);

/// Plans the part of the round `whole_window` that is between time 0 and `end_s`.
RoundPlan plan_round_until(const Forecast& forecast, RainSeries rain, const Member& member, TimeWindow whole_window,
                           double end_s);

/// Returns whether a round whose largest depth was `max_depth` met the stability limit.
bool is_round_stable(const Forecast& forecast, TimeWindow window, Depth max_depth);

/// Returns the floor for the restart after an unstable round. Throws if `max_depth` exceeds kMaxDepthM although the
/// round's steps were stable up to that depth.
DepthFloor make_depth_floor(const Forecast& forecast, TimeWindow window, Depth max_depth);

/// Returns a time by which the kPlanLag rounds after `window` will have ended.
double bound_end_of_next_rounds(TimeWindow window);

/// Returns boxes that contain every cell that rain, a boundary or the initial flow may wet during `window`, or that is
/// saved in it.
std::vector<Box> bound_sources(const Forecast& forecast, RainSeries rain, const Member& member, TimeWindow window);

/// Returns columns that contain the cells of `row` on which `storm` rains.
Interval bound_storm_columns(const RoundPlan& plan, Position storm, int row);

}  // namespace flood
