#include "execution/batch_pacer.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

/// 10 MB/s, which costs about 1% of a core at each end.
constexpr Duration kIntervalPerByte = 100ns;
constexpr Duration kMaxInterval = 10s;
/// A crash repeats at most this fraction of the attempt's time in the shard.
constexpr int kAgeDivisor = 4;

/// Four times what the primary and the backup spend together.
constexpr Duration kDelayPerMutation = 8us;
constexpr Duration kDelayPerByte = 12ns;
constexpr Duration kMaxDelay = 20ms;

int64_t count_bytes(std::span<const Mutation> mutations) {
  int64_t byte_count = 0;
  for (const Mutation& mutation : mutations) {
    byte_count += static_cast<int64_t>(mutation.value.get_byte_count());
  }
  return byte_count;
}

}  // namespace

Duration compute_batch_delay(std::span<const Mutation> mutations) {
  return std::min(kDelayPerMutation * std::ssize(mutations) + kDelayPerByte * count_bytes(mutations), kMaxDelay);
}

bool BatchPacer::defer_batch() {
  const Duration delay = due_time_ - loop_.get_time();
  if (delay > Duration() && !timer_.is_pending()) {
    timer_.start(delay, [this] { shard_.mark_changed(); });
  }
  return delay > Duration();
}

void BatchPacer::record_batch(std::span<const Mutation> mutations) {
  const TimePoint now = loop_.get_time();
  due_time_ =
      now + std::min({kIntervalPerByte * count_bytes(mutations), (now - start_time_) / kAgeDivisor, kMaxInterval});
  timer_.cancel();
}

}  // namespace neap
