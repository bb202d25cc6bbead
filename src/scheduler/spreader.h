// Spreads a burst of spawned frames over an idle pool, with no steals.
//
// Stealing needs a hop for each halving, and ends with shares that differ by a factor of two or more. Instead, the site
// where a burst starts gives each of its spawned frames a PoolInterval, and a frame divides its own equally among those
// that it spawns. Each frame goes straight to the site at the start of its interval. So a regular tree reaches the
// whole pool in one hop for each level, and each site gets consecutive leaves in proportion to its workers. Steals
// correct an irregular one afterwards.
//
// A site that has sent a SpeedNotice gets only as many frames as it can finish by the time that the others do.
#pragma once

#include "execution/frames/frame_runner.h"
#include "membership/membership.h"
#include "scheduler/steal_messages.h"

namespace neap {

class Spreader {
 public:
  Spreader(Platform& platform, const Membership& membership) : platform_(platform), membership_(membership) {}

  /// Divides the whole pool among the spawned frames of `runner`, if they are a burst. Returns whether they are.
  bool start_burst(FrameRunner& runner);
  /// Sends the frames of `runner` whose intervals start elsewhere. Returns whether any new frame has an interval.
  bool send_frames(FrameRunner& runner);
  void record_speed(SiteId site, const SpeedNotice& notice);
  /// Returns 1 unless the last notice of `site` is still valid.
  double get_speed(SiteId site) const;

 private:
  struct RingEntry {
    SiteId site = kNoSite;
    ShardId shard = kNoShard;
    float end = 0;
  };

  struct SlowSite {
    double speed = 1;
    TimePoint expiry_time;
  };

  /// Returns the working sites with their shards of `kind`.
  const std::vector<RingEntry>& get_ring(AttemptLink& link);
  /// Divides `ring_` so that `frame_count` equal frames end as early as possible, or by worker counts if it is 0.
  void divide_ring(double frame_count);

  Platform& platform_;
  const Membership& membership_;
  /// The view number, the attempt and the hash of its filter.
  std::optional<std::tuple<uint64_t, AttemptId, uint64_t>> ring_key_;
  std::vector<RingEntry> ring_;
  std::optional<double> ring_frame_count_;
  std::map<SiteId, SlowSite> slow_sites_;
};

}  // namespace neap
