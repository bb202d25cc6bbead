#include "scheduler/spreader.h"

#include <cmath>

#include "membership/large_pool.h"
#include "membership/site_profile.h"

namespace neap {
namespace {

/// An interval that starts exactly at a site must not fall to its predecessor by rounding.
constexpr float kRoundingMargin = 1e-6F;
/// Of a site's share. A shorter interval is not worth dividing between two sites.
constexpr float kMinIntervalFraction = 1.0F / 32;
constexpr int kBisectionStepCount = 10;
constexpr double kMinSpeed = 1e-3;

}  // namespace

const std::vector<Spreader::RingEntry>& Spreader::get_ring(AttemptLink& link) {
  const View& view = membership_.get_view();
  if (std::erase_if(slow_sites_, [this](const auto& entry) { return get_speed(entry.first) == 1; }) > 0) {
    ring_key_.reset();
  }
  if (const std::tuple key(view.number, link.get_id(), link.get_site_filter_hash());
      std::exchange(ring_key_, key) == key) {
    return ring_;
  }
  std::map<SiteId, ShardId> shards;
  for (const auto& [id, config] : view.shards) {
    if (config.kind == link.get_shard().get_kind() && is_working_shard(view, config, link.get_site_filter())) {
      shards.emplace(config.primary.site, id);
    }
  }
  // A burst does not know how long its frames take. So distant sites steal theirs, unless no site is near.
  const SiteId local_site = membership_.get_local_process().site;
  const auto is_distant = [&](const auto& entry) {
    return entry.first != local_site &&
           estimate_round_trip(view.sites.at(local_site), view.sites.at(entry.first)) >= kMinDistantRoundTrip;
  };
  if (shards.contains(local_site) && std::ranges::count_if(shards, is_distant) + 1 < std::ssize(shards)) {
    std::erase_if(shards, is_distant);
  }
  ring_.clear();
  for (const auto& [site, shard] : shards) {
    ring_.push_back({site, shard});
  }
  ring_frame_count_.reset();
  divide_ring(0);
  return ring_;
}

void Spreader::divide_ring(double frame_count) {
  if (std::exchange(ring_frame_count_, frame_count) == frame_count) {
    return;
  }
  // `finish_time` is in run times of one frame at speed 1.
  const auto fill_sites = [&](double finish_time) {
    double total_count = 0;
    for (RingEntry& entry : ring_) {
      total_count += membership_.get_view().sites.at(entry.site).worker_count *
                     (frame_count > 0 ? std::floor(finish_time * get_speed(entry.site)) : 1);
      entry.end = static_cast<float>(total_count);
    }
    return total_count;
  };
  double finish_time = 1;
  while (!ring_.empty() && fill_sites(finish_time) < frame_count) {
    finish_time *= 2;
  }
  double lower_bound = finish_time / 2;
  for (int step = 0; step < kBisectionStepCount && finish_time > 1; ++step) {
    const double middle = (lower_bound + finish_time) / 2;
    (fill_sites(middle) < frame_count ? lower_bound : finish_time) = middle;
  }
  const auto total_count = static_cast<float>(fill_sites(finish_time));
  for (RingEntry& entry : ring_) {
    entry.end /= total_count;
  }
}

void Spreader::record_speed(SiteId site, const SpeedNotice& notice) {
  const Duration lifetime = std::clamp(Duration(notice.lifetime_ns), Duration(), kMaxSpeedLifetime);
  slow_sites_[site] = {std::min(1.0, std::max(kMinSpeed, notice.speed)), platform_.loop.get_time() + lifetime};
  ring_key_.reset();
}

double Spreader::get_speed(SiteId site) const {
  const auto entry = slow_sites_.find(site);
  return entry != slow_sites_.end() && platform_.loop.get_time() < entry->second.expiry_time ? entry->second.speed : 1;
}

bool Spreader::start_burst(FrameRunner& runner) {
  ReadyQueue& queue = runner.get_graph().get_ready_queue();
  if (!queue.has_burst()) {
    return false;
  }
  const std::vector<RingEntry>& ring = get_ring(runner.get_link());
  const auto local = std::ranges::find(ring, membership_.get_local_process().site, &RingEntry::site);
  if (local == ring.end()) {
    return false;
  }
  runner.cancel_runnable_runs();
  queue.assign_intervals({local == ring.begin() ? 0 : std::prev(local)->end, 1});
  platform_.reach_fault_point("burst.started");
  return send_frames(runner);
}

bool Spreader::send_frames(FrameRunner& runner) {
  ReadyQueue& queue = runner.get_graph().get_ready_queue();
  if (!queue.has_new_interval() || runner.get_link().has_failed()) {
    return false;
  }
  const Shard& shard = runner.get_link().get_shard();
  const std::vector<RingEntry>& ring = get_ring(runner.get_link());
  std::map<ShardId, std::vector<Frame*>> shares;
  queue.take_spread_frames([&](Frame& frame) {
    PoolInterval& interval = frame.header.pool_interval;
    // The sites of a large pool know only their own speeds, and would disagree about the intervals.
    if (!slow_sites_.empty() && !is_large_pool(membership_.get_view())) {
      divide_ring(std::round(1 / std::max(interval.length, kRoundingMargin)));
    }
    const float begin = std::fmod(interval.begin + kRoundingMargin, 1.0F);
    const auto entry = std::ranges::upper_bound(ring, begin, {}, &RingEntry::end);
    // A frame is sent once only, since two sites with different views could each name the other.
    if (!std::exchange(interval.is_placed, true) && entry != ring.end() &&
        entry->site != membership_.get_local_process().site && entry->shard != shard.get_id()) {
      shares[entry->shard].push_back(&frame);
      return true;
    }
    if (entry == ring.end() || begin + interval.length < entry->end + 2 * kRoundingMargin ||
        interval.length * static_cast<float>(ring.size()) < kMinIntervalFraction) {
      interval = {};
    }
    return false;
  });
  for (const auto& [receiver, frames] : shares) {
    runner.give_frames(receiver, frames);
  }
  return true;
}

}  // namespace neap
