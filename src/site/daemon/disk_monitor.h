#pragma once

#include "platform/storage.h"

namespace neap {

/// Detects a disk that completes no batch although one is queued. It keeps an empty batch in the queue for that
/// purpose. A disk that works through a long queue has not stalled.
class DiskMonitor {
 public:
  static constexpr Duration kTickInterval = std::chrono::milliseconds(500);
  /// Time is counted in ticks, so a pause of the process counts as one.
  static constexpr int kStallTickCount = 10;

  /// `on_result` runs at each tick and whenever a probe completes.
  DiskMonitor(EventLoop& loop, Storage& storage, std::function<void(bool is_stalled)> on_result)
      : storage_(storage), on_result_(std::move(on_result)), timer_(loop) {
    handle_tick();
  }

 private:
  void handle_tick() {
    timer_.start(kTickInterval, [this] { handle_tick(); });
    const uint64_t synced_count = storage_.get_synced_batch_count();
    const bool has_progressed = std::exchange(synced_batch_count_, synced_count) != synced_count;
    idle_tick_count_ = has_progressed || !is_probe_pending_ ? 0 : std::min(idle_tick_count_ + 1, kStallTickCount);
    on_result_(idle_tick_count_ == kStallTickCount);
    if (!std::exchange(is_probe_pending_, true)) {
      storage_.write_batch({}, [this] {
        is_probe_pending_ = false;
        on_result_(false);
      });
    }
  }

  Storage& storage_;
  std::function<void(bool is_stalled)> on_result_;
  uint64_t synced_batch_count_ = 0;
  int idle_tick_count_ = 0;
  bool is_probe_pending_ = false;
  Timer timer_;
};

}  // namespace neap
