#include "platform/real/message_stream.h"

#include <bit>

#include "base/assert.h"
#include "base/codec.h"
#include "base/spill_allocator.h"
#include "platform/network_handlers.h"

namespace neap {
namespace {

static_assert(std::endian::native == std::endian::little);
constexpr uint32_t kChecksumFlag = 1U << 31U;
constexpr uint32_t kContinuationFlag = 1U << 30U;
constexpr uint32_t kPortMask = kContinuationFlag - 1;
/// A received buffer of this size is typically a backup's, or an item that one task reads before it is replaced.
constexpr size_t kMinColdBufferBytes = size_t{1} << 20U;

std::vector<Message> split_message(Message message) {
  std::vector<Message> fragments;
  size_t free_bytes = 0;
  message.visit_parts([&](const Buffer& part) {
    const bool is_header = fragments.empty();
    if (is_header || part.size() > free_bytes || fragments.back().attachments.size() == kMaxAttachmentCount) {
      fragments.emplace_back();
      free_bytes = kMaxMessageBytes;
    }
    Buffer* slice = is_header ? &fragments.back().header : &fragments.back().attachments.emplace_back();
    size_t offset = 0;
    for (; part.size() - offset > kMaxMessageBytes; offset += kMaxMessageBytes) {
      *slice = part.get_slice(offset, kMaxMessageBytes);
      slice = &fragments.emplace_back().header;
    }
    *slice = offset == 0 ? part : part.get_slice(offset, part.size() - offset);
    free_bytes -= slice->size();
  });
  return fragments;
}

Message join_fragments(const std::vector<Message>& fragments) {
  Message message;
  Buffer* last_part = &message.header;
  std::vector<Buffer> slices;
  for (const Message& fragment : fragments) {
    if (slices.empty() || !fragment.header.empty()) {
      slices.push_back(fragment.header);
    }
    for (const Buffer& attachment : fragment.attachments) {
      *last_part = Buffer::join_parts(slices);
      last_part = &message.attachments.emplace_back();
      slices = {attachment};
    }
  }
  *last_part = Buffer::join_parts(slices);
  return message;
}

}  // namespace

void MessageStreamWriter::append_message(Port port, Message message) {
  message.add_checksums();
  const uint32_t port_word = static_cast<uint32_t>(port) | kChecksumFlag;
  if (message.get_byte_count() <= kMaxMessageBytes && message.attachments.size() <= kMaxAttachmentCount) {
    return append_fragment(port_word, std::move(message));
  }
  std::vector<Message> fragments = split_message(std::move(message));
  for (size_t index = 0; index < fragments.size(); ++index) {
    append_fragment(port_word | (index + 1 < fragments.size() ? kContinuationFlag : 0), std::move(fragments[index]));
  }
}

void MessageStreamWriter::append_fragment(uint32_t port_word, Message fragment) {
  pending_byte_count_ += sizeof(MessagePrefix) + fragment.attachments.size() * sizeof(uint32_t);
  fragment.visit_parts(
      [this](const Buffer& part) { pending_byte_count_ += part.size() + part.get_checksums().size_bytes(); });
  messages_.push_back({port_word, std::move(fragment)});
}

void MessageStreamWriter::take_bytes(std::span<std::byte> destination) {
  NEAP_ASSERT(destination.size() <= pending_byte_count_);
  pending_byte_count_ -= destination.size();
  count_buffer_read(destination.size());
  while (!messages_.empty()) {
    const auto part = get_current_part().subspan(part_offset_);
    const size_t byte_count = std::min(part.size(), destination.size());
    std::copy_n(part.data(), byte_count, destination.data());
    destination = destination.subspan(byte_count);
    if (byte_count < part.size()) {
      part_offset_ += byte_count;
      return;
    }
    part_offset_ = 0;
    if (++part_index_ == 2 + messages_.front().message.attachments.size()) {
      part_index_ = 0;
      messages_.pop_front();
    }
  }
}

void MessageStreamWriter::skip_bytes(size_t byte_count) {
  pending_byte_count_ -= byte_count;
  part_offset_ += byte_count;
  count_buffer_read(byte_count);
  take_bytes({});  // Moves past the finished parts.
}

std::span<const std::byte> MessageStreamWriter::get_current_part() {
  auto& [port_word, message] = messages_.front();
  if (part_index_ > 0) {
    return (part_index_ == 1 ? message.header : message.attachments[part_index_ - 2]).as_span();
  }
  prefix_words_ = {port_word, static_cast<uint32_t>(message.header.size()),
                   static_cast<uint32_t>(message.attachments.size())};
  for (const Buffer& attachment : message.attachments) {
    prefix_words_.push_back(static_cast<uint32_t>(attachment.size()));
  }
  message.visit_parts([this](const Buffer& part) {
    for (const uint64_t checksum : part.get_checksums()) {
      prefix_words_.push_back(static_cast<uint32_t>(checksum));
      prefix_words_.push_back(static_cast<uint32_t>(checksum >> 32U));
    }
  });
  return std::as_bytes(std::span(prefix_words_));
}

std::optional<PortMessage> MessageStreamReader::commit_bytes(size_t byte_count) {
  destination_ = destination_.subspan(byte_count);
  while (destination_.empty()) {
    ++completed_part_count_;
    if (completed_part_count_ == 1) {
      start_sizes();
    } else if (completed_part_count_ == 2) {
      start_checksums();
    } else if (completed_part_count_ == 3) {
      start_buffer(message_.header, prefix_.header_size);
    } else if (const size_t index = message_.attachments.size(); index < attachment_sizes_.size()) {
      start_buffer(message_.attachments.emplace_back(), attachment_sizes_[index]);
    } else {
      completed_part_count_ = 0;
      destination_ = std::as_writable_bytes(std::span(&prefix_, 1));
      return finish_fragment();
    }
  }
  return std::nullopt;
}

std::optional<PortMessage> MessageStreamReader::finish_fragment() {
  message_.add_checksums();
  if ((prefix_.port & kContinuationFlag) != 0) {
    earlier_fragments_.push_back(std::exchange(message_, {}));
    return std::nullopt;
  }
  if (!earlier_fragments_.empty()) {
    earlier_fragments_.push_back(std::move(message_));
    message_ = join_fragments(std::exchange(earlier_fragments_, {}));
  }
  return PortMessage{static_cast<Port>(prefix_.port & kPortMask), std::exchange(message_, {})};
}

void MessageStreamReader::start_sizes() {
  if ((prefix_.port & kPortMask) >= kPortCount || prefix_.attachment_count > kMaxAttachmentCount) {
    throw DecodeError(fmt::format("message has an invalid port ({}) or attachment count ({})", prefix_.port & kPortMask,
                                  prefix_.attachment_count));
  }
  attachment_sizes_.resize(prefix_.attachment_count);
  destination_ = std::as_writable_bytes(std::span(attachment_sizes_));
}

void MessageStreamReader::start_checksums() {
  size_t total_bytes = prefix_.header_size;
  size_t chunk_count = count_checksum_chunks(total_bytes);
  for (const uint32_t size : attachment_sizes_) {
    total_bytes += size;
    chunk_count += count_checksum_chunks(size);
  }
  if (total_bytes > kMaxMessageBytes) {
    throw DecodeError(fmt::format("message of {} bytes exceeds the limit of {}", total_bytes, kMaxMessageBytes));
  }
  checksums_.resize((prefix_.port & kChecksumFlag) != 0 ? chunk_count : 0);
  unassigned_checksums_ = checksums_;
  destination_ = std::as_writable_bytes(std::span(checksums_));
}

void MessageStreamReader::start_buffer(Buffer& buffer, size_t size) {
  buffer = Buffer::allocate(size, size >= kMinColdBufferBytes ? BufferUse::kCold : use_);
  const size_t chunk_count = std::min(count_checksum_chunks(size), unassigned_checksums_.size());
  buffer.set_checksums(unassigned_checksums_.first(chunk_count));
  unassigned_checksums_ = unassigned_checksums_.subspan(chunk_count);
  destination_ = {buffer.get_mutable_data(), size};
}

}  // namespace neap
