// The sequence of one member's rounds, whichever driver computes them.
#pragma once

#include <array>
#include <optional>

#include "model/results.h"

namespace flood {

/// What the steps after a time depend on, besides the inputs. Its times are relative to that time.
struct StepHistory {
  double origin_s = 0;     ///< See Member.
  TimeWindow last_window;  ///< A whole round. If it ends after time 0, the next forecast resumes it.
  /// For the next rounds, the largest depth kPlanLag rounds earlier, extrapolated if it was rising. For a round
  /// to be resumed, its largest depth so far.
  std::array<Depth, kPlanLag> expected_depths = {};
  Depth last_depth = 0;
  std::vector<DepthFloor> floors;

  /// Returns the history of water that has had `max_depth` until now.
  static StepHistory make_steady(Depth max_depth);
};

struct MemberProgress {
  Member member;
  std::vector<DepthFloor> floors;  ///< One for each restart.
  MemberTotals totals;
  TimeWindow window;  ///< Of the last planned round, which may be partial.
  /// After the last recorded round, except that it has the origin, the window and the floors of time 0.
  StepHistory history;
  int unrecorded_round_count = 0;
  std::optional<StepHistory> saved_history;  ///< At the save time, once that round has been recorded.

  /// Returns the member at time 0.
  static MemberProgress start_attempt(const Member& member, std::vector<DepthFloor> floors,
                                      const StepHistory& history = {});

  [[nodiscard]] bool has_more_rounds(const Forecast& forecast) const { return window.end_s < forecast.duration_s; }
  /// The round kPlanLag before it must have been recorded.
  RoundPlan plan_next_round(const Forecast& forecast, RainSeries rain);
  /// If the save time is within the round of `plan`, returns the partial round that ends then.
  [[nodiscard]] std::optional<RoundPlan> plan_saved_part(const Forecast& forecast, RainSeries rain,
                                                         const RoundPlan& plan) const;
  /// Records the whole windows of the rounds in order. If this one was unstable, it adds to `floors` and returns false:
  /// the member must start another attempt.
  bool record_round(const Forecast& forecast, TimeWindow round_window, const RoundReport& report);
};

}  // namespace flood
