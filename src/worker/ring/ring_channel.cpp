#include "worker/ring/ring_channel.h"

#include <cstring>

#include "base/codec.h"
#include "base/spill_allocator.h"

namespace neap {
namespace {

constexpr uint64_t kCheckSeed = 0x9e3779b97f4a7c15;
constexpr uint64_t kInlineOffset = UINT64_MAX;

struct RecordHeader {
  uint64_t size = 0;
  uint64_t check_word = 0;
};

/// Followed by the checksums, and then by the bytes of an inline part.
struct PartHeader {
  uint64_t size : 63 = 0;
  bool has_checksums : 1 = false;
  uint64_t arena_offset = kInlineOffset;
};

uint64_t compute_check_word(uint64_t size, uint64_t sequence_number) { return size ^ sequence_number ^ kCheckSeed; }

std::span<const std::byte> get_range(std::span<const std::byte> bytes, uint64_t offset, uint64_t size) {
  if (offset > bytes.size() || size > bytes.size() - offset) {
    throw DecodeError("a message part is out of bounds");
  }
  return bytes.subspan(offset, size);
}

template <class Header>
Header take_header(std::span<const std::byte>& bytes) {
  Header header;
  std::memcpy(&header, get_range(bytes, 0, sizeof header).data(), sizeof header);
  bytes = bytes.subspan(sizeof header);
  return header;
}

size_t get_used_bytes(uint64_t write_position, uint64_t read_position) {
  if (write_position - read_position > kRingBytes) {
    throw DecodeError("a ring position is invalid");
  }
  return write_position - read_position;
}

/// Returns the two contiguous pieces of the `size` bytes at `position`.
std::array<std::span<std::byte>, 2> get_ring_pieces(SharedRing& ring, uint64_t position, size_t size) {
  const size_t offset = position % kRingBytes;
  const size_t first_size = std::min(size, kRingBytes - offset);
  return {std::span(ring.bytes).subspan(offset, first_size), std::span(ring.bytes).first(size - first_size)};
}

}  // namespace

void RingChannel::ByteQueue::append_bytes(std::span<const std::byte> bytes) {
  if (begin_ > bytes_.size() / 2) {
    bytes_.erase(bytes_.begin(), bytes_.begin() + std::exchange(begin_, 0));
    if (bytes_.capacity() > 4 * kRingBytes) {
      bytes_.shrink_to_fit();
    }
  }
  bytes_.insert(bytes_.end(), bytes.begin(), bytes.end());
}

std::optional<uint64_t> RingChannel::find_offset(const Buffer& part) const {
  const uint64_t offset = reinterpret_cast<uintptr_t>(part.data()) - reinterpret_cast<uintptr_t>(own_extension_.data());
  return offset < own_extension_.size() ? own_arena_.get_capacity_bytes() + offset : own_arena_.find_offset(part);
}

void RingChannel::queue_message(const Message& message) {
  const auto get_encoded_size = [this](const Buffer& part) {
    return sizeof(PartHeader) + part.get_checksums().size_bytes() + (find_offset(part) ? 0 : part.size());
  };
  uint64_t size = get_encoded_size(message.header);
  for (const Buffer& attachment : message.attachments) {
    size += get_encoded_size(attachment);
  }
  const RecordHeader header{size, compute_check_word(size, sent_message_count_)};
  queue_bytes(std::as_bytes(std::span(&header, 1)));
  // A header may be borrowed, and so may any buffer at the end that trusts its peer.
  queue_part(message.header, /*may_retain=*/false);
  for (const Buffer& attachment : message.attachments) {
    queue_part(attachment, !peer_.is_trusted);
  }
  ++sent_message_count_;
}

void RingChannel::queue_bytes(std::span<const std::byte> bytes) {
  unsent_.append_bytes(bytes);
  queued_position_ += bytes.size();
}

void RingChannel::queue_part(const Buffer& part, bool may_retain) {
  const PartHeader header{part.size(), !part.get_checksums().empty(), find_offset(part).value_or(kInlineOffset)};
  queue_bytes(std::as_bytes(std::span(&header, 1)));
  if (header.has_checksums) {
    queue_bytes(std::as_bytes(part.get_checksums()));
  }
  if (header.arena_offset != kInlineOffset) {
    referenced_buffers_.emplace_back(sent_message_count_, part);
  } else if (may_retain && part.size() >= kMinSpilledBufferBytes) {
    unsent_buffers_.emplace_back(queued_position_, part);
    queued_position_ += part.size();
  } else {
    queue_bytes(part.as_span());
  }
}

void RingChannel::take_unsent_bytes(std::span<std::byte> destination) {
  while (!destination.empty()) {
    const uint64_t buffer_position = unsent_buffers_.empty() ? queued_position_ : unsent_buffers_.front().first;
    const bool is_in_buffer = buffer_position <= write_position_;
    const auto source = is_in_buffer
                            ? unsent_buffers_.front().second.as_span().subspan(write_position_ - buffer_position)
                            : unsent_.get_bytes().first(buffer_position - write_position_);
    const size_t size = std::min(source.size(), destination.size());
    std::memcpy(destination.data(), source.data(), size);
    destination = destination.subspan(size);
    write_position_ += size;
    if (!is_in_buffer) {
      unsent_.remove_bytes(size);
      continue;
    }
    count_buffer_read(size);
    if (size == source.size()) {
      unsent_buffers_.pop_front();
    }
  }
}

bool RingChannel::flush_messages() {
  if (!has_unsent_bytes()) {
    return false;
  }
  const size_t free_bytes = kRingBytes - get_used_bytes(write_position_, output_.read_position.load());
  const size_t size = std::min(free_bytes, queued_position_ - write_position_);
  for (const auto piece : get_ring_pieces(output_, write_position_, size)) {
    take_unsent_bytes(piece);
  }
  output_.write_position.store(write_position_, std::memory_order_release);
  return size > 0;
}

bool RingChannel::read_ring() {
  const size_t size = get_used_bytes(input_.write_position.load(), read_position_);
  if (size == 0) {
    return false;
  }
  for (const auto piece : get_ring_pieces(input_, read_position_, size)) {
    unparsed_.append_bytes(piece);
  }
  input_.read_position.store(read_position_ += size);
  return true;
}

std::optional<std::span<const std::byte>> RingChannel::take_record() {
  std::span<const std::byte> bytes = unparsed_.get_bytes();
  if (bytes.size() < sizeof(RecordHeader)) {
    return std::nullopt;
  }
  const auto header = take_header<RecordHeader>(bytes);
  if (header.check_word != compute_check_word(header.size, received_message_count_) ||
      header.size > peer_.max_message_bytes) {
    throw DecodeError("a record header is invalid");
  }
  if (bytes.size() < header.size) {
    return std::nullopt;
  }
  unparsed_.remove_bytes(sizeof header + header.size);
  return bytes.first(header.size);
}

void RingChannel::parse_record(std::span<const std::byte> record) {
  uint64_t message_bytes = 0;
  for (bool is_header = true; is_header || !record.empty(); is_header = false) {
    const auto part = take_header<PartHeader>(record);
    const auto checksums =
        get_range(record, 0, part.has_checksums ? count_checksum_chunks(part.size) * sizeof(uint64_t) : 0);
    record = record.subspan(checksums.size());
    const bool is_inline = part.arena_offset == kInlineOffset;
    const auto bytes =
        is_inline ? get_range(record, 0, part.size) : get_range(peer_.arena, part.arena_offset, part.size);
    record = record.subspan(is_inline ? part.size : 0);
    message_bytes += part.size;
    if (message_bytes > peer_.max_message_bytes) {
      throw DecodeError("a message is too large");
    }
    const bool may_borrow = is_inline ? is_header : peer_.is_trusted;
    Buffer& buffer = is_header ? received_message_.header : received_message_.attachments.emplace_back();
    buffer = may_borrow ? Buffer::borrow_from(bytes) : Buffer::copy_from(bytes);
    if (!checksums.empty()) {
      std::memcpy(buffer.allocate_checksums().data(), checksums.data(), checksums.size());
    }
  }
}

const Message* RingChannel::receive_message() {
  received_message_.attachments.clear();
  while (!referenced_buffers_.empty() && referenced_buffers_.front().first < output_.received_message_count.load()) {
    referenced_buffers_.pop_front();
  }
  do {
    if (const auto record = take_record()) {
      parse_record(*record);
      input_.received_message_count.store(++received_message_count_, std::memory_order_release);
      return &received_message_;
    }
  } while (read_ring());
  return nullptr;
}

}  // namespace neap
