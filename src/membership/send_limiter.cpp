#include "membership/send_limiter.h"

#include "base/injected_defect.h"

namespace neap {
namespace {

/// A link of 10 Gbit/s takes longer to empty a full queue.
constexpr Duration kPollInterval = std::chrono::milliseconds(2);

}  // namespace

bool SendLimiter::has_capacity(SiteId receiver, Priority priority) const {
  if (NEAP_HAS_DEFECT("unlimited_send_queue")) {
    return true;
  }
  return !pending_sends_.contains({receiver, priority}) &&
         read_queue_(receiver, priority).byte_count < platform_.limits->max_queued_bytes;
}

PendingSend SendLimiter::await_capacity(SiteId receiver, Priority priority, Callback send) {
  auto pending_send = std::make_shared<Callback>(std::move(send));
  Queue& queue = pending_sends_[{receiver, priority}];
  if (queue.sends.empty()) {
    queue.network = read_queue_(receiver, priority);
    queue.preceding_bytes = queue.network.byte_count;
  }
  queue.sends.emplace_back(pending_send);
  schedule_poll();
  return pending_send;
}

void SendLimiter::admit_sends(const QueueId& id, Queue& queue) {
  const NetworkQueue previous = std::exchange(queue.network, read_queue_(id.first, id.second));
  const size_t queued_bytes = queue.network.byte_count;
  if (previous.first_hop != queue.network.first_hop) {
    queue.preceding_bytes = queued_bytes;
  } else if (queued_bytes < previous.byte_count) {
    queue.preceding_bytes -= std::min(queue.preceding_bytes, previous.byte_count - queued_bytes);
  }
  const size_t limit_bytes = platform_.limits->max_queued_bytes + (queue.preceding_bytes == 0 ? queued_bytes : 0);
  while (!queue.sends.empty() && (queue.sends.front().expired() || queue.network.byte_count < limit_bytes)) {
    const PendingSend send = queue.sends.front().lock();
    queue.sends.pop_front();
    if (send) {
      std::exchange(*send, nullptr)();
      queue.network = read_queue_(id.first, id.second);
      queue.preceding_bytes = queue.network.byte_count;
    }
  }
}

void SendLimiter::schedule_poll() {
  if (!pending_sends_.empty() && !poll_timer_.is_pending()) {
    poll_timer_.start(kPollInterval, [this] { run_pending_sends(); });
  }
}

void SendLimiter::run_pending_sends() {
  for (auto entry = pending_sends_.begin(); entry != pending_sends_.end();) {
    admit_sends(entry->first, entry->second);
    entry = entry->second.sends.empty() ? pending_sends_.erase(entry) : std::next(entry);
  }
  schedule_poll();
}

}  // namespace neap
