#include "platform/real/frame_reader.h"

#include <fmt/core.h>

#include <cstring>

#include "base/codec.h"
#include "platform/real/frame_compression.h"

namespace neap {

FrameReader::Event FrameReader::read_event(TlsStream& tls, TimePoint now, size_t& budget_bytes) {
  while (budget_bytes > 0) {
    if (!decompressed_bytes_.empty()) {
      if (Event event = take_decompressed_bytes(); !std::holds_alternative<std::monostate>(event)) {
        return event;
      }
      continue;
    }
    const bool is_payload = remaining_payload_bytes_ > 0;
    auto destination = header_.as_span().subspan(header_offset_);
    if (is_payload) {
      destination =
          is_compressed() ? std::span(payload_).last(remaining_payload_bytes_) : get_stream().get_destination();
      destination = destination.first(std::min(destination.size(), remaining_payload_bytes_));
    }
    const size_t byte_count = tls.read_bytes(destination);
    if (byte_count == 0) {
      break;
    }
    budget_bytes -= std::min(budget_bytes, byte_count);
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
  if (header_.get_kind() > WireFrameKind::kBulkData && header_.get_kind() != WireFrameKind::kBackgroundData &&
      !is_compressed()) {
    return header_;
  }
  remaining_payload_bytes_ = header_.get_value();
  if (remaining_payload_bytes_ > kMaxFrameBytes) {
    throw DecodeError(fmt::format("frame of {} bytes exceeds the limit of {}", header_.get_value(), kMaxFrameBytes));
  }
  payload_ = std::vector<std::byte>(is_compressed() ? remaining_payload_bytes_ : 0);
  frame_arrival_ =
      ingress_.reserve_transmission(now, get_priority(), sizeof(WireFrameHeader) + remaining_payload_bytes_);
  return {};
}

FrameReader::Event FrameReader::commit_payload_bytes(size_t byte_count) {
  remaining_payload_bytes_ -= byte_count;
  if (!is_compressed()) {
    return commit_stream_bytes(byte_count);
  }
  if (remaining_payload_bytes_ == 0) {
    decompressed_bytes_ = payload_ = decompress_payload(payload_);
  }
  return {};
}

FrameReader::Event FrameReader::take_decompressed_bytes() {
  const auto destination = get_stream().get_destination();
  const size_t byte_count = std::min(destination.size(), decompressed_bytes_.size());
  std::memcpy(destination.data(), decompressed_bytes_.data(), byte_count);
  decompressed_bytes_ = decompressed_bytes_.subspan(byte_count);
  return commit_stream_bytes(byte_count);
}

FrameReader::Event FrameReader::commit_stream_bytes(size_t byte_count) {
  if (auto content = get_stream().commit_bytes(byte_count)) {
    return ReceivedMessage{get_priority(), std::move(*content), frame_arrival_};
  }
  return {};
}

}  // namespace neap
