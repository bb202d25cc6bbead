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

/// Returns the history at `time_s`, which is within the round `window` or at its end.
StepHistory export_history(const MemberProgress& progress, TimeWindow window, double time_s) {
  StepHistory history = progress.history;
  history.origin_s += time_s;
  history.last_window = {window.start_s - time_s, window.end_s - time_s, window.step_count};
  history.floors.clear();
  for (const auto [start_s, depth_m] : list_all_floors(progress)) {
    if (start_s < time_s && time_s < start_s + kDepthFloorDurationS) {
      history.floors.push_back({start_s - time_s, depth_m});
    }
  }
  return history;
}

/// Returns whether time 0 is within a round that suits `forecast`, and that no attempt has found unstable.
bool can_resume_round(const Forecast& forecast, const MemberProgress& progress) {
  const TimeWindow window = progress.history.last_window;
  return window.end_s > 0 && window.step_count == forecast.steps_per_round &&
         window.get_length_s() <= compute_max_round_s(forecast, 0) + kTimeResolutionS &&
         std::ranges::none_of(progress.floors, [](DepthFloor floor) { return floor.start_s < 0; });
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
  MemberProgress progress{member, std::move(floors), totals, {}, history};
  progress.member.origin_s = history.origin_s;
  return progress;
}

RoundPlan MemberProgress::plan_next_round(const Forecast& forecast, RainSeries rain) {
  const Depth expected_depth = history.expected_depths.at(unrecorded_round_count++);
  const TimeWindow initial = history.last_window;
  const bool is_first = window.step_count == 0;
  const bool is_resumed = window.start_s == 0 && can_resume_round(forecast, *this);
  const TimeWindow previous = is_resumed ? initial
                              : is_first ? TimeWindow{-initial.get_length_s(), 0, initial.step_count}
                                         : window;
  RoundPlan plan = is_first && is_resumed
                       ? plan_round_until(forecast, rain, member, initial, forecast.duration_s)
                       : plan_round(forecast, rain, member, previous, expected_depth, list_all_floors(*this));
  window = plan.window;
  totals.step_count += window.step_count;
  return plan;
}

std::optional<RoundPlan> MemberProgress::plan_saved_part(const Forecast& forecast, RainSeries rain,
                                                         const RoundPlan& plan) const {
  const double time_s = round_time_s(forecast.cycle.save_time_s);
  if (time_s <= plan.window.start_s || time_s >= plan.get_whole_window().end_s) {
    return std::nullopt;
  }
  return plan_round_until(forecast, rain, member, plan.get_whole_window(), forecast.cycle.save_time_s);
}

bool MemberProgress::record_round(const Forecast& forecast, TimeWindow round_window, const RoundReport& report) {
  if (!is_round_stable(forecast, round_window, report.max_depth)) {
    floors.push_back(make_depth_floor(forecast, round_window, report.max_depth));
    return false;
  }
  const Depth max_depth = std::max(report.max_depth, round_window.start_s < 0 ? history.expected_depths.front() : 0);
  const double save_time_s = round_time_s(forecast.cycle.save_time_s);
  if (std::max(round_window.start_s, 0.0) < save_time_s && save_time_s < round_window.end_s) {
    saved_history = export_history(*this, round_window, save_time_s);
    saved_history->expected_depths.front() = max_depth;
  }
  const uint64_t rise = max_depth - std::min(max_depth, history.last_depth);
  std::shift_left(history.expected_depths.begin(), history.expected_depths.end(), 1);
  history.expected_depths.back() = std::min<uint64_t>(max_depth + kPlanLag * rise, kMaxDepthM * kQuantaPerMetre);
  history.last_depth = max_depth;
  --unrecorded_round_count;
  if (round_window.end_s == save_time_s) {
    saved_history = export_history(*this, round_window, save_time_s);
  }
  totals.rain_volume += report.rain_volume;
  totals.inflow_volume += report.inflow_volume;
  totals.initial_volume += report.initial_volume;
  totals.loss_volume += report.loss_volume;
  return true;
}

}  // namespace flood
