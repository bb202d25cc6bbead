#include "base/codec.h"

#include "base/hash.h"

namespace neap {
namespace {

/// In the size of a buffer in the header: its checksum precedes its bytes. Disk format 1 has no such buffers.
constexpr uint32_t kChecksumFlag = 1U << 31U;

}  // namespace

void Encoder::grow_header(size_t added_size) {
  const size_t capacity = 2 * (next_ - begin_) + added_size;
  auto storage = std::make_shared_for_overwrite<std::byte[]>(capacity);
  next_ = std::copy(begin_, next_, storage.get());
  begin_ = storage.get();
  end_ = begin_ + capacity;
  heap_storage_ = std::move(storage);
}

void Encoder::write_buffer(const Buffer& buffer) {
  const auto size = static_cast<uint32_t>(buffer.size());
  if (size == 0 || size >= kMinAttachmentBytes) {
    (*this)(size);
    if (size > 0) {
      attachments_.push_back(buffer);
    }
    return;
  }
  const uint64_t computed_checksum = extend_checksum(0, buffer.as_span());
  const uint64_t checksum = buffer.get_checksums().empty() ? computed_checksum : buffer.get_checksums().front();
  is_header_intact_ = is_header_intact_ && checksum == computed_checksum;
  (*this)(size | kChecksumFlag, checksum);
  write_bytes(buffer.data(), size);
}

Message Encoder::take_message() {
  Message message{Buffer::copy_from(std::span(begin_, next_)), std::move(attachments_)};
  message.header.add_checksums(is_header_intact_);
  return message;
}

Message Encoder::borrow_message() { return {Buffer::borrow_from(std::span(begin_, next_)), std::move(attachments_)}; }

void Decoder::throw_error(const char* reason) { throw DecodeError(reason); }

Buffer Decoder::read_buffer() {
  uint32_t size = 0;
  (*this)(size);
  if ((size ^ kChecksumFlag) < kMinAttachmentBytes) {
    uint64_t checksum = 0;
    (*this)(checksum);
    Buffer buffer = Buffer::copy_from(take_bytes(size ^ kChecksumFlag));
    std::ranges::fill(buffer.allocate_checksums(), checksum);
    return buffer;
  }
  if (size < kMinAttachmentBytes) {
    Buffer buffer = Buffer::copy_from(take_bytes(size));
    buffer.add_checksums();
    return buffer;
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
