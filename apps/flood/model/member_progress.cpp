#include "model/member_progress.h"

#include <algorithm>
#include <cmath>

namespace flood {
namespace {

std::vector<DepthFloor> list_all_floors(const MemberProgress& progress) {
  std::vector<DepthFloor> floors = progress.history.floors;
  floors.insert(floors.end(), progress.floors.begin(), progress.floors.end());
  return floors;
}

/// Returns the history at the end of `window`, the last recorded round.
StepHistory export_history(const MemberProgress& progress, TimeWindow window) {
  StepHistory history = progress.history;
  history.origin_s += std::round(window.end_s / kTimeResolutionS) * kTimeResolutionS;
  history.last_window = {-window.get_length_s(), 0, window.step_count};
  history.floors.clear();
  for (const auto [start_s, depth_m] : list_all_floors(progress)) {
    if (start_s < window.end_s && window.end_s < start_s + kDepthFloorDurationS) {
      history.floors.push_back({start_s - window.end_s, depth_m});
    }
  }
  return history;
}

}  // namespace

StepHistory StepHistory::make_steady(Depth max_depth) {
  StepHistory history{.last_depth = max_depth};
  history.expected_depths.fill(max_depth);
  return history;
}

MemberProgress MemberProgress::start_attempt(const Member& member, std::vector<DepthFloor> floors,
                                             const StepHistory& history) {
  const MemberTotals totals{.initial_volume = member.initial_state.volume, .restart_count = floors.size()};
  MemberProgress progress{member, std::move(floors), totals, history.last_window, history};
  progress.member.origin_s = history.origin_s;
  return progress;
}

RoundPlan MemberProgress::plan_next_round(const Forecast& forecast, RainSeries rain) {
  const Depth expected_depth = history.expected_depths.at(unrecorded_round_count++);
  RoundPlan plan = plan_round(forecast, rain, member, window, expected_depth, list_all_floors(*this));
  window = plan.window;
  totals.step_count += window.step_count;
  return plan;
}

bool MemberProgress::record_round(const Forecast& forecast, TimeWindow round_window, const RoundReport& report) {
  if (!is_round_stable(forecast, round_window, report.max_depth)) {
    floors.push_back(make_depth_floor(forecast, round_window, report.max_depth));
    return false;
  }
  const uint64_t rise = report.max_depth - std::min(report.max_depth, history.last_depth);
  std::shift_left(history.expected_depths.begin(), history.expected_depths.end(), 1);
  history.expected_depths.back() = std::min<uint64_t>(report.max_depth + kPlanLag * rise, kMaxDepthM * kQuantaPerMetre);
  history.last_depth = report.max_depth;
  --unrecorded_round_count;
  if (round_window.end_s == forecast.cycle.save_time_s) {
    saved_history = export_history(*this, round_window);
  }
  totals.rain_volume += report.rain_volume;
  totals.inflow_volume += report.inflow_volume;
  totals.initial_volume += report.initial_volume;
  totals.loss_volume += report.loss_volume;
  return true;
}

}  // namespace flood
