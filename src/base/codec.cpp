#include "base/codec.h"

namespace neap {

void Encoder::write_bytes(const void* data, size_t size) {
  const auto* bytes = static_cast<const std::byte*>(data);
  header_.insert(header_.end(), bytes, bytes + size);
}

void Encoder::write_buffer(const Buffer& buffer) {
  (*this)(static_cast<uint32_t>(buffer.size()));
  if (buffer.size() >= kMinAttachmentBytes) {
    attachments_.push_back(buffer);
  } else {
    write_bytes(buffer.data(), buffer.size());
  }
}

Message Encoder::take_message() { return {Buffer::copy_from(header_), std::move(attachments_)}; }

uint32_t Decoder::read_count() {
  uint32_t count = 0;
  (*this)(count);
  if (count > header_.size()) {
    throw DecodeError("element count exceeds the message size");
  }
  return count;
}

Buffer Decoder::read_buffer() {
  uint32_t size = 0;
  (*this)(size);
  if (size < kMinAttachmentBytes) {
    return Buffer::copy_from(take_bytes(size));
  }
  if (attachments_.empty() || attachments_.front().size() != size) {
    throw DecodeError("attachment is missing or has the wrong size");
  }
  Buffer buffer = attachments_.front();
  attachments_ = attachments_.subspan(1);
  return buffer;
}

void Decoder::expect_end() const {
  if (!header_.empty() || !attachments_.empty()) {
    throw DecodeError("message has trailing data");
  }
}

}  // namespace neap
