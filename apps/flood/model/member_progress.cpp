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
StepHistory export_history(const MemberProgress& progress, TimeWindow window, double save_time_s) {
  StepHistory history = progress.history;
  const double shift_s = round_time_s(save_time_s);
  history.origin_s += shift_s;
  history.last_window = {window.start_s - shift_s, round_time_s(window.end_s) - shift_s, window.step_count};
  history.floors.clear();
  for (const auto [start_s, depth_m] : list_all_floors(progress)) {
    if (start_s < window.end_s && window.end_s < start_s + kDepthFloorDurationS) {
      history.floors.push_back({start_s - shift_s, depth_m});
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
  progress.member.start_s = history.last_window.end_s;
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
  const std::optional<double> flow_time_s = find_saved_flow_time_s(forecast, member);
  if (flow_time_s == member.start_s && !saved_history) {
    saved_history = export_history(*this, history.last_window, forecast.cycle.save_time_s);
  }
  const uint64_t rise = report.max_depth - std::min(report.max_depth, history.last_depth);
  std::shift_left(history.expected_depths.begin(), history.expected_depths.end(), 1);
  history.expected_depths.back() = std::min<uint64_t>(report.max_depth + kPlanLag * rise, kMaxDepthM * kQuantaPerMetre);
  history.last_depth = report.max_depth;
  --unrecorded_round_count;
  if (round_window.end_s == flow_time_s) {
    saved_history = export_history(*this, round_window, forecast.cycle.save_time_s);
  }
  // Adds the share of `volume` after time 0 to `total`, and returns the replayed share.
  const auto add_volume = [&](uint64_t volume, uint64_t& total) {
    const double fraction = std::clamp(-round_window.start_s / round_window.get_length_s(), 0.0, 1.0);
    const uint64_t replayed_volume = std::min(static_cast<uint64_t>(fraction * static_cast<double>(volume)), volume);
    total += volume - replayed_volume;
    return replayed_volume;
  };
  totals.initial_volume += report.initial_volume + add_volume(report.rain_volume, totals.rain_volume) +
                           add_volume(report.inflow_volume, totals.inflow_volume) -
                           add_volume(report.loss_volume, totals.loss_volume);
  return true;
}

}  // namespace flood
