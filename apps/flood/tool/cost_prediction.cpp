#include "tool/cost_prediction.h"

#include <numeric>

#include "model/member_progress.h"
#include "tool/scale_model.h"
#include "tool/sequential.h"

namespace flood {
namespace {

constexpr int kMaxModelledMemberCount = 4;
constexpr int kMinScaleFactor = 6;
/// Of all modelled members, if their largest depth is kNominalDepth.
constexpr double kMaxModelUpdateCount = 1e8;
constexpr Depth kNominalDepth = 2 * kQuantaPerMetre;
/// What a step of a small patch costs beyond its cells, as further columns and rows.
constexpr int kOverheadCellCount = 24;
/// What a round costs for each row of a strip, even if it is dry, in cell updates.
constexpr double kRowCost = 50;
/// What a step costs for each row that it computes, and what a tile's task costs, beyond their cells.
constexpr double kActiveRowCost = 24;
constexpr double kTaskCost = 4e4;
constexpr double kUpdatesPerUnit = 1e4;

constexpr size_t kPartCount = CostProfile{}.weights.size();
/// A round without active tiles is so cheap that the scheduler runs about 20 of them for one of another program.
constexpr double kEmptyRoundWeight = 0.05;

struct PartCost {
  double update_count = kUpdatesPerUnit;
  double round_count = 1;  ///< Of the scheduler, for which a round is one task on each tile.
};

/// For each equal part of the duration.
using PartCosts = std::vector<PartCost>;

/// Returns the steps that `forecast` takes in a simulated second while its largest depth is `max_depth`.
double compute_step_rate(const Forecast& forecast, Depth max_depth) {
  // The alignment adds half a round on average. `max_depth` is too uncertain to predict when it adds one.
  return forecast.steps_per_round *
         (1 / compute_max_round_s(forecast, convert_to_metres(max_depth)) + 0.5 / kAlignmentS);
}

int select_scale_factor(const Forecast& forecast, int member_count) {
  const double step_count = member_count * forecast.duration_s * compute_step_rate(forecast, kNominalDepth);
  int factor = kMinScaleFactor;
  const auto scale_side = [&](double cell_count) { return cell_count / factor + kOverheadCellCount; };
  while (step_count / factor * scale_side(forecast.grid.column_count) * scale_side(forecast.grid.row_count) >
         kMaxModelUpdateCount) {
    ++factor;
  }
  return factor;
}

/// One attempt at a member of the model.
class ModelRun {
 public:
  ModelRun(const Scenario& original, const ScaleModel& model, int factor)
      : original_(original),
        model_(model),
        factor_(factor),
        forecast_(model.get_scenario().forecast),
        raster_(forecast_.grid.get_raster_box()),
        patch_(model.get_scenario(), *list_kernel_variants().rbegin()->second),
        puddle_depths_(raster_.get_cell_count()),
        is_wet_(raster_.get_cell_count()) {}

  /// Appends to `costs`. Returns false after an unstable round.
  bool run_rounds(MemberProgress& progress, PartCosts& costs) {
    const std::vector<RainSample> rain = model_.scale_rain(progress.member.index);
    while (progress.has_more_rounds(forecast_)) {
      const RoundPlan plan = progress.plan_next_round(forecast_, rain);
      const RoundResult result =
          plan.window.start_s == 0 && !original_.initial_flows.empty()
              ? patch_.advance_round(plan, std::array{model_.scale_initial_flow(progress.member.index).get_halo()})
              : patch_.advance_round(plan);
      if (!progress.record_round(forecast_, plan.get_whole_window(), result.report)) {
        return false;
      }
      while (plan.window.end_s >= (static_cast<double>(costs.size()) + 0.5) / kPartCount * forecast_.duration_s) {
        const double step_rate = compute_step_rate(original_.forecast, observe_water());
        costs.push_back(compute_part_cost(plan, step_rate * original_.forecast.duration_s / kPartCount));
      }
    }
    return true;
  }

 private:
  struct StepCost {
    double update_count = 0;
    bool has_active_rows = false;
  };

  [[nodiscard]] PartCost compute_part_cost(const RoundPlan& plan, double step_count) const {
    const StepCost step = compute_step_cost(plan);
    const int steps_per_round = original_.forecast.steps_per_round;
    double round_count = step_count / steps_per_round;
    if (original_.tiling.get_tile_count() == 1) {
      // Such a member runs several rounds in each task.
      round_count /=
          std::max(std::round(original_.tiling.task_update_count / step.update_count / steps_per_round), 1.0);
    } else {
      round_count *=
          (step.has_active_rows ? 1 : kEmptyRoundWeight) / original_.tiling.get_rounds_per_exchange(steps_per_round);
    }
    return {step.update_count * step_count, round_count};
  }

  /// Updates `is_wet_` for one part of the duration, and returns the original's largest depth.
  Depth observe_water() {
    const std::vector<Depth> depths = patch_.get_state().copy_plane(Plane::kDepth, raster_);
    const std::vector<float>& loss_rates = model_.get_scenario().features.loss_rates;
    const auto part_s = static_cast<float>(forecast_.duration_s / kPartCount);
    float max_depth = 0;
    for (size_t offset = 0; offset < depths.size(); ++offset) {
      const CellBlock& block = model_.get_blocks()[offset];
      const float depth = depths[offset] > kDryDepth ? block.compute_max_depth(static_cast<float>(depths[offset])) : 0;
      // The pits within a block stay wet after the model's cell has drained.
      float& puddle_depth = puddle_depths_[offset];
      puddle_depth -= loss_rates.empty() ? 0 : loss_rates[offset] * part_s;
      puddle_depth = std::max(puddle_depth, std::min(depth, block.pit_depth));
      is_wet_[offset] = std::max(depth, puddle_depth) > kDryDepth;
      max_depth = std::max(max_depth, depth);
    }
    return static_cast<Depth>(std::min<double>(max_depth, kMaxDepthM * kQuantaPerMetre));
  }

  /// Returns the original's columns in `strip` that have water or rain in the model's `row`.
  [[nodiscard]] Interval find_source_columns(const RoundPlan& plan, Interval strip, int row) const {
    const Interval columns = intersect({strip.begin / factor_, (strip.end - 1) / factor_ + 1}, raster_.columns);
    Interval sources = plan.peak_rain > 0 && plan.storms.empty() ? columns : Interval{};
    for (const Position storm : plan.storms) {
      sources = enclose(sources, intersect(bound_storm_columns(plan, storm, row), columns));
    }
    for (int column = columns.begin; column < columns.end; ++column) {
      sources = is_wet_[raster_.get_offset(column, row)] ? enclose(sources, {column, column + 1}) : sources;
    }
    return {sources.begin * factor_, sources.end * factor_};
  }

  /// Returns the cost of one of the original's steps. A strip computes the cells that its sources can reach in a round.
  [[nodiscard]] StepCost compute_step_cost(const RoundPlan& plan) const {
    const Tiling& tiling = original_.tiling;
    const int step_count = original_.forecast.steps_per_round;
    const int strip_width = tiling.tile_width / get_strip_count({{0, tiling.tile_width}, {}});
    const int margin = (step_count + factor_ / 2) / factor_;
    const int cut_count = tiling.find_positions(tiling.model_box).rows.end - 1;
    double update_count = 0;
    bool has_active_rows = false;
    for (int first_column = 0; first_column < tiling.model_box.columns.end; first_column += strip_width) {
      const Interval strip =
          intersect(dilate(Interval{first_column, first_column + strip_width}, step_count), tiling.model_box.columns);
      std::vector<Interval> active_columns(raster_.rows.end);
      for (int row = 0; row < raster_.rows.end; ++row) {
        const Interval reached = intersect(dilate(find_source_columns(plan, strip, row), step_count), strip);
        for (int other = std::max(row - margin, 0); other < std::min(row + margin + 1, raster_.rows.end); ++other) {
          active_columns[other] = enclose(active_columns[other], reached);
        }
      }
      double active_row_count = 0;
      for (const Interval columns : active_columns) {
        update_count += factor_ * (align_to_blocks(columns).get_length() + kRowCost / step_count);
        active_row_count += columns.is_empty() ? 0 : factor_;
      }
      has_active_rows |= active_row_count > 0;
      update_count += kActiveRowCost * active_row_count;
      if (active_row_count > 0 && tiling.get_tile_count() > 1) {
        update_count += kTaskCost / step_count * std::min(active_row_count / tiling.tile_height + 2, cut_count + 1.0);
      }
    }
    // Each cut between two rows of tiles repeats about `step_count` rows.
    return {update_count * (1 + static_cast<double>(cut_count * step_count) / tiling.model_box.rows.end),
            has_active_rows};
  }

  const Scenario& original_;
  const ScaleModel& model_;
  int factor_;
  const Forecast& forecast_;
  Box raster_;
  WholePatch patch_;
  std::vector<float> puddle_depths_;
  std::vector<bool> is_wet_;
};

PartCosts predict_member_costs(const Scenario& scenario, const ScaleModel& model, int factor, int member_index) {
  MemberProgress progress;
  PartCosts costs;
  try {
    do {
      costs.clear();
      progress = MemberProgress::start_attempt(
          model.scale_member(member_index), progress.floors,
          StepHistory::make_steady(scenario.get_initial_history(member_index).last_depth));
    } while (!ModelRun(scenario, model, factor).run_rounds(progress, costs));
  } catch (const std::runtime_error&) {
    // The model has exceeded kMaxDepthM. Only the forecast itself can tell whether that is real.
    costs.resize(kPartCount, costs.empty() ? PartCost{} : costs.back());
  }
  return costs;
}

/// Converts `time_round_counts`, for equal parts of the duration, to counts for equal parts of the units of `profile`.
std::vector<float> divide_rounds_by_units(const CostProfile& profile, std::span<const double> time_round_counts) {
  const double total_weight = std::accumulate(profile.weights.begin(), profile.weights.end(), double{kPartCount});
  std::vector<float> round_counts(kPartCount);
  double begin = 0;
  for (size_t time_part = 0; time_part < kPartCount; ++time_part) {
    const double end = begin + (profile.weights[time_part] + 1) / total_weight * kPartCount;
    for (double part_begin = 0; float& round_count : round_counts) {
      const double overlap = std::max(std::min(end, part_begin + 1) - std::max(begin, part_begin), 0.0);
      round_count += static_cast<float>(time_round_counts[time_part] * overlap / (end - begin));
      ++part_begin;
    }
    begin = end;
  }
  return round_counts;
}

}  // namespace

CostPrediction predict_cost(const Scenario& scenario) {
  const int member_count = std::min(scenario.forecast.member_count, kMaxModelledMemberCount);
  const int factor = select_scale_factor(scenario.forecast, member_count);
  const ScaleModel model(scenario, factor);
  std::vector<double> update_counts(kPartCount);
  std::vector<double> round_counts(kPartCount);
  double max_round_count = 0;
  for (int index = 0; index < member_count; ++index) {
    const PartCosts costs = predict_member_costs(scenario, model, factor, index);
    double member_round_count = 0;
    for (size_t part = 0; part < kPartCount; ++part) {
      update_counts[part] += costs[part].update_count / member_count;
      round_counts[part] += costs[part].round_count / member_count;
      member_round_count += costs[part].round_count;
    }
    max_round_count = std::max(max_round_count, member_round_count);
  }
  const double update_count = std::reduce(update_counts.begin(), update_counts.end());
  CostProfile profile{.unit_count = static_cast<uint64_t>(std::ceil(update_count / kUpdatesPerUnit))};
  std::ranges::transform(update_counts, profile.weights.begin(),
                         [max_count = std::ranges::max(update_counts)](double count) {
                           return static_cast<uint8_t>(UINT8_MAX * count / max_count);
                         });
  CostPrediction prediction{profile, divide_rounds_by_units(profile, round_counts)};
  // A forecast ends with the member that has the most rounds.
  prediction.round_counts.back() +=
      static_cast<float>(max_round_count - std::reduce(round_counts.begin(), round_counts.end()));
  return prediction;
}

}  // namespace flood
