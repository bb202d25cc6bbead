#pragma once

#include <algorithm>
#include <map>
#include <optional>

#include "base/shard_id.h"
#include "platform/event_loop.h"
#include "program/frame.h"

namespace neap {

/// Backpressure between the shards of one attempt: a consumer whose backlog is over the limit pauses the shards that
/// add to it, for as long as it needs to run the excess.
///
/// This cannot deadlock, because a pause ends by itself and a shard that pauses others is not paused. It is all soft
/// state.
class BacklogThrottle {
 public:
  explicit BacklogThrottle(const EventLoop& loop) : loop_(loop) {}

  void record_run_time(Duration run_time) { mean_run_time_ = (7 * mean_run_time_ + run_time) / 8; }

  /// Returns the pause to send to `producer`, unless the last one covers at least half of it.
  std::optional<Duration> plan_pause(ShardId producer, int64_t excess_frame_count) {
    const Duration pause = std::clamp((mean_run_time_ + kFrameOverhead) * excess_frame_count, kMinPause, kMaxPause);
    const TimePoint now = loop_.get_time();
    TimePoint& end_time = producer_pause_end_times_.try_emplace(producer, now).first->second;
    if (end_time > now + pause / 2) {
      return std::nullopt;
    }
    end_time = now + pause;
    exemption_end_time_ = std::max(exemption_end_time_, end_time);
    return pause;
  }

  /// Call it when the backlog has left the shard, which may then get a producer.
  void end_exemption() { exemption_end_time_ = TimePoint::min(); }

  /// Call it when a keyed frame arrives without its anchor, since the backlog on that anchor may wait for it.
  void exempt_frame(const FrameId& frame) { exempt_frame_ = frame; }
  void record_frame_removal(const FrameId& frame) {
    if (exempt_frame_ == frame) {
      exempt_frame_.reset();
    }
  }

  void start_pause(Duration pause) { pause_end_time_ = std::max(pause_end_time_, loop_.get_time() + pause); }

  bool is_paused() const {
    return pause_end_time_ != TimePoint::min() && loop_.get_time() < pause_end_time_ &&
           loop_.get_time() >= exemption_end_time_ && !exempt_frame_;
  }

 private:
  static constexpr Duration kFrameOverhead = std::chrono::microseconds(2);
  static constexpr Duration kMinPause = std::chrono::milliseconds(10);
  static constexpr Duration kMaxPause = std::chrono::seconds(5);

  const EventLoop& loop_;
  Duration mean_run_time_{};
  std::optional<FrameId> exempt_frame_;  ///< The shard is not paused while it has this frame.
  std::map<ShardId, TimePoint> producer_pause_end_times_;
  TimePoint exemption_end_time_ = TimePoint::min();
  TimePoint pause_end_time_ = TimePoint::min();
};

}  // namespace neap
