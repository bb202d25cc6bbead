#include "platform/real/frame_writer.h"

#include <algorithm>

#include "platform/real/frame.h"
#include "platform/real/frame_compression.h"

namespace neap {

void FrameWriter::append_message(Port port, Priority priority, Message message) {
  streams_.at(static_cast<size_t>(priority)).messages.append_message(port, std::move(message));
}

size_t FrameWriter::get_pending_byte_count() const {
  return streams_[0].messages.get_pending_byte_count() + streams_[1].messages.get_pending_byte_count();
}

bool FrameWriter::write_frame(TlsStream& tls, TimePoint now) {
  for (Stream& stream : streams_) {
    const size_t payload_size =
        std::min(stream.messages.get_pending_byte_count(), kMaxFrameBytes - sizeof(WireFrameHeader));
    if (payload_size == 0 || stream.next_write_time > now) {
      continue;
    }
    std::array<std::byte, kMaxFrameBytes> storage;
    const auto payload = std::span(storage).subspan(sizeof(WireFrameHeader), payload_size);
    stream.messages.take_bytes(payload);
    const size_t sent_size =
        compresses_bulk_ && stream.priority == Priority::kBulk ? compress_payload(payload) : payload_size;
    const auto kind =
        sent_size < payload_size ? WireFrameKind::kCompressedBulkData : static_cast<WireFrameKind>(stream.priority);
    const auto frame = std::span(storage).first(sizeof(WireFrameHeader) + sent_size);
    std::ranges::copy(WireFrameHeader(kind, sent_size).as_span(), frame.begin());
    tls.write_bytes(frame);
    stream.next_write_time = egress_.reserve_transmission(now, stream.priority, frame.size()) - LinkShaper::kLookahead;
    return true;
  }
  return false;
}

std::optional<TimePoint> FrameWriter::find_next_write_time() const {
  std::optional<TimePoint> time;
  for (const Stream& stream : streams_) {
    if (stream.messages.get_pending_byte_count() > 0) {
      time = std::min(time.value_or(TimePoint::max()), stream.next_write_time);
    }
  }
  return time;
}

}  // namespace neap
