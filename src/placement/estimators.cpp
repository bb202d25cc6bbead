#include "placement/estimators.h"

#include <algorithm>
#include <cmath>

#include "base/assert.h"

namespace neap::placement {
namespace {

/// A preempted task seems long, so a sample counts for at most this multiple of the mean.
constexpr double kMaxSampleRatio = 3;
/// Collections whose works are within this ratio do not displace each other.
constexpr double kSimilarWorkRatio = 1.25;
constexpr double kMaxSampleWeight = 0.2;
constexpr size_t kMaxSpeedSampleCount = 5;
constexpr double kMaxSpeed = 1000;
/// The time of a smaller transfer is mostly latency.
constexpr double kMinSampleBytes = 8e6;
constexpr double kSpeedDoublingHorizonCount = 6;

double smooth_mean(double mean, double sample, uint32_t sample_count, double weight) {
  NEAP_ASSERT(sample_count > 0);
  return sample_count == 1 ? sample
                           : std::lerp(mean, std::min(sample, kMaxSampleRatio * mean),
                                       std::max(std::min(weight, kMaxSampleWeight), 1.0 / sample_count));
}

}  // namespace

void discount_smaller_collections(Site& site, const PartLoad& planned, double mean_load_s,
                                  const Parameters& parameters) {
  for (const PartLoad& part : site.part_loads) {
    if (part.collection_hash != planned.collection_hash) {
      const double load_ratio = part.is_spanning || mean_load_s == 0 ? 0 : part.load_s / mean_load_s;
      const double work_ratio = part.collection_work_s / planned.collection_work_s;
      const double ratio = std::min(kSimilarWorkRatio * std::max(work_ratio, load_ratio), 1.0);
      const double min_factor =
          part.is_spanning ? std::sqrt(parameters.displaced_load_factor) : parameters.displaced_load_factor;
      const double discount_s = part.load_s * (1 - min_factor) * (1 - ratio * ratio);
      site.load_s = std::max(site.load_s - discount_s, 0.0);
      site.spanning_load_s = std::clamp(site.spanning_load_s - (part.is_spanning ? discount_s : 0), 0.0, site.load_s);
    }
  }
}

double smooth_work_s(double mean_s, double sample_s, uint32_t sample_count, double interval_s,
                     const Parameters& parameters) {
  return smooth_mean(mean_s, sample_s, sample_count, interval_s / parameters.smoothing_time_s);
}

double smooth_save_time_s(double mean_s, double sample_s, uint32_t sample_count, double interval_s,
                          const Parameters& parameters) {
  return smooth_mean(mean_s, sample_s, sample_count, interval_s / parameters.horizon_s);
}

void estimate_unmeasured_work(Snapshot& snapshot, const Parameters& parameters) {
  double work_s = 0;
  double span_s = 0;
  size_t measured_count = 0;
  for (const Anchor& anchor : snapshot.anchors) {
    if (anchor.work_s > 0) {
      work_s += (anchor.work_s - work_s) / static_cast<double>(++measured_count);
      span_s += (anchor.span_s - span_s) / static_cast<double>(measured_count);
    }
  }
  // The first few frames of a collection are often unlike the many that they start.
  if (2 * measured_count <= snapshot.anchors.size() && work_s < parameters.default_work_s) {
    work_s = parameters.default_work_s;
    span_s = work_s / std::max(snapshot.sites.front().core_count, 1.0);
  }
  for (Anchor& anchor : snapshot.anchors) {
    if (anchor.work_s == 0) {
      anchor.work_s = work_s;
      anchor.span_s = span_s;
    }
  }
}

void BandwidthEstimator::add_transfers(double byte_count, double time_s) {
  if (byte_count >= kMinSampleBytes && time_s > 0) {
    samples_[sample_count_++ % samples_.size()] = byte_count / time_s;
  }
}

void SpeedEstimator::add_sample(uint64_t peer, double speed) {
  NEAP_ASSERT(speed > 0);
  std::erase_if(samples_, [peer](const Sample& sample) { return sample.peer == peer; });
  samples_.push_back({peer, std::clamp(speed, 1 / kMaxSpeed, kMaxSpeed)});
  if (samples_.size() > kMaxSpeedSampleCount) {
    samples_.erase(samples_.begin());
  }
  update_speed();
}

void SpeedEstimator::record_idle_time(double time_s, const Parameters& parameters) {
  const double factor = std::exp2(time_s / (kSpeedDoublingHorizonCount * parameters.horizon_s));
  for (Sample& sample : samples_) {
    sample.speed = std::max(sample.speed, std::min(sample.speed * factor, 1.0));
  }
  update_speed();
}

void SpeedEstimator::update_speed() {
  std::vector<Sample> sorted = samples_;
  std::ranges::sort(sorted, {}, &Sample::speed);
  speed_ = std::sqrt(sorted[sorted.size() / 2].speed * sorted[(sorted.size() - 1) / 2].speed);
}

}  // namespace neap::placement
