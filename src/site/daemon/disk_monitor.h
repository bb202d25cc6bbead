#pragma once

#include "platform/storage.h"

namespace neap {

/// Detects a disk that completes no write, by sending empty batches through its queue.
class DiskMonitor {
 public:
  static constexpr Duration kProbeInterval = std::chrono::seconds(1);
  static constexpr Duration kStallTimeout = std::chrono::seconds(10);

  DiskMonitor(EventLoop& loop, Storage& storage, std::function<void(bool is_stalled)> on_result)
      : storage_(storage), on_result_(std::move(on_result)), timer_(loop) {
    send_probe();
  }

 private:
  void send_probe() {
    timer_.start(kStallTimeout, [this] { on_result_(true); });
    storage_.write_batch({}, [this] {
      on_result_(false);
      timer_.start(kProbeInterval, [this] { send_probe(); });
    });
  }

  Storage& storage_;
  std::function<void(bool is_stalled)> on_result_;
  Timer timer_;
};

}  // namespace neap
