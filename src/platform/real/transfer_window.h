// Keeps large transfers from building queues in which a site's tokens and batches would wait.
//
// TCP fills the socket's buffer and those of the path, and all priorities share them. So a connection limits the
// unacknowledged bytes of its large transfers to a window, which grows only while the round trip is near its minimum.
#pragma once

#include <algorithm>
#include <vector>

#include "platform/event_loop.h"

namespace neap {

struct PathSample {
  size_t unacknowledged_bytes = 0;  ///< Including the unsent ones.
  size_t unsent_bytes = 0;
  Duration round_trip_time{};
  Duration min_round_trip_time{};
};

PathSample read_path_sample(int socket);

/// Positions count the bytes of one connection's TCP stream.
class TransferWindow {
 public:
  /// Two segments of the largest size, since the acknowledgement of a single one may be delayed.
  static constexpr size_t kMinBytes = size_t{128} << 10U;

  /// Notes `byte_count` bytes of a transfer that end at `end_position`.
  void add_bytes(uint64_t end_position, size_t byte_count);
  /// To be called when the window limits a write. `sent_position` is the end of what the socket has taken.
  void record_sample(TimePoint now, uint64_t sent_position, const PathSample& sample);

  size_t get_free_bytes() const { return limit_bytes_ - std::min(used_bytes_, limit_bytes_); }
  bool is_full() const { return get_free_bytes() == 0; }
  /// Returns when to take the next sample of a full window. An acknowledgement causes no event.
  TimePoint get_next_sample_time() const { return next_sample_time_; }

 private:
  /// End positions and sizes.
  std::vector<std::pair<uint64_t, size_t>> frames_;
  size_t used_bytes_ = 0;
  size_t limit_bytes_ = 2 * kMinBytes;
  TimePoint last_progress_time_;
  TimePoint next_adjustment_time_;
  TimePoint next_sample_time_;
};

}  // namespace neap
