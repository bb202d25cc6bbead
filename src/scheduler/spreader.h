// Spreads a burst of spawned frames over an idle pool, with no steals.
//
// Stealing needs a hop for each halving, and ends with shares that differ by a factor of two or more. Instead, the site
// where a burst starts gives each of its spawned frames a PoolInterval, and a frame divides its own equally among those
// that it spawns. Each frame goes straight to the site at the start of its interval. So a regular tree reaches the
// whole pool in one hop for each level, and each site gets consecutive leaves in proportion to its workers. Steals
// correct an irregular one afterwards.
#pragma once

#include "execution/frames/frame_runner.h"
#include "membership/membership.h"

namespace neap {

class Spreader {
 public:
  Spreader(Platform& platform, const Membership& membership) : platform_(platform), membership_(membership) {}

  /// Divides the whole pool among the spawned frames of `runner`, if they are a burst. Returns whether they are.
  bool start_burst(FrameRunner& runner);
  /// Sends the frames of `runner` whose intervals start elsewhere. Returns whether any new frame has an interval.
  bool send_frames(FrameRunner& runner);

 private:
  struct RingEntry {
    SiteId site = kNoSite;
    ShardId shard = kNoShard;
    float end = 0;
  };

  /// Returns the working sites with their shards of `kind`.
  const std::vector<RingEntry>& get_ring(AttemptLink& link);

  Platform& platform_;
  const Membership& membership_;
  std::optional<std::pair<uint64_t, AttemptId>> ring_key_;  ///< The view number and the kind.
  std::vector<RingEntry> ring_;
};

}  // namespace neap
