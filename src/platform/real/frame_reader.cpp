#include "platform/real/frame_reader.h"

#include <fmt/core.h>

#include "base/codec.h"
#include "platform/real/word_packing.h"

namespace neap {
namespace {

/// Returns nothing for a frame that carries no data.
std::optional<Priority> find_priority(WireFrameKind kind) {
  switch (kind) {
    case WireFrameKind::kControlData:
      return Priority::kControl;
    case WireFrameKind::kBulkData:
    case WireFrameKind::kPackedBulkData:
      return Priority::kBulk;
    case WireFrameKind::kBackgroundData:
    case WireFrameKind::kPackedBackgroundData:
      return Priority::kBackground;
    default:
      return std::nullopt;
  }
}

}  // namespace

FrameReader::Event FrameReader::read_event(TlsStream& tls, TimePoint now, size_t& budget_bytes) {
  while (budget_bytes > 0) {
    const bool is_payload = remaining_payload_bytes_ > 0;
    auto destination = header_.as_span().subspan(header_offset_);
    if (is_payload) {
      destination = !payload_.empty() ? std::span(payload_).subspan(header_.get_value() - remaining_payload_bytes_)
                                      : get_stream().get_destination();
      destination = destination.first(std::min(destination.size(), remaining_payload_bytes_));
    }
    const size_t byte_count = tls.read_bytes(destination);
    if (byte_count == 0) {
      break;
    }
    read_byte_count_ += byte_count;
    // A packed frame may stand for many more bytes than it has.
    budget_bytes -= std::min(budget_bytes, is_payload && is_packed() ? kMaxFrameBytes : byte_count);
    Event event = is_payload ? commit_payload_bytes(byte_count) : commit_header_bytes(byte_count, now);
    if (!std::holds_alternative<std::monostate>(event)) {
      return event;
    }
  }
  return {};
}

FrameReader::Event FrameReader::commit_header_bytes(size_t byte_count, TimePoint now) {
  header_offset_ = (header_offset_ + byte_count) % sizeof(WireFrameHeader);
  if (header_offset_ != 0) {
    return {};
  }
  const std::optional<Priority> priority = find_priority(header_.get_kind());
  if (!priority) {
    return header_;
  }
  priority_ = *priority;
  remaining_payload_bytes_ = header_.get_value();
  if (remaining_payload_bytes_ > kMaxFrameBytes) {
    throw DecodeError(fmt::format("frame of {} bytes exceeds the limit of {}", header_.get_value(), kMaxFrameBytes));
  }
  payload_ = std::vector<std::byte>(is_packed() ? remaining_payload_bytes_ + kPackingPaddingBytes : 0);
  frame_arrival_ = ingress_.reserve_transmission(now, priority_, sizeof(WireFrameHeader) + remaining_payload_bytes_);
  return {};
}

FrameReader::Event FrameReader::commit_payload_bytes(size_t byte_count) {
  remaining_payload_bytes_ -= byte_count;
  if (payload_.empty()) {
    return commit_stream_bytes(byte_count);
  }
  return remaining_payload_bytes_ > 0 ? Event() : unpack_payload();
}

FrameReader::Event FrameReader::unpack_payload() {
  const auto payload = std::span(payload_).first(header_.get_value());
  const auto destination = get_stream().get_destination();
  const auto literal_count = static_cast<size_t>(payload.front());
  if (literal_count >= std::min(kPackedWordBytes, payload.size()) || literal_count > destination.size()) {
    throw DecodeError(fmt::format("a packed frame has an invalid literal count ({})", literal_count));
  }
  std::copy_n(payload.begin() + 1, literal_count, destination.begin());
  return commit_stream_bytes(literal_count +
                             unpack_words(payload.subspan(1 + literal_count), destination.subspan(literal_count)));
}

FrameReader::Event FrameReader::commit_stream_bytes(size_t byte_count) {
  if (auto content = get_stream().commit_bytes(byte_count)) {
    return ReceivedMessage{priority_, std::move(*content), frame_arrival_};
  }
  return {};
}

}  // namespace neap
