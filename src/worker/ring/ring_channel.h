// One end of a message channel between two processes, over two single-producer byte rings in shared memory.
//
// A record is a header (its size, and a check word that includes its sequence number) and the message's parts. A part
// that lies in the sender's arena is sent as an offset, and any other inline. Records are streamed, so they may be
// larger than the ring. Each end keeps its own positions privately and copies bytes out before it interprets them, so
// no content of the shared memory can make it access memory out of bounds.
#pragma once

#include <array>
#include <atomic>
#include <deque>

#include "base/message.h"
#include "base/shared_arena.h"

namespace neap {

inline constexpr size_t kRingBytes = 256U << 10U;
inline constexpr size_t kCacheLineBytes = 64;

/// All zeros is the initial state. Positions count bytes and never wrap.
struct SharedRing {
  alignas(kCacheLineBytes) std::atomic<uint64_t> write_position;
  alignas(kCacheLineBytes) std::atomic<uint64_t> read_position;
  /// The sender keeps a message's arena buffers until this count includes the message.
  std::atomic<uint64_t> received_message_count;
  alignas(kCacheLineBytes) std::array<std::byte, kRingBytes> bytes;
};

/// flush_messages() and receive_message() throw DecodeError if the shared memory is corrupt.
class RingChannel {
 public:
  struct Peer {
    std::span<std::byte> arena;
    /// A trusted peer's arena buffers are borrowed, and it must keep them while they are in use. Others' are copied.
    bool is_trusted = false;
    uint64_t max_message_bytes = UINT64_MAX;
  };

  /// The peer maps `own_extension` directly after `own_arena`.
  RingChannel(SharedRing& output, SharedRing& input, const SharedArena& own_arena, const Peer& peer,
              std::span<const std::byte> own_extension = {})
      : output_(output), input_(input), own_arena_(own_arena), own_extension_(own_extension), peer_(peer) {}

  void queue_message(const Message& message);
  /// Publishes as many queued bytes as fit in the ring. Returns whether there were any.
  bool flush_messages();
  /// Returns the next complete message, or null. The message and its header's bytes are valid until the next call.
  const Message* receive_message();

  bool has_unsent_bytes() const { return !unsent_.get_bytes().empty() || !unsent_buffers_.empty(); }
  bool can_send_bytes() const { return write_position_ - output_.read_position.load() != kRingBytes; }
  bool can_receive_bytes() const { return input_.write_position.load() != read_position_; }
  bool has_unread_bytes() const { return can_receive_bytes() || !unparsed_.get_bytes().empty(); }

 private:
  class ByteQueue {
   public:
    std::span<const std::byte> get_bytes() const { return std::span(bytes_).subspan(begin_); }
    void append_bytes(std::span<const std::byte> bytes);
    /// The removed bytes stay in place until the next append_bytes().
    void remove_bytes(size_t count) { begin_ += count; }

   private:
    std::vector<std::byte> bytes_;
    size_t begin_ = 0;
  };

  std::optional<uint64_t> find_offset(const Buffer& part) const;
  void queue_bytes(std::span<const std::byte> bytes);
  void queue_part(const Buffer& part, bool may_retain);
  void take_unsent_bytes(std::span<std::byte> destination);
  bool read_ring();
  std::optional<std::span<const std::byte>> take_record();
  void parse_record(std::span<const std::byte> record);

  SharedRing& output_;
  SharedRing& input_;
  const SharedArena& own_arena_;
  std::span<const std::byte> own_extension_;
  Peer peer_;
  uint64_t write_position_ = 0;
  uint64_t read_position_ = 0;
  uint64_t sent_message_count_ = 0;
  uint64_t received_message_count_ = 0;
  uint64_t queued_position_ = 0;
  ByteQueue unsent_;
  /// Large inline parts with their positions. They are mostly spilled, so copies would defeat the memory cap.
  std::deque<std::pair<uint64_t, Buffer>> unsent_buffers_;
  ByteQueue unparsed_;
  /// Arena buffers that the peer may still read, with the sequence numbers of their messages.
  std::deque<std::pair<uint64_t, Buffer>> referenced_buffers_;
  Message received_message_;
};

}  // namespace neap
