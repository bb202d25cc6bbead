#pragma once

#include <deque>
#include <map>

#include "membership/messenger.h"
#include "platform/platform.h"

namespace neap {

/// Shares SiteLimits::max_queued_bytes of each peer and priority among all senders of a site, in FIFO order.
class SendLimiter {
 public:
  using QueueSizeReader = std::function<size_t(SiteId receiver, Priority priority)>;

  SendLimiter(Platform& platform, QueueSizeReader get_queued_bytes)
      : platform_(platform), get_queued_bytes_(std::move(get_queued_bytes)) {}

  /// These two are as in Messenger.
  bool has_capacity(SiteId receiver, Priority priority) const;
  PendingSend await_capacity(SiteId receiver, Priority priority, Callback send);

 private:
  using QueueId = std::pair<SiteId, Priority>;

  bool is_below_limit(const QueueId& queue) const;
  void schedule_poll();
  void run_pending_sends();

  Platform& platform_;
  QueueSizeReader get_queued_bytes_;
  std::map<QueueId, std::deque<std::weak_ptr<Callback>>> pending_sends_;
  Timer poll_timer_{platform_.loop};
};

}  // namespace neap
