#pragma once

#include <deque>
#include <map>

#include "membership/messenger.h"
#include "platform/platform.h"

namespace neap {

/// Shares SiteLimits::max_queued_bytes of each peer and priority among all senders of a site, in FIFO order.
///
/// Messages that have a window of their own, such as relayed ones, do not wait here and may keep a queue above the
/// limit. The waiting senders then get the whole limit whenever all bytes that they found in the queue have left it.
class SendLimiter {
 public:
  /// The network's queue that a message to some receiver would join.
  struct NetworkQueue {
    SiteId first_hop = kNoSite;
    size_t byte_count = 0;
  };
  using QueueReader = std::function<NetworkQueue(SiteId receiver, Priority priority)>;

  SendLimiter(Platform& platform, QueueReader read_queue) : platform_(platform), read_queue_(std::move(read_queue)) {}

  /// These two are as in Messenger.
  bool has_capacity(SiteId receiver, Priority priority) const;
  PendingSend await_capacity(SiteId receiver, Priority priority, Callback send);

 private:
  using QueueId = std::pair<SiteId, Priority>;

  struct Queue {
    std::deque<std::weak_ptr<Callback>> sends;
    NetworkQueue network;        ///< At the last poll.
    size_t preceding_bytes = 0;  ///< An upper bound of those that remain from the time of the last admitted send.
  };

  void admit_sends(const QueueId& id, Queue& queue);
  void schedule_poll();
  void run_pending_sends();

  Platform& platform_;
  QueueReader read_queue_;
  std::map<QueueId, Queue> pending_sends_;
  Timer poll_timer_{platform_.loop};
};

}  // namespace neap
