// Lets a message name a large body that the receiving site has obtained outside replication, such as by computing it.
// The body then counts as pushed: see body_pusher.h. A receiver that lacks it gets the whole message.
#pragma once

#include "base/buffer.h"
#include "membership/view.h"

namespace neap {

/// A Shard that has channels to other sites implements this too.
class BodyHandover {
 public:
  virtual ~BodyHandover() = default;

  /// Tells `receiver` early that a body like `body` will follow, so that it can take it as a loan.
  virtual void announce_body(ShardId receiver, const Buffer& body) = 0;
  /// Keeps `body` for a message of `sender` that follows at once. `push_id` is random.
  virtual void accept_prepared_body(ShardId sender, uint64_t push_id, const Buffer& body) = 0;
  /// Notes that the primary of `receiver` has accepted the bytes of `body` under `push_id`.
  virtual void record_prepared_body(ShardId receiver, uint64_t push_id, const Buffer& body) = 0;
};

}  // namespace neap
