#include "platform/real/frame_writer.h"

#include <algorithm>

#include "platform/real/frame.h"
#include "platform/real/frame_compression.h"

namespace neap {
namespace {

/// A shorter backlog of bulk messages consists of tokens and batches, which must not wait for a round trip.
constexpr size_t kMinLargeBulkBytes = size_t{512} << 10U;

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

bool FrameWriter::has_large_transfer(const Stream& stream) {
  return stream.priority == Priority::kBackground ||
         (stream.priority == Priority::kBulk && stream.messages.get_pending_byte_count() >= kMinLargeBulkBytes);
}

bool FrameWriter::write_frame(TlsStream& tls, TimePoint now, bool limits_transfers) {
  for (const Priority priority : order_) {
    Stream& stream = streams_.at(static_cast<size_t>(priority));
    const size_t payload_size =
        std::min(stream.messages.get_pending_byte_count(), kMaxFrameBytes - sizeof(WireFrameHeader));
    const bool is_large = has_large_transfer(stream);
    if (payload_size == 0 || stream.next_write_time > now || (is_large && window_.is_full())) {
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
    if (is_large && limits_transfers) {
      window_.add_bytes(tls.get_sent_byte_count() + tls.get_output_byte_count(), frame.size());
    }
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
      const bool is_blocked = window_.is_full() && has_large_transfer(stream);
      time = std::min(time.value_or(TimePoint::max()),
                      std::max(stream.next_write_time, is_blocked ? window_.get_next_sample_time() : TimePoint::min()));
    }
  }
  return time;
}

}  // namespace neap
