#include "platform/real/frame_writer.h"

#include <algorithm>

#include "platform/real/frame.h"
#include "platform/real/frame_compression.h"

namespace neap {
namespace {

WireFrameKind get_data_kind(Priority priority, bool is_compressed) {
  if (priority == Priority::kBackground) {
    return is_compressed ? WireFrameKind::kCompressedBackgroundData : WireFrameKind::kBackgroundData;
  }
  return is_compressed ? WireFrameKind::kCompressedBulkData : static_cast<WireFrameKind>(priority);
}

}  // namespace

void FrameWriter::append_message(Port port, Priority priority, Message message) {
  streams_.at(static_cast<size_t>(priority)).messages.append_message(port, std::move(message));
}

size_t FrameWriter::get_pending_byte_count() const {
  size_t byte_count = 0;
  for (const Stream& stream : streams_) {
    byte_count += stream.messages.get_pending_byte_count();
  }
  return byte_count;
}

bool FrameWriter::write_frame(TlsStream& tls, TimePoint now) {
  for (const Priority priority : order_) {
    Stream& stream = streams_.at(static_cast<size_t>(priority));
    const size_t payload_size =
        std::min(stream.messages.get_pending_byte_count(), kMaxFrameBytes - sizeof(WireFrameHeader));
    if (payload_size == 0 || stream.next_write_time > now) {
      continue;
    }
    std::array<std::byte, kMaxFrameBytes> storage;
    const auto payload = std::span(storage).subspan(sizeof(WireFrameHeader), payload_size);
    stream.messages.take_bytes(payload);
    const size_t sent_size =
        compresses_bulk_ && priority != Priority::kControl ? compress_payload(payload) : payload_size;
    const WireFrameKind kind = get_data_kind(priority, sent_size < payload_size);
    const auto frame = std::span(storage).first(sizeof(WireFrameHeader) + sent_size);
    std::ranges::copy(WireFrameHeader(kind, sent_size).as_span(), frame.begin());
    tls.write_bytes(frame);
    stream.next_write_time = egress_.reserve_transmission(now, stream.priority, frame.size()) - LinkShaper::kLookahead;
    if (priority == order_[1]) {
      std::swap(order_[1], order_[2]);
    }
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
