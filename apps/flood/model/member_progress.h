// The sequence of one member's rounds, whichever driver computes them.
#pragma once

#include "model/results.h"

namespace flood {

struct MemberProgress {
  Member member;
  std::vector<DepthFloor> floors;
  MemberTotals totals;
  TimeWindow window;  ///< Of the last planned round.
  /// For the next rounds, the largest depth kPlanLag rounds earlier, extrapolated if it was rising.
  std::vector<Depth> expected_depths;
  Depth last_recorded_depth = 0;

  /// Returns the member at time 0.
  static MemberProgress start_attempt(const Member& member, std::vector<DepthFloor> floors);

  [[nodiscard]] bool has_more_rounds(const Forecast& forecast) const { return window.end_s < forecast.duration_s; }
  /// The round kPlanLag before it must have been recorded.
  RoundPlan plan_next_round(const Forecast& forecast, RainSeries rain);
  /// Records the rounds in order. If this one was unstable, it adds to `floors` and returns false: the member must
  /// start another attempt.
  bool record_round(const Forecast& forecast, TimeWindow round_window, const RoundReport& report);
};

}  // namespace flood
