#pragma once

#include <span>

#include "replication/shard.h"

namespace neap {

/// Decides how often an attempt that no other shard depends on is included in its shard's batches.
///
/// A core rewrites tiles several times faster than a link carries them, so the interval grows with the bytes of a
/// checkpoint. It bounds the work that a crash repeats, and no message waits for it.
class CheckpointTimer {
 public:
  CheckpointTimer(EventLoop& loop, Shard& shard)
      : loop_(loop), shard_(shard), start_time_(loop.get_time()), timer_(loop) {}

  /// Returns false if a checkpoint is due. Otherwise it arranges for a batch at that time.
  bool defer_checkpoint();
  void record_checkpoint(std::span<const Mutation> mutations);

 private:
  EventLoop& loop_;
  Shard& shard_;
  TimePoint start_time_;
  TimePoint due_time_ = start_time_;
  Timer timer_;
};

/// Returns the delay after a checkpoint of `mutations` that keeps such checkpoints to about a fifth of a site's time.
Duration compute_checkpoint_delay(std::span<const Mutation> mutations);

}  // namespace neap
