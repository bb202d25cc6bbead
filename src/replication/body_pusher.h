// A large body in a packet delays all later messages of its channel, and all batches to the same site. So a state
// machine may *push* a body before it sends the message that holds it.
//
//   1. PushedBody -> PushReceipt, on the background stream. The receiver keeps the body like a preview.
//   2. The first ChannelSegment that holds the body only names it. A receiver that lacks it reports a gap, and gets the
//      whole packet.
#pragma once

#include <list>

#include "replication/shard_context.h"

namespace neap::replication {

class BodyPusher {
 public:
  explicit BodyPusher(const ShardContext& context) : context_(context) {}

  /// See Shard::push_body(). `id` differs from those of all other pushes and previews.
  void push_body(SiteId destination, ShardId receiver, uint64_t id, const Buffer& body, Callback on_ended);
  /// See BodyHandover::record_prepared_body().
  void record_received_body(ShardId receiver, uint64_t id, const Buffer& body);
  void handle_receipt(const PushReceipt& receipt);
  /// Ends the pushes to `destination` without their receipts.
  void abandon_pushes(SiteId destination);

  bool has_pushed_body(ShardId receiver, const Message& packet);
  /// Takes the pushed bodies out of the entries of `segment`, and returns the references that stand for them.
  std::vector<BodyReference> omit_bodies(ShardId receiver, Segment& segment);

 private:
  struct Push {
    explicit Push(EventLoop& loop) : timer(loop) {}

    SiteId destination = kNoSite;
    ShardId receiver = kNoShard;
    uint64_t id = 0;
    Buffer body;
    Callback on_ended;  ///< Null once the receipt has arrived.
    PendingSend pending_send;
    Timer timer;
  };

  using Iterator = std::list<Push>::iterator;

  Iterator find_received_push(ShardId receiver, const Buffer& body);
  void schedule_erasure(Iterator push, Duration delay);

  const ShardContext& context_;
  std::list<Push> pushes_;
};

}  // namespace neap::replication
