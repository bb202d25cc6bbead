#include "membership/send_limiter.h"

namespace neap {
namespace {

/// A link of 10 Gbit/s takes longer to empty a full queue.
constexpr Duration kPollInterval = std::chrono::milliseconds(2);

}  // namespace

bool SendLimiter::has_capacity(SiteId receiver, Priority priority) const {
  return !pending_sends_.contains({receiver, priority}) && is_below_limit({receiver, priority});
}

PendingSend SendLimiter::await_capacity(SiteId receiver, Priority priority, Callback send) {
  auto pending_send = std::make_shared<Callback>(std::move(send));
  pending_sends_[{receiver, priority}].emplace_back(pending_send);
  schedule_poll();
  return pending_send;
}

bool SendLimiter::is_below_limit(const QueueId& queue) const {
  return get_queued_bytes_(queue.first, queue.second) < platform_.limits->max_queued_bytes;
}

void SendLimiter::schedule_poll() {
  if (!pending_sends_.empty() && !poll_timer_.is_pending()) {
    poll_timer_.start(kPollInterval, [this] { run_pending_sends(); });
  }
}

void SendLimiter::run_pending_sends() {
  for (auto entry = pending_sends_.begin(); entry != pending_sends_.end();) {
    auto& [queue, sends] = *entry;
    while (!sends.empty() && (sends.front().expired() || is_below_limit(queue))) {
      const PendingSend send = sends.front().lock();
      sends.pop_front();
      if (send) {
        std::exchange(*send, nullptr)();
      }
    }
    entry = sends.empty() ? pending_sends_.erase(entry) : std::next(entry);
  }
  schedule_poll();
}

}  // namespace neap
