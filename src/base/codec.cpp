#include "base/codec.h"

namespace neap {

void Encoder::grow_header(size_t added_size) {
  const size_t capacity = 2 * (next_ - begin_) + added_size;
  auto storage = std::make_shared_for_overwrite<std::byte[]>(capacity);
  next_ = std::copy(begin_, next_, storage.get());
  begin_ = storage.get();
  end_ = begin_ + capacity;
  heap_storage_ = std::move(storage);
}

void Encoder::write_buffer(const Buffer& buffer) {
  (*this)(static_cast<uint32_t>(buffer.size()));
  if (buffer.size() >= kMinAttachmentBytes) {
    attachments_.push_back(buffer);
  } else {
    write_bytes(buffer.data(), buffer.size());
  }
}

Message Encoder::take_message() { return {Buffer::copy_from(std::span(begin_, next_)), std::move(attachments_)}; }
Message Encoder::borrow_message() { return {Buffer::borrow_from(std::span(begin_, next_)), std::move(attachments_)}; }

void Decoder::throw_error(const char* reason) { throw DecodeError(reason); }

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
