// The background companion of a log stream: it carries large buffers, called bodies, ahead of the changes that use
// them.
//
// The follower only caches a body. Once it has acknowledged one, the log stream may name it by its id. The sender holds
// a BodyHandle for as long as an unacknowledged log entry names the body, and the follower is told to drop the body
// after the last handle. So the two streams need no common order.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "replication/sliding_window.h"

namespace neap::replication {

/// One message of the stream.
struct BodyEntry {
  std::vector<std::pair<uint64_t, Buffer>> bodies;
  std::vector<uint64_t> released_ids;
  TransferClass transfer_class = TransferClass::kUrgentCopy;
};

/// Urgent bodies overtake ordinary ones, but leave them a share of the stream.
enum class BodyPriority : uint8_t { kUrgent, kOrdinary };

class BodySender {
 public:
  struct Body {
    uint64_t id = 0;
    Buffer buffer;
    uint64_t ReplicationCounters::*sent_bytes_counter = nullptr;
    BodyPriority priority = BodyPriority::kOrdinary;
    bool is_sent = false;
    bool is_held = false;  ///< The follower has acknowledged it.
  };
  /// Must not outlive the sender. A body that loses its last handle before its turn is not sent.
  using BodyHandle = std::shared_ptr<Body>;

  BodySender(const ShardContext& context, const ProcessId& follower, SendWindow::Transmitter transmit)
      : context_(context),
        follower_(follower),
        window_(context, follower, Priority::kBackground, 0, std::move(transmit)) {}

  BodyHandle add_body(const Buffer& buffer, uint64_t ReplicationCounters::*sent_bytes_counter,
                      BodyPriority priority = BodyPriority::kOrdinary);
  /// Returns null unless the follower holds a body with the address and size of `buffer`.
  BodyHandle find_held_body(const Buffer& buffer) const;
  static bool are_bodies_held(std::span<const BodyHandle> bodies);

  /// Sends the pending releases, and as many bodies as the window admits.
  void send_bodies();
  void handle_receipt(const Receipt& receipt);
  TransferClass select_transfer_class() const;
  SendWindow& get_window() { return window_; }

 private:
  using BufferKey = std::pair<const std::byte*, size_t>;

  static BufferKey make_key(const Buffer& buffer) { return {buffer.data(), buffer.size()}; }
  void release_body(const Body& body);
  /// Returns null if none is left.
  BodyHandle take_unsent_body();

  const ShardContext& context_;
  const ProcessId& follower_;
  SendWindow window_;
  uint64_t next_id_ = 0;
  std::deque<std::weak_ptr<Body>> urgent_bodies_;
  std::deque<std::weak_ptr<Body>> ordinary_bodies_;
  size_t overtaking_bytes_ = 0;  ///< The lead of the urgent bodies over waiting ordinary ones.
  /// The bodies of each unacknowledged entry.
  std::deque<std::vector<std::weak_ptr<Body>>> sent_bodies_;
  absl::flat_hash_map<BufferKey, std::weak_ptr<Body>> held_bodies_;
  std::vector<uint64_t> released_ids_;
  Timer class_timer_{context_.get_platform().loop};
};

using BodyHandle = BodySender::BodyHandle;

class BodyReceiver {
 public:
  explicit BodyReceiver(const ShardContext& context) : context_(context) {}

  /// Returns the receipt to send. A malformed entry ends the process, since it already counts as received.
  Receipt handle_segment(const Segment& segment) noexcept;
  /// Puts the bodies that `part` names into its changes. Returns false if one of them is unknown.
  bool resolve_references(LogPart& part) const;
  std::vector<Buffer> list_bodies() const;

 private:
  const ShardContext& context_;
  ReceiveWindow window_;
  absl::flat_hash_map<uint64_t, Buffer> bodies_;
};

}  // namespace neap::replication
