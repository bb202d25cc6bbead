#include "platform/real/frame_writer.h"

#include <algorithm>

#include "platform/real/word_packing.h"

namespace neap {
namespace {

/// A shorter backlog of bulk messages consists of tokens and batches, which must not wait for a round trip.
constexpr size_t kMinLargeBulkBytes = size_t{512} << 10U;
/// Bounds the time that one frame takes at both ends.
constexpr size_t kMaxPackedSourceBytes = size_t{128} << 10U;

WireFrameKind get_data_kind(Priority priority) {
  return priority == Priority::kBackground ? WireFrameKind::kBackgroundData : static_cast<WireFrameKind>(priority);
}

/// Returns the size of the payload, or 0 if the next bytes of `messages` are not worth packing.
size_t take_packed_payload(MessageStreamWriter& messages, std::span<std::byte> payload) {
  const auto [bytes, offset] = messages.peek_buffer();
  const size_t literal_count = std::min(-offset % kPackedWordBytes, bytes.size());
  const auto words = bytes.subspan(literal_count, std::min(bytes.size() - literal_count, kMaxPackedSourceBytes));
  if (!is_worth_packing(words.first(std::min(words.size(), payload.size())))) {
    return 0;
  }
  payload[0] = static_cast<std::byte>(literal_count);
  std::copy_n(bytes.begin(), literal_count, &payload[1]);
  const PackedSizes sizes = pack_words(words, payload.subspan(1 + literal_count));
  messages.skip_bytes(literal_count + sizes.source_bytes);
  return 1 + literal_count + sizes.packed_bytes;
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

WireFrameHeader FrameWriter::take_payload(Stream& stream, std::span<std::byte> payload) {
  const bool is_control = stream.priority == Priority::kControl;
  if (const size_t size = is_control ? 0 : take_packed_payload(stream.messages, payload); size > 0) {
    return WireFrameHeader(
        stream.priority == Priority::kBulk ? WireFrameKind::kPackedBulkData : WireFrameKind::kPackedBackgroundData,
        size);
  }
  stream.messages.take_bytes(payload);
  return WireFrameHeader(get_data_kind(stream.priority), payload.size());
}

size_t FrameWriter::write_frame(TlsStream& tls, TimePoint now, bool limits_transfers) {
  for (const Priority priority : order_) {
    Stream& stream = streams_.at(static_cast<size_t>(priority));
    const size_t payload_size =
        std::min(stream.messages.get_pending_byte_count(), kMaxFrameBytes - sizeof(WireFrameHeader));
    const bool is_large = has_large_transfer(stream);
    if (payload_size == 0 || stream.next_write_time > now || (is_large && window_.is_full())) {
      continue;
    }
    std::array<std::byte, kMaxFrameBytes> storage;
    WireFrameHeader header = take_payload(stream, std::span(storage).subspan(sizeof(WireFrameHeader), payload_size));
    const auto frame = std::span(storage).first(sizeof(WireFrameHeader) + header.get_value());
    std::ranges::copy(header.as_span(), frame.begin());
    tls.write_bytes(frame);
    if (is_large && limits_transfers) {
      window_.add_bytes(tls.get_sent_byte_count() + tls.get_output_byte_count(), frame.size());
    }
    stream.next_write_time = egress_.reserve_transmission(now, stream.priority, frame.size()) - LinkShaper::kLookahead;
    if (priority == order_[1]) {
      std::swap(order_[1], order_[2]);
    }
    return frame.size();
  }
  return 0;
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
