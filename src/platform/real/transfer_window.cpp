#include "platform/real/transfer_window.h"

#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>

namespace neap {
namespace {

using namespace std::chrono_literals;

/// The tolerated queue is this, or half of the minimum round trip if that is more.
constexpr Duration kTargetQueueTime = 1500us;
constexpr size_t kMaxBytes = size_t{64} << 20U;
/// What a wake-up should find room for.
constexpr size_t kWriteBytes = size_t{64} << 10U;
constexpr Duration kMinSampleInterval = 100us;
constexpr Duration kMaxSampleInterval = 20ms;

}  // namespace

PathSample read_path_sample(int socket) {
  int unacknowledged_bytes = 0;
  tcp_info info{};
  socklen_t size = sizeof info;
  if (::ioctl(socket, SIOCOUTQ, &unacknowledged_bytes) != 0 ||
      ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) {
    return {};
  }
  return {static_cast<size_t>(unacknowledged_bytes), info.tcpi_notsent_bytes, info.tcpi_rtt * 1us,
          std::min(info.tcpi_min_rtt, info.tcpi_rtt) * 1us};
}

void TransferWindow::add_bytes(uint64_t end_position, size_t byte_count) {
  frames_.emplace_back(end_position, byte_count);
  used_bytes_ += byte_count;
}

void TransferWindow::record_sample(TimePoint now, uint64_t sent_position, const PathSample& sample) {
  const auto get_drain_time = [&](size_t byte_count) -> Duration {
    return sample.round_trip_time * byte_count / limit_bytes_;
  };
  if (now >= next_adjustment_time_) {
    next_adjustment_time_ = now + sample.round_trip_time;
    // Large segments take longer than the minimum even on an idle path, so the time for kMinBytes does not count.
    const Duration queue_time = sample.round_trip_time - sample.min_round_trip_time - get_drain_time(kMinBytes);
    const bool has_queue = queue_time > std::max(kTargetQueueTime, sample.min_round_trip_time / 2);
    limit_bytes_ = std::clamp(limit_bytes_ / 16 * (has_queue || sample.unsent_bytes > kWriteBytes ? 15 : 17), kMinBytes,
                              kMaxBytes);
  }
  auto frame = frames_.begin();
  for (; frame != frames_.end() && frame->first + sample.unacknowledged_bytes <= sent_position; ++frame) {
    used_bytes_ -= frame->second;
    last_progress_time_ = now;
  }
  frames_.erase(frames_.begin(), frame);
  if (now > next_sample_time_ + kMaxSampleInterval) {
    last_progress_time_ = now;  // A new transfer.
  }
  next_sample_time_ = now + std::clamp(std::max(get_drain_time(kWriteBytes), (now - last_progress_time_) / 4),
                                       kMinSampleInterval, kMaxSampleInterval);
}

}  // namespace neap
