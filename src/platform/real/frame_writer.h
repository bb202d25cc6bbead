#pragma once

#include <array>

#include "platform/link_shaper.h"
#include "platform/real/frame.h"
#include "platform/real/message_stream.h"
#include "platform/real/tls_stream.h"
#include "platform/real/transfer_window.h"

namespace neap {

/// A connection's send queue. It cuts messages into data frames, control before bulk, at the pace of the site's link.
class FrameWriter {
 public:
  explicit FrameWriter(LinkShaper& egress) : egress_(egress) {}

  void append_message(Port port, Priority priority, Message message);
  size_t get_pending_byte_count() const;
  size_t get_pending_byte_count(Priority priority) const {
    return streams_.at(static_cast<size_t>(priority)).messages.get_pending_byte_count();
  }
  /// Returns the size of the frame, or 0 if none is due at `now`. With `limits_transfers`, a frame of a large transfer
  /// takes room in the window.
  size_t write_frame(TlsStream& tls, TimePoint now, bool limits_transfers = false);
  TransferWindow& get_window() { return window_; }
  /// Returns when the next frame is due, or nothing if the queue is empty.
  std::optional<TimePoint> find_next_write_time() const;

 private:
  struct Stream {
    Priority priority;
    MessageStreamWriter messages;
    TimePoint next_write_time;
  };

  static bool has_large_transfer(const Stream& stream);
  /// Moves the next bytes of `stream` to `payload`, packed if that is shorter.
  static WireFrameHeader take_payload(Stream& stream, std::span<std::byte> payload);

  TransferWindow window_;
  LinkShaper& egress_;
  std::array<Stream, kPriorityCount> streams_{Stream{Priority::kControl}, Stream{Priority::kBulk},
                                              Stream{Priority::kBackground}};
  /// The last two alternate, so that neither starves.
  std::array<Priority, kPriorityCount> order_{Priority::kControl, Priority::kBulk, Priority::kBackground};
};

}  // namespace neap
