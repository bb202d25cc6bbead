// How the programs of one ShareGroup and deadline on one site share its workers.
#pragma once

#include <span>

#include "execution/frames/frame_runner.h"

namespace neap {

struct TimeShare {
  /// The weight of the program's run time. The Dispatcher runs the program with the least weighted time.
  float charge_rate = 1;
  /// The weighted time that the program may save up while it waits.
  Duration credit{};
};

/// A stencil's share of a site halves with each such lead, and from the first on it leaves workers free.
inline constexpr double kLeadFractionUnit = 0.02;

/// Returns the fraction of their rounds that the anchors of `runner` have yet to run, or 1 if it has none.
double get_remaining_fraction(const FrameRunner& runner);
/// Returns by what fraction of its rounds `runner` is ahead of those of `runners` that span sites and are as urgent.
double compute_lead_fraction(const FrameRunner& runner, std::span<FrameRunner* const> runners);

/// `runners` are all those of the site, `runner` included.
TimeShare compute_time_share(const FrameRunner& runner, std::span<FrameRunner* const> runners);

}  // namespace neap
