#include "execution/batch_pacer.h"

#include "parameters/batches.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

int64_t count_bytes(std::span<const Mutation> mutations) {
  int64_t byte_count = 0;
  for (const Mutation& mutation : mutations) {
    byte_count += static_cast<int64_t>(mutation.value.get_byte_count());
  }
  return byte_count;
}

}  // namespace

Duration compute_batch_delay(std::span<const Mutation> mutations) {
  return std::min(parameters::batch_delay_per_mutation * std::ssize(mutations) +
                      parameters::batch_delay_per_byte * count_bytes(mutations),
                  parameters::max_batch_delay);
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
  due_time_ = now + std::min({parameters::batch_interval_per_byte * count_bytes(mutations),
                              (now - start_time_) / parameters::batch_age_divisor, parameters::max_batch_interval});
  timer_.cancel();
}

}  // namespace neap
