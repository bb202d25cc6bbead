#include "replication/sliding_window.h"

#include <algorithm>

#include "base/assert.h"

namespace neap::replication {

SendWindow::SendWindow(const ShardContext& context, const ProcessId& receiver, Priority priority, uint64_t first_index,
                       Transmitter transmit)
    : context_(context),
      receiver_(receiver),
      transfer_class_(priority == Priority::kBackground ? TransferClass::kAwaited : TransferClass::kTokens),
      transmit_(std::move(transmit)),
      first_index_(first_index),
      next_index_(first_index),
      retry_timer_(context.get_platform().loop, [this] { send_probe(); }) {}

void SendWindow::append_entry(Message entry) {
  queued_bytes_ += entry.get_byte_count();
  entries_.push_back(std::move(entry));
}

void SendWindow::set_transfer_class(TransferClass transfer_class) {
  if (std::exchange(transfer_class_, transfer_class) != transfer_class && std::exchange(pending_send_, nullptr)) {
    send_entries();
  }
}

void SendWindow::send_entries() {
  while (!pending_send_ && has_sendable_entry()) {
    const TransferRequest request{TransferDirection::kOutgoing, transfer_class_, receiver_.site,
                                  entries_[next_index_ - first_index_].get_byte_count()};
    pending_send_ = context_.get_messenger().schedule_transfer(request, [this] {
      if (has_sendable_entry()) {
        send_segment();
      }
      if (std::exchange(pending_send_, nullptr)) {
        send_entries();
      }
    });
  }
}

void SendWindow::send_segment() {
  Segment segment{attempt_, next_index_, {}};
  const size_t limit_bytes = in_flight_bytes_ + kEntryBytes;
  while (next_index_ < get_appended_count() && in_flight_bytes_ < limit_bytes) {
    segment.entries.push_back(entries_[next_index_++ - first_index_]);
    in_flight_bytes_ += segment.entries.back().get_byte_count();
  }
  if (std::ranges::all_of(segment.entries, &Message::is_intact)) {
    transmit_(std::move(segment));
  } else {
    context_.report_damage("a value for another site");
  }
  retry_timer_.start(context_.get_platform().time_dilation);
}

void SendWindow::handle_receipt(const Receipt& receipt) {
  // The count can exceed what this sender has sent, if an earlier primary sent the same entries.
  for (; first_index_ < receipt.acknowledged_count && !entries_.empty(); ++first_index_) {
    const size_t entry_bytes = entries_.front().get_byte_count();
    queued_bytes_ -= entry_bytes;
    in_flight_bytes_ -= first_index_ < next_index_ ? entry_bytes : 0;
    entries_.pop_front();
    retry_timer_.record_progress();
  }
  next_index_ = std::max(next_index_, first_index_);
  if (receipt.gap_attempt == attempt_) {
    rewind_to(receipt.received_count);
  }
  NEAP_ASSERT(first_index_ <= next_index_ && next_index_ <= get_appended_count() && in_flight_bytes_ <= queued_bytes_);
  if (entries_.empty()) {
    retry_timer_.stop();
  }
  send_entries();
}

void SendWindow::resend_entries() {
  pending_send_.reset();
  rewind_to(first_index_);
  send_entries();
}

void SendWindow::send_probe() {
  if (next_index_ > first_index_) {
    transmit_({attempt_, next_index_, {}});
  }
}

void SendWindow::rewind_to(uint64_t index) {
  index = std::max(index, first_index_);
  if (index >= next_index_) {
    return;
  }
  while (next_index_ > index) {
    in_flight_bytes_ -= entries_[--next_index_ - first_index_].get_byte_count();
  }
  ++attempt_;
  retry_timer_.record_progress();
  ++context_.get_counters().retransmission_count;
  context_.get_platform().reach_fault_point("replication.entries_resent");
}

std::span<const Message> ReceiveWindow::accept_entries(const Segment& segment) {
  if (segment.first_index > received_count || received_count - segment.first_index >= segment.entries.size()) {
    return {};
  }
  const auto entries = std::span(segment.entries).subspan(received_count - segment.first_index);
  received_count += entries.size();
  return entries;
}

Receipt ReceiveWindow::answer_segment(const Segment& segment) const {
  Receipt receipt = make_receipt();
  if (segment.first_index > received_count) {
    receipt.gap_attempt = segment.attempt;
  }
  return receipt;
}

}  // namespace neap::replication
