#pragma once

#include <functional>
#include <map>

#include "membership/membership.h"
#include "platform/platform.h"

namespace neap {

/// Shortens the grace period of a recomputable shard that blocks a write to a named item.
///
/// A write waits for the release of every copy, or for a view in which the holder is lost. The grace period protects
/// work that can be recomputed, whereas the write may be new input. So the owner's site proposes the loss once
/// can_abandon_shard() has held for SiteLimits::blocked_write_timeout. The timeout is no lease: only the agreed loss
/// voids the copy, and nothing that a lost shard has read is published (see program_coordinator.h).
class BlockedWriteMonitor {
 public:
  /// `is_blocking` returns whether an item that is owned on this site awaits a release from `holder`.
  BlockedWriteMonitor(Platform& platform, Membership& membership, std::function<bool(ShardId holder)> is_blocking);

 private:
  void schedule_check();
  void check_suspect_shards();

  Platform& platform_;
  Membership& membership_;
  std::function<bool(ShardId holder)> is_blocking_;
  std::map<ShardId, TimePoint> suspicion_times_;
  Timer check_timer_;
};

}  // namespace neap
