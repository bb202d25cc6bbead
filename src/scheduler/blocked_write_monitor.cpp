#include "scheduler/blocked_write_monitor.h"

#include "membership/view_editing.h"

namespace neap {
namespace {

constexpr int kChecksPerTimeout = 10;

}  // namespace

BlockedWriteMonitor::BlockedWriteMonitor(Platform& platform, Membership& membership,
                                         std::function<bool(ShardId holder)> is_blocking)
    : platform_(platform), membership_(membership), is_blocking_(std::move(is_blocking)), check_timer_(platform.loop) {
  membership.add_view_handler([this](const ViewChange& /*change*/) { schedule_check(); });
}

void BlockedWriteMonitor::schedule_check() {
  if (!check_timer_.is_pending()) {
    check_timer_.start(platform_.limits->blocked_write_timeout / kChecksPerTimeout, [this] { check_suspect_shards(); });
  }
}

void BlockedWriteMonitor::check_suspect_shards() {
  const View& view = membership_.get_view();
  const TimePoint now = platform_.loop.get_time();
  std::map<ShardId, TimePoint> previous_times = std::exchange(suspicion_times_, {});
  for (const auto& [shard, config] : view.shards) {
    if (!can_abandon_shard(view, config)) {
      continue;
    }
    const TimePoint start_time = suspicion_times_[shard] = previous_times.try_emplace(shard, now).first->second;
    if (now - start_time >= platform_.limits->blocked_write_timeout && is_blocking_(shard)) {
      platform_.logger.warn("proposing the loss of shard {}: its replicas are down, and a write waits for it", shard);
      membership_.propose_change(AbandonShard{shard, config.epoch});
      platform_.reach_fault_point("revocation.timed_out");
    }
    schedule_check();
  }
}

}  // namespace neap
