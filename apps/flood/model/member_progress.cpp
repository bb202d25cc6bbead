#include "model/member_progress.h"

namespace flood {

MemberProgress MemberProgress::start_attempt(const Member& member, std::vector<DepthFloor> floors) {
  const MemberTotals totals{.initial_volume = member.initial_state.volume, .restart_count = floors.size()};
  const Depth depth = member.initial_state.max_depth;
  return {member, std::move(floors), totals, {}, std::vector<Depth>(kPlanLag, depth), depth};
}

RoundPlan MemberProgress::plan_next_round(const Forecast& forecast, RainSeries rain) {
  RoundPlan plan = plan_round(forecast, rain, member, window, expected_depths.at(0), floors);
  expected_depths.erase(expected_depths.begin());
  window = plan.window;
  totals.step_count += window.step_count;
  return plan;
}

bool MemberProgress::record_round(const Forecast& forecast, TimeWindow round_window, const RoundReport& report) {
  if (!is_round_stable(forecast, round_window, report.max_depth)) {
    floors.push_back(make_depth_floor(forecast, round_window, report.max_depth));
    return false;
  }
  const uint64_t rise = report.max_depth - std::min(report.max_depth, last_recorded_depth);
  expected_depths.push_back(std::min<uint64_t>(report.max_depth + kPlanLag * rise, kMaxDepthM * kQuantaPerMetre));
  last_recorded_depth = report.max_depth;
  totals.rain_volume += report.rain_volume;
  totals.inflow_volume += report.inflow_volume;
  totals.initial_volume += report.initial_volume;
  totals.loss_volume += report.loss_volume;
  return true;
}

}  // namespace flood
