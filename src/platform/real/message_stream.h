// Messages as a byte stream, on the wire and on disk. Integers are little-endian.
//
//   u32 port, u32 header size, u32 attachment count, u32 size of each attachment,
//   u64 checksum of each chunk of the header and of each attachment, the header, the attachments
//
// The top bit of the port says that the checksums are present. Disk format 1 has none.
//
// A message above kMaxMessageBytes or kMaxAttachmentCount is written as several such *fragments*. The next bit of the
// port says that another fragment follows, whose header continues the last buffer of this one.
#pragma once

#include <deque>
#include <optional>
#include <span>

#include "platform/network.h"

namespace neap {

inline constexpr size_t kMaxAttachmentCount = size_t{1} << 18;

struct MessagePrefix {
  uint32_t port = 0;
  uint32_t header_size = 0;
  uint32_t attachment_count = 0;
};

struct PortMessage {
  Port port = Port::kSite;
  Message message;
};

class MessageStreamWriter {
 public:
  void append_message(Port port, Message message);
  size_t get_pending_byte_count() const { return pending_byte_count_; }
  /// Moves the next bytes of the stream to `destination`, which is no larger than get_pending_byte_count().
  void take_bytes(std::span<std::byte> destination);
  /// Returns the pending bytes of the current buffer, and how many precede them. A prefix is no buffer.
  std::pair<std::span<const std::byte>, size_t> peek_buffer() {
    return {part_index_ == 0 ? std::span<const std::byte>() : get_current_part().subspan(part_offset_), part_offset_};
  }
  /// Removes `byte_count` bytes of peek_buffer() from the stream.
  void skip_bytes(size_t byte_count);

 private:
  struct Fragment {
    uint32_t port_word = 0;
    Message message;
  };

  void append_fragment(uint32_t port_word, Message fragment);
  /// The parts of the first fragment are its prefix with the sizes and checksums, its header, and its attachments.
  std::span<const std::byte> get_current_part();

  std::deque<Fragment> messages_;
  std::vector<uint32_t> prefix_words_;
  size_t part_index_ = 0;
  size_t part_offset_ = 0;
  size_t pending_byte_count_ = 0;
};

/// Lets its caller read each byte directly into its final storage.
class MessageStreamReader {
 public:
  explicit MessageStreamReader(BufferUse use = BufferUse::kHot) : use_(use) {}
  MessageStreamReader(const MessageStreamReader&) = delete;
  MessageStreamReader& operator=(const MessageStreamReader&) = delete;

  /// The storage for the next bytes of the stream; never empty.
  std::span<std::byte> get_destination() const { return destination_; }
  /// Records that `byte_count` bytes were written to get_destination(), and returns the message that they complete.
  /// Throws DecodeError for an invalid port or size, before allocating the fragment.
  std::optional<PortMessage> commit_bytes(size_t byte_count);

 private:
  void start_sizes();
  void start_checksums();
  void start_buffer(Buffer& buffer, size_t size);
  std::optional<PortMessage> finish_fragment();

  BufferUse use_;
  MessagePrefix prefix_;
  std::vector<uint32_t> attachment_sizes_;
  std::vector<uint64_t> checksums_;
  std::span<const uint64_t> unassigned_checksums_;
  Message message_;
  std::vector<Message> earlier_fragments_;
  size_t completed_part_count_ = 0;
  std::span<std::byte> destination_ = std::as_writable_bytes(std::span(&prefix_, 1));
};

}  // namespace neap
