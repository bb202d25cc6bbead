// How much work a site has.
#pragma once

#include <span>

#include "execution/frames/frame_runner.h"
#include "scheduler/dispatcher.h"
#include "scheduler/steal_messages.h"

namespace neap {

/// Frames that will run within this time are not worth the messages of a steal.
inline constexpr Duration kMinBacklogTime = std::chrono::milliseconds(1);

/// Run times for each worker.
struct SiteLoad {
  /// Of one frame on each anchor that has any.
  Duration next_round_time{};
  /// The same, with the anchors' weights. Sites with equal round times do not wait for each other, and finish together.
  Duration round_time{};
  /// `round_time`, plus the time of the other ready frames.
  Duration time{};
  /// A thief's load must be below this for a steal to bring the two closer: `time` less about one and a half frames.
  Duration surplus_time{};
  /// If the load is one program's leaves (see ReadyQueue), what each adds to `time`, which is then when the site runs
  /// out of work. Otherwise 0.
  Duration leaf_time{};
};

SiteLoad measure_load(const Dispatcher& dispatcher, TimePoint now);
LoadHint make_load_hint(SiteId local_site, const Dispatcher& dispatcher, TimePoint now);
Duration estimate_run_time(const FrameRunner& runner, size_t frame_count);
/// Returns whether the continuation frames of `runner` have waited, or will wait, for kMinBacklogTime and for as long
/// as a move would take.
bool has_continuation_surplus(const FrameRunner& runner, TimePoint now, uint32_t worker_count);
/// Returns whether the continuation frame of `runner` that a thief would get first declares an exclusive write.
bool is_oldest_frame_a_writer(const FrameRunner& runner);

/// Returns whether the frames of `runner` wait for something other than their next round, and so are no load.
bool is_dormant(const FrameRunner& runner, TimePoint now);

/// Returns the groups of the `runners` that have a frame that waits for a worker or an item, or anchors that are not
/// dormant.
std::set<ShareGroup> list_active_groups(std::span<FrameRunner* const> runners, TimePoint now);

/// Returns the claim of the most urgent program that is running or ready in `runners`.
Urgency find_highest_urgency(std::span<FrameRunner* const> runners);

}  // namespace neap
