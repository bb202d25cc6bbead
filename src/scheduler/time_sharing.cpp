#include "scheduler/time_sharing.h"

#include "parameters/scheduler.h"

namespace neap {
namespace {

constexpr float kMaxChargeRate = 16;

bool are_in_one_group(const FrameRunner& first, const FrameRunner& second) {
  return first.get_link().get_share_group() == second.get_link().get_share_group();
}

/// Stencils advance by equal numbers of rounds: a part that got less would hold back the other parts of its collection.
TimeShare compute_stencil_share(const FrameRunner& runner, Duration round_time, std::span<FrameRunner* const> runners) {
  Duration total_time{};
  int64_t stencil_count = 0;
  for (const FrameRunner* other : runners) {
    const Duration time = are_in_one_group(runner, *other)
                              ? other->get_graph().get_anchors().get_loads().get_total().run_time
                              : Duration();
    total_time += time;
    stencil_count += time > Duration() ? 1 : 0;
  }
  const Duration mean_time = total_time / stencil_count;
  const float ratio = static_cast<float>(mean_time.count()) / static_cast<float>(round_time.count());
  const auto lead_factor = static_cast<float>(std::exp2(compute_lead_fraction(runner, runners) / kLeadFractionUnit));
  return {std::min(ratio, kMaxChargeRate) * std::min(lead_factor, parameters::coupled_share_ratio) /
              (runner.get_graph().is_coupled() ? parameters::coupled_share_ratio : 1),
          mean_time};
}

}  // namespace

double get_remaining_fraction(const FrameRunner& runner) {
  const AnchorLoads::Sum& anchors = runner.get_graph().get_anchors().get_loads().get_total();
  return anchors.anchor_count > 0 ? 1.0 * anchors.remaining_time / anchors.run_time : 1;
}

double compute_lead_fraction(const FrameRunner& runner, std::span<FrameRunner* const> runners) {
  double lead_fraction = 0;
  for (const FrameRunner* other : runners) {
    if (other->get_graph().is_coupled() && are_in_one_group(runner, *other) &&
        other->get_link().get_urgency().deadline_unix_ms <= runner.get_link().get_urgency().deadline_unix_ms) {
      lead_fraction = std::max(lead_fraction, get_remaining_fraction(*other) - get_remaining_fraction(runner));
    }
  }
  return lead_fraction;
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
