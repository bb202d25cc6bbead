// How the programs of equal deadline on one site share its workers.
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

/// `runners` are all those of the site, `runner` included.
TimeShare compute_time_share(const FrameRunner& runner, std::span<FrameRunner* const> runners);

}  // namespace neap
