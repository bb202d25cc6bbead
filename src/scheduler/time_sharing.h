// How the programs of one ShareGroup and deadline on one site share its workers.
//
// Collections advance by equal numbers of rounds, unless some have time to spare. A whole collection can end no sooner
// than its own load allows, so the one with the largest load has the least slack. A spanning one has the pace of its
// slowest site, and is taken to need the site's time for a round of all parts. Whichever has less of this *critical
// load* than another yields to it, and catches up in its waits and at the end.
#pragma once

#include <span>

#include "execution/frames/frame_runner.h"

namespace neap {

struct TimeShare {
  /// The weight of the program's run time. The Dispatcher runs the program with the least weighted time.
  float charge_rate = 1;
  /// The weighted time that the program may save up while it waits.
  Duration credit{};
  bool is_backfill = false;  ///< It yields to a collection that spans sites.
};

/// Returns the fraction of their rounds that the anchors of `runner` have yet to run, or 1 if it has none.
double get_remaining_fraction(const FrameRunner& runner);

/// `runners` are all those of the site, `runner` included.
TimeShare compute_time_share(const FrameRunner& runner, std::span<FrameRunner* const> runners);

}  // namespace neap
