// Decides when each message of bulk data crosses a site's link, in either direction (journal/transfer-scheduler.md).
//
// A transfer starts when all rules allow it. Among those that they allow, the oldest starts first.
//
//   Budget   Outgoing: the network's queue for the peer holds little of the data that was started here. So a transfer
//            of a higher class never waits long behind one of a lower class. Senders that do not ask, such as relays,
//            do not count, and so cannot starve those that do.
//            Incoming: the site has requested under SiteLimits::max_requested_block_bytes of the class, or nothing from
//            this peer. So a slow peer cannot stop the others.
//   Share    While a higher class fills the link, a copy gets only a share of the link's rate, and never nothing.
//   Pause    Planned moves and large audits do not start while a late checkpoint needs the link. A share would not do,
//            since one body can take the link for seconds. Consecutive pauses leave those a third of the time.
//
// The rate is measured, as the highest at which the network has lately emptied its queues.
#pragma once

#include <array>
#include <deque>
#include <map>

#include "platform/platform.h"
#include "transfer/transfer_request.h"

namespace neap {

class TransferScheduler {
 public:
  /// The network's queue that a message to some peer would join.
  struct NetworkQueue {
    uint64_t first_hop = 0;
    size_t byte_count = 0;
  };
  using QueueReader = std::function<NetworkQueue(uint64_t peer, Priority priority)>;

  TransferScheduler(Platform& platform, QueueReader read_queue);

  /// These four are as in Messenger.
  bool has_send_capacity(uint64_t peer, Priority priority) const;
  PendingSend schedule_transfer(const TransferRequest& request, Callback start);
  void record_transfer(TransferDirection direction, TransferClass transfer_class, size_t byte_count);
  MovePause pause_moves(TransferDirection direction);

  double get_link_bytes_per_s() const { return link_bytes_per_s_; }

 private:
  struct Ticket;
  using QueueKey = std::tuple<TransferDirection, TransferClass, uint64_t>;

  struct Queue {
    std::deque<std::weak_ptr<Ticket>> tickets;
    size_t reserved_bytes = 0;  ///< Of the incoming transfers that have started and not ended.
  };

  /// One class in one direction.
  struct ClassUsage {
    TimePoint busy_start_time;
    TimePoint busy_end_time = TimePoint::min();
    TimePoint last_start_time = TimePoint::min();
    size_t last_byte_count = 0;
    size_t reserved_bytes = 0;
  };

  /// The consecutive pauses of one direction.
  struct PauseSeries {
    std::weak_ptr<void> handle;
    TimePoint start_time;
    TimePoint last_wait_time = TimePoint::min();  ///< When a move last met a pause.
  };

  struct Backlog {
    NetworkQueue network;
    size_t preceding_bytes = 0;  ///< At most this much of the queue ends with the last started transfer.
    size_t started_bytes = 0;    ///< At most this much of the queue is from started transfers.
  };

  ClassUsage& get_usage(TransferDirection direction, TransferClass transfer_class);
  Duration compute_link_time(double byte_count) const;
  Backlog& update_backlog(uint64_t peer, Priority priority);
  bool is_paused(const TransferRequest& request);
  bool is_within_share(const TransferRequest& request);
  bool is_within_budget(const TransferRequest& request, const Queue& queue);
  /// Returns the oldest of the transfers that may start, or null.
  std::shared_ptr<Ticket> find_next_ticket();
  void start_transfer(Ticket& ticket);
  void measure_link_rate();
  void poll_queues();
  void schedule_poll();

  Platform& platform_;
  QueueReader read_queue_;
  std::map<QueueKey, Queue> queues_;
  std::map<std::pair<uint64_t, Priority>, Backlog> backlogs_;
  std::array<std::array<ClassUsage, kTransferClassCount>, 2> usages_;
  std::array<PauseSeries, 2> pauses_;
  uint64_t last_ticket_number_ = 0;
  int start_depth_ = 0;  ///< Of the running callbacks of outgoing transfers, which may schedule further ones.
  double link_bytes_per_s_;
  /// The next sample of the rate: the bytes that have left queues which did not become empty, and in what time.
  size_t sample_bytes_ = 0;
  Duration sample_time_{};
  TimePoint poll_start_time_;
  Timer poll_timer_{platform_.loop};
};

}  // namespace neap
