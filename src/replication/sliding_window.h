// Reliable, ordered delivery of numbered entries over the Messenger (go-back-N), for log streams and channels.
//
// The receiver accepts entries only in order. A segment that begins after the next expected entry proves a loss, and is
// answered with a Receipt that names its attempt. The sender then goes back and begins a new attempt, so it ignores
// further reports of the same gap. A timeout sends only an empty segment, which queues behind the data. Entries are
// therefore resent when they are lost, and never because they are slow.
//
// Each segment also waits for the TransferScheduler, which the windows of all shards share.
#pragma once

#include <deque>
#include <span>

#include "replication/retry_timer.h"
#include "replication/shard_context.h"

namespace neap::replication {

/// The size at which senders end an entry. One change or message can make it larger.
inline constexpr size_t kEntryBytes = size_t{256} << 10;
/// No entry is sent while this many bytes are unacknowledged.
inline constexpr size_t kWindowBytes = size_t{8} << 20;

class SendWindow {
 public:
  using Transmitter = absl::AnyInvocable<void(Segment segment)>;

  /// `transmit` sends to `receiver` with `priority`. `receiver` outlives the window, and resend_entries() follows each
  /// of its changes.
  SendWindow(const ShardContext& context, const ProcessId& receiver, Priority priority, uint64_t first_index,
             Transmitter transmit);

  /// Queues `entry` until send_entries() is called or a receipt arrives.
  void append_entry(Message entry);
  void send_entries();
  void handle_receipt(const Receipt& receipt);
  /// Sends every unacknowledged entry again, for a new receiver.
  void resend_entries();
  void send_probe();
  /// For a window of Priority::kBackground. It applies to the entries that have not been sent.
  void set_transfer_class(TransferClass transfer_class);
  /// Asks for a receipt although no entry is unacknowledged, since an earlier sender may have sent further ones.
  void request_receipt() { transmit_({attempt_, first_index_, {}}); }
  /// Counts the next entry as acknowledged. Requires that all earlier ones are.
  void skip_entry() { next_index_ = ++first_index_; }
  bool is_empty() const { return entries_.empty(); }
  void handle_interruption() { retry_timer_.handle_interruption(); }

  uint64_t get_acknowledged_count() const { return first_index_; }
  uint64_t get_appended_count() const { return first_index_ + entries_.size(); }
  /// Returns the size of the unacknowledged entries, sent or not.
  size_t get_queued_bytes() const { return queued_bytes_; }

 private:
  bool has_sendable_entry() const { return next_index_ < get_appended_count() && in_flight_bytes_ < kWindowBytes; }
  void send_segment();
  void rewind_to(uint64_t index);

  const ShardContext& context_;
  const ProcessId& receiver_;
  TransferClass transfer_class_;
  Transmitter transmit_;
  PendingSend pending_send_;
  std::deque<Message> entries_;
  uint64_t first_index_;
  uint64_t next_index_;
  uint64_t attempt_ = 0;
  size_t queued_bytes_ = 0;
  size_t in_flight_bytes_ = 0;
  RetryTimer retry_timer_;
};

struct ReceiveWindow {
  uint64_t received_count = 0;
  uint64_t acknowledged_count = 0;

  /// Returns the entries of `segment` that are next in order, and counts them as received.
  std::span<const Message> accept_entries(const Segment& segment);
  Receipt make_receipt() const { return {acknowledged_count, received_count, std::nullopt}; }
  /// Returns the answer to a segment of which no entry was accepted.
  Receipt answer_segment(const Segment& segment) const;
};

}  // namespace neap::replication
