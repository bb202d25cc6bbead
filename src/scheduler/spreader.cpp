#include "scheduler/spreader.h"

#include <cmath>

#include "scheduler/steal_messages.h"

namespace neap {
namespace {

/// An interval that starts exactly at a site must not fall to its predecessor by rounding.
constexpr float kRoundingMargin = 1e-6F;
/// Of a site's share. A shorter interval is not worth dividing between two sites.
constexpr float kMinIntervalFraction = 1.0F / 32;

}  // namespace

const std::vector<Spreader::RingEntry>& Spreader::get_ring(AttemptLink& link) {
  const View& view = membership_.get_view();
  if (const std::pair key(view.number, link.get_id()); std::exchange(ring_key_, key) == key) {
    return ring_;
  }
  std::map<SiteId, ShardId> shards;
  for (const auto& [id, config] : view.shards) {
    if (config.kind == link.get_shard().get_kind() && is_working_shard(view, config, link.get_site_filter())) {
      shards.emplace(config.primary.site, id);
    }
  }
  ring_.clear();
  float worker_count = 0;
  for (const auto& [site, shard] : shards) {
    worker_count += static_cast<float>(view.sites.at(site).worker_count);
    ring_.push_back({site, shard, worker_count});
  }
  for (RingEntry& entry : ring_) {
    entry.end /= worker_count;
  }
  return ring_;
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
