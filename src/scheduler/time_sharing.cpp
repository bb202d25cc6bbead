#include "scheduler/time_sharing.h"

#include "parameters/scheduler.h"

namespace neap {
namespace {

constexpr float kMaxChargeRate = 16;
/// A share falls with this power of the ratio of two critical loads.
constexpr double kYieldExponent = 4;
/// A spanning collection is backfill only if another one's critical load is this many times its own.
constexpr double kMinSpanningBackfillRatio = 1.5;
/// A coordinator reports no progress, so this many anchors of a collection are sampled.
constexpr size_t kSampledAnchorCount = 2;

bool are_in_one_group(const FrameRunner& first, const FrameRunner& second) {
  return first.get_link().get_share_group() == second.get_link().get_share_group();
}

const AnchorLoads& get_loads(const FrameRunner& runner) { return runner.get_graph().get_anchors().get_loads(); }

/// `round_time` is that of all parts on the site.
double compute_critical_load_s(const FrameRunner& runner, Duration round_time) {
  if (runner.get_graph().is_coupled()) {
    return (get_remaining_fraction(runner) + parameters::critical_load_offset) * convert_to_seconds(round_time);
  }
  double load_s = 0;
  for (const auto& [key, sum] : get_loads(runner).get_collections()) {
    const auto chain_count = static_cast<double>(key == kIndependentAnchors ? sum.anchor_count : 1);
    load_s = std::max(
        load_s, convert_to_seconds(sum.remaining_time + scale_time(sum.run_time, parameters::critical_load_offset)) /
                    chain_count);
  }
  return load_s;
}

/// Returns the progress of one round, or 0 if `runner` reports none.
float sample_progress_step(const FrameRunner& runner) {
  float step = 0;
  for (const CollectionKey key : std::views::keys(get_loads(runner).get_collections())) {
    for (const AnchorLoad& anchor : runner.get_graph().get_placement().list_loads(key, kSampledAnchorCount)) {
      step = std::max(step, anchor.progress_step);
    }
  }
  return step;
}

/// With equal rounds, collections of similar lengths end together, so the one that yields ends no later than it would
/// have. One that has far fewer rounds would lose its early end.
bool may_yield_to(const FrameRunner& runner, const FrameRunner& other) {
  const float step = sample_progress_step(runner);
  return other.get_link().get_id() != runner.get_link().get_id() && are_in_one_group(runner, other) &&
         other.get_link().get_urgency().deadline_unix_ms <= runner.get_link().get_urgency().deadline_unix_ms &&
         step > 0 && step <= parameters::max_yielding_length_ratio * sample_progress_step(other);
}

/// Stencils advance by equal numbers of rounds: a part that got less would hold back the other parts of its collection.
TimeShare compute_stencil_share(const FrameRunner& runner, Duration round_time, std::span<FrameRunner* const> runners) {
  Duration total_time{};
  int64_t stencil_count = 0;
  for (const FrameRunner* other : runners) {
    const Duration time = are_in_one_group(runner, *other) ? get_loads(*other).get_total().run_time : Duration();
    total_time += time;
    stencil_count += time > Duration() ? 1 : 0;
  }
  TimeShare share{.credit = total_time / stencil_count};
  const bool is_spanning = runner.get_graph().is_coupled();
  const double load_s = compute_critical_load_s(runner, total_time);
  double load_ratio = 1;
  for (const FrameRunner* other : runners) {
    if (const double ratio = compute_critical_load_s(*other, total_time) / load_s;
        ratio > 1 && may_yield_to(runner, *other)) {
      const bool is_other_spanning = other->get_graph().is_coupled();
      load_ratio = is_spanning && is_other_spanning ? load_ratio : std::max(load_ratio, ratio);
      share.is_backfill |= is_other_spanning && (!is_spanning || ratio > kMinSpanningBackfillRatio);
    }
  }
  const double yield_factor =
      std::min(std::pow(load_ratio, kYieldExponent) / (is_spanning ? parameters::coupled_share_ratio : 1),
               is_spanning ? parameters::max_yield_factor / 2 : parameters::max_yield_factor);
  share.charge_rate =
      static_cast<float>(std::min<double>(1.0 * share.credit / round_time, kMaxChargeRate) * yield_factor);
  return share;
}

}  // namespace

double get_remaining_fraction(const FrameRunner& runner) {
  const AnchorLoads::Sum& anchors = get_loads(runner).get_total();
  return anchors.anchor_count > 0 ? 1.0 * anchors.remaining_time / anchors.run_time : 1;
}

TimeShare compute_time_share(const FrameRunner& runner, std::span<FrameRunner* const> runners) {
  if (const Duration round_time = runner.get_graph().get_anchors().get_loads().get_total().run_time;
      round_time > Duration()) {
    return compute_stencil_share(runner, round_time, runners);
  }
  // A program that has more cores in the pool gets less of this site.
  float ratio = 1;
  for (const FrameRunner* other : runners) {
    if (other != &runner && other->get_backlog_count() > 0 && are_in_one_group(runner, *other)) {
      ratio = std::max(ratio, runner.get_link().get_info().core_share / other->get_link().get_info().core_share);
    }
  }
  return {std::min(ratio * ratio, kMaxChargeRate)};
}

}  // namespace neap
