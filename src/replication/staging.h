#pragma once

#include "replication/shard.h"

namespace neap::replication {

/// The handle of changes that need no transfer.
class ImmediateStaging final : public StagedChanges {
 public:
  ImmediateStaging(EventLoop& loop, Callback on_staged) : timer_(loop) {
    timer_.start(Duration::zero(), std::move(on_staged));
  }

 private:
  Timer timer_;
};

}  // namespace neap::replication
