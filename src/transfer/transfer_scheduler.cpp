#include "transfer/transfer_scheduler.h"

#include <cmath>

#include "base/assert.h"
#include "base/injected_defect.h"
#include "parameters/transfer.h"

namespace neap {
namespace {

using Seconds = std::chrono::duration<double>;

/// The network reports no event when a queue shrinks. A link of 10 Gbit/s takes longer to empty a full one.
constexpr Duration kPollInterval = std::chrono::milliseconds(2);
/// That of an office link, until the first sample.
constexpr double kInitialLinkBytesPerS = 125e6;
/// A socket's buffer accepts less than this at once.
constexpr size_t kMinSampleBytes = size_t{512} << 10U;
/// Lower samples halve the rate in this time. They may be from a slow peer, so one higher sample restores it.
constexpr Seconds kRateHalfLife{0.5};
constexpr size_t kMinBudgetBytes = size_t{128} << 10U;
/// A class that uses a third of the link counts as filling it, since TCP gives it no more while two copies run.
constexpr double kBusyTimeFactor = 3;
/// A class stops counting as busy after the time for this much data, or for its last message.
constexpr size_t kMaxBusyBytes = size_t{2} << 20U;
constexpr Duration kMaxBusyGap = std::chrono::seconds(1);
/// For this long, even an urgent copy gets the smallest share beside replicas. A larger one would prolong the time in
/// which one more crash loses a shard.
constexpr Duration kReplicaPrecedenceTime = std::chrono::seconds(10);
/// Moves that have had the link for this long start a new series of pauses.
constexpr Duration kMaxPauseGap = std::chrono::seconds(5);

Priority get_priority(TransferClass transfer_class) {
  return transfer_class == TransferClass::kTokens ? Priority::kBulk : Priority::kBackground;
}

}  // namespace

struct TransferScheduler::Ticket {
  TransferRequest request;
  uint64_t number = 0;
  Queue& queue;
  Callback start;
  std::shared_ptr<void> reservation = nullptr;
};

TransferScheduler::TransferScheduler(Platform& platform, QueueReader read_queue)
    : platform_(platform), read_queue_(std::move(read_queue)), link_bytes_per_s_(kInitialLinkBytesPerS) {}

TransferScheduler::ClassUsage& TransferScheduler::get_usage(TransferDirection direction, TransferClass transfer_class) {
  return usages_.at(static_cast<size_t>(direction)).at(static_cast<size_t>(transfer_class));
}

Duration TransferScheduler::compute_link_time(double byte_count) const {
  return std::chrono::duration_cast<Duration>(Seconds(byte_count / link_bytes_per_s_));
}

bool TransferScheduler::has_send_capacity(uint64_t peer, Priority priority) const {
  return NEAP_HAS_DEFECT("unlimited_send_queue") ||
         (!queues_.contains({TransferDirection::kOutgoing, TransferClass::kTokens, peer}) &&
          read_queue_(peer, priority).byte_count < platform_.limits->max_queued_bytes);
}

PendingSend TransferScheduler::schedule_transfer(const TransferRequest& request, Callback start) {
  if (request.transfer_class == TransferClass::kTokens && has_send_capacity(request.peer, Priority::kBulk)) {
    backlogs_.erase({request.peer, Priority::kBulk});
    start();
    return nullptr;
  }
  Queue& queue = queues_[{request.direction, request.transfer_class, request.peer}];
  const auto ticket = std::make_shared<Ticket>(Ticket{request, ++last_ticket_number_, queue, std::move(start)});
  queue.tickets.emplace_back(ticket);
  schedule_poll();
  if (find_next_ticket() == ticket) {
    start_transfer(*ticket);
    if (request.direction == TransferDirection::kOutgoing) {
      return nullptr;
    }
  }
  return {ticket, &ticket->start};
}

void TransferScheduler::record_transfer(TransferDirection direction, TransferClass transfer_class, size_t byte_count) {
  const TimePoint now = platform_.loop.get_time();
  const auto compute_busy_time = [this](size_t size) {
    return compute_link_time(kBusyTimeFactor * static_cast<double>(size));
  };
  ClassUsage& usage = get_usage(direction, transfer_class);
  usage.busy_start_time = now > usage.busy_end_time + kMaxBusyGap ? now : usage.busy_start_time;
  usage.busy_end_time = std::min(std::max(usage.busy_end_time, now) + compute_busy_time(byte_count),
                                 now + compute_busy_time(std::max(byte_count, kMaxBusyBytes)));
  usage.last_start_time = now;
  usage.last_byte_count = byte_count;
}

MovePause TransferScheduler::pause_moves(TransferDirection direction) {
  PauseSeries& series = pauses_.at(static_cast<size_t>(direction));
  MovePause pause = series.handle.expired() ? std::make_shared<bool>() : series.handle.lock();
  series.handle = pause;
  return pause;
}

bool TransferScheduler::is_paused(const TransferRequest& request) {
  PauseSeries& series = pauses_.at(static_cast<size_t>(request.direction));
  if (!is_pausable(request.transfer_class) || series.handle.expired()) {
    return false;
  }
  const TimePoint now = platform_.loop.get_time();
  if (now > std::exchange(series.last_wait_time, now) + kMaxPauseGap) {
    series.start_time = now;
  }
  return (now - series.start_time) % (parameters::max_move_delay * 3 / 2) < parameters::max_move_delay;
}

bool TransferScheduler::is_within_share(const TransferRequest& request) {
  const TimePoint now = platform_.loop.get_time();
  const auto is_busy = [&](TransferClass other) { return now < get_usage(request.direction, other).busy_end_time; };
  const bool is_background = request.transfer_class == TransferClass::kBackgroundCopy;
  int level_count = is_background && (is_busy(TransferClass::kAwaited) || is_busy(TransferClass::kLeaveCopy)) ? 1 : 0;
  if (is_busy(TransferClass::kReplica)) {
    const TimePoint start_time = get_usage(request.direction, TransferClass::kReplica).busy_start_time;
    const bool is_late = request.transfer_class == TransferClass::kUrgentCopy &&
                         !pauses_.at(static_cast<size_t>(request.direction)).handle.expired();
    level_count = is_background || now < start_time + kReplicaPrecedenceTime ? 2 : static_cast<int>(!is_late);
  }
  if (request.transfer_class < TransferClass::kUrgentCopy || level_count == 0) {
    return true;
  }
  const ClassUsage& usage = get_usage(request.direction, request.transfer_class);
  const double share = std::pow(parameters::transfer_share_per_level, level_count);
  return now >= usage.last_start_time + std::min(compute_link_time(static_cast<double>(usage.last_byte_count) / share),
                                                 parameters::max_transfer_gap);
}

TransferScheduler::Backlog& TransferScheduler::update_backlog(uint64_t peer, Priority priority) {
  const NetworkQueue network = read_queue_(peer, priority);
  const auto [entry, is_new] = backlogs_.try_emplace({peer, priority});
  Backlog& backlog = entry->second;
  if (is_new || backlog.network.first_hop != network.first_hop) {
    backlog.preceding_bytes = backlog.started_bytes = network.byte_count;
  } else if (network.byte_count < backlog.network.byte_count) {
    const size_t sent_bytes = backlog.network.byte_count - network.byte_count;
    backlog.preceding_bytes -= std::min(backlog.preceding_bytes, sent_bytes);
    backlog.started_bytes = std::min(backlog.started_bytes, backlog.preceding_bytes);
    sample_bytes_ += network.byte_count > 0 ? sent_bytes : 0;
  } else if (network.byte_count > backlog.network.byte_count && start_depth_ > 0) {
    backlog.preceding_bytes = network.byte_count;
    backlog.started_bytes += network.byte_count - backlog.network.byte_count;
  }
  backlog.network = network;
  return backlog;
}

bool TransferScheduler::is_within_budget(const TransferRequest& request, const Queue& queue) {
  if (request.direction == TransferDirection::kIncoming) {
    return queue.reserved_bytes == 0 || get_usage(request.direction, request.transfer_class).reserved_bytes <
                                            platform_.limits->max_requested_block_bytes;
  }
  size_t budget_bytes = platform_.limits->max_queued_bytes;
  if (request.transfer_class != TransferClass::kTokens) {
    const auto byte_count = static_cast<size_t>(link_bytes_per_s_ * Seconds(parameters::transfer_queue_time).count());
    budget_bytes = std::min(budget_bytes, std::max(byte_count, kMinBudgetBytes));
  }
  return update_backlog(request.peer, get_priority(request.transfer_class)).started_bytes < budget_bytes ||
         NEAP_HAS_DEFECT("unlimited_send_queue");
}

std::shared_ptr<TransferScheduler::Ticket> TransferScheduler::find_next_ticket() {
  std::shared_ptr<Ticket> next;
  for (auto& [key, queue] : queues_) {
    while (!queue.tickets.empty() && queue.tickets.front().expired()) {
      queue.tickets.pop_front();
    }
    if (auto ticket = queue.tickets.empty() ? nullptr : queue.tickets.front().lock();
        ticket && (!next || ticket->number < next->number) && !is_paused(ticket->request) &&
        is_within_share(ticket->request) && is_within_budget(ticket->request, queue)) {
      next = std::move(ticket);
    }
  }
  return next;
}

void TransferScheduler::start_transfer(Ticket& ticket) {
  const auto [direction, transfer_class, peer, byte_count] = ticket.request;
  ticket.queue.tickets.pop_front();
  record_transfer(direction, transfer_class, byte_count);
  if (direction == TransferDirection::kIncoming) {
    NEAP_ASSERT(byte_count > 0);  // The reservation keeps its queue alive.
    ClassUsage& usage = get_usage(direction, transfer_class);
    usage.reserved_bytes += byte_count;
    ticket.queue.reserved_bytes += byte_count;
    ticket.reservation = {&ticket.queue, [this, &usage, size = byte_count](Queue* queue) {
                            NEAP_ASSERT(size <= queue->reserved_bytes && size <= usage.reserved_bytes);
                            queue->reserved_bytes -= size;
                            usage.reserved_bytes -= size;
                            schedule_poll();
                          }};
    return std::exchange(ticket.start, nullptr)();
  }
  const Priority priority = get_priority(transfer_class);
  update_backlog(peer, priority);
  ++start_depth_;
  std::exchange(ticket.start, nullptr)();
  update_backlog(peer, priority);
  --start_depth_;
}

void TransferScheduler::measure_link_rate() {
  std::erase_if(backlogs_, [this](const auto& entry) {
    return update_backlog(entry.first.first, entry.first.second).network.byte_count == 0;
  });
  sample_time_ += backlogs_.empty() ? Duration() : platform_.loop.get_time() - poll_start_time_;
  if (sample_bytes_ >= kMinSampleBytes && sample_time_ >= kPollInterval) {
    const Seconds time = std::exchange(sample_time_, {});
    link_bytes_per_s_ = std::max(static_cast<double>(std::exchange(sample_bytes_, 0)) / time.count(),
                                 link_bytes_per_s_ * std::exp2(-time / kRateHalfLife));
  }
}

void TransferScheduler::poll_queues() {
  measure_link_rate();
  while (const std::shared_ptr<Ticket> ticket = find_next_ticket()) {
    start_transfer(*ticket);
  }
  std::erase_if(queues_,
                [](const auto& entry) { return entry.second.tickets.empty() && entry.second.reserved_bytes == 0; });
  if (!backlogs_.empty() ||
      std::ranges::any_of(queues_, [](const auto& entry) { return !entry.second.tickets.empty(); })) {
    schedule_poll();
  }
}

void TransferScheduler::schedule_poll() {
  if (!poll_timer_.is_pending()) {
    poll_start_time_ = platform_.loop.get_time();
    poll_timer_.start(kPollInterval, [this] { poll_queues(); });
  }
}

}  // namespace neap
