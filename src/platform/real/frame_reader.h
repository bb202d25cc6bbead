#pragma once

#include <array>
#include <utility>
#include <variant>

#include "platform/link_shaper.h"
#include "platform/real/frame.h"
#include "platform/real/message_stream.h"
#include "platform/real/tls_stream.h"

namespace neap {

struct ReceivedMessage {
  Priority priority;
  PortMessage content;
  TimePoint arrival;  ///< When its last byte crosses the site's emulated link.
};

/// Reassembles messages from a connection's frames.
class FrameReader {
 public:
  /// Nothing, a message, or a frame that carries no data.
  using Event = std::variant<std::monostate, ReceivedMessage, WireFrameHeader>;

  explicit FrameReader(LinkShaper& ingress) : ingress_(ingress) {}

  /// Reads until an event is complete, the socket is empty or `budget_bytes` has been reduced to 0. Throws DecodeError
  /// for a malformed stream.
  Event read_event(TlsStream& tls, TimePoint now, size_t& budget_bytes);
  /// Returns the size of the frames read since the previous call.
  uint64_t take_read_byte_count() { return std::exchange(read_byte_count_, 0); }

 private:
  Event commit_header_bytes(size_t byte_count, TimePoint now);
  Event commit_payload_bytes(size_t byte_count);
  Event unpack_payload();
  Event commit_stream_bytes(size_t byte_count);
  bool is_packed() const {
    return header_.get_kind() == WireFrameKind::kPackedBulkData ||
           header_.get_kind() == WireFrameKind::kPackedBackgroundData;
  }
  MessageStreamReader& get_stream() { return streams_.at(static_cast<size_t>(priority_)); }

  LinkShaper& ingress_;
  std::array<MessageStreamReader, kPriorityCount> streams_{MessageStreamReader(), MessageStreamReader(),
                                                           MessageStreamReader(BufferUse::kCold)};
  WireFrameHeader header_;
  Priority priority_ = Priority::kControl;
  uint64_t read_byte_count_ = 0;
  size_t header_offset_ = 0;
  size_t remaining_payload_bytes_ = 0;
  std::vector<std::byte> payload_;  ///< Of a packed frame.
  TimePoint frame_arrival_;
};

}  // namespace neap
