// How the inputs of the cost model derive from measurements.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "parameters/placement.h"
#include "placement/snapshot.h"

namespace neap::placement {

/// Lowers the loads of `site` for a plan of the collection `planned`, by those of collections with less work. So large
/// collections choose their sites first, and small ones fill what is left. A whole collection whose own load is near
/// `mean_load_s`, that of the sampled sites, has no time to spare and counts fully.
void discount_smaller_collections(Site& site, const PartLoad& planned, double mean_load_s,
                                  const Parameters& parameters);

/// Returns an anchor's mean work after a further frame, which is its `sample_count`-th and follows the previous one by
/// `interval_s`.
double smooth_work_s(double mean_s, double sample_s, uint32_t sample_count, double interval_s,
                     const Parameters& parameters);

/// Gives each anchor whose `work_s` is 0, because it has never run, an estimate from the others.
void estimate_unmeasured_work(Snapshot& snapshot, const Parameters& parameters);

/// Returns a site's mean time to save a token, after a sample that follows the previous one by `interval_s`.
double smooth_save_time_s(double mean_s, double sample_s, uint32_t sample_count, double interval_s,
                          const Parameters& parameters);

/// The rate of a site's transfers: the best of the last few, since a stalled receiver makes one arbitrarily slow.
class BandwidthEstimator {
 public:
  explicit BandwidthEstimator(const Parameters& parameters) { samples_.fill(parameters.default_bytes_per_s); }

  double get_bytes_per_s() const { return std::ranges::max(samples_); }
  /// Returns whether the rate no longer depends on Parameters::default_bytes_per_s.
  bool is_measured() const { return sample_count_ >= samples_.size(); }
  void add_transfers(double byte_count, double time_s);

 private:
  std::array<double, 4> samples_;
  size_t sample_count_ = 0;
};

/// A site's speed relative to the others. An anchor that moves compares two sites, and gives each a sample from the
/// other's speed. The median over several peers is right even if a few of them are wrong about their own.
class SpeedEstimator {
 public:
  double get_speed() const { return speed_; }
  void add_sample(uint64_t peer, double speed);
  /// Notes that the site had no anchors for `time_s`. A low speed then recovers, or it would never be measured again.
  void record_idle_time(double time_s, const Parameters& parameters);

 private:
  struct Sample {
    uint64_t peer = 0;
    double speed = 1;
  };

  void update_speed();

  std::vector<Sample> samples_{1};  ///< Oldest first, and one for each peer.
  double speed_ = 1;
};

}  // namespace neap::placement
