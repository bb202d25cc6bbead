#pragma once

#include <span>

#include "replication/shard.h"

namespace neap {

/// Decides how often an attempt that no other shard depends on is included in its shard's batches.
///
/// A core rewrites tiles several times faster than a link carries them, so the interval grows with the bytes of a
/// batch. It bounds the work that a crash repeats, and no message waits for it.
class BatchPacer {
 public:
  BatchPacer(EventLoop& loop, Shard& shard) : loop_(loop), shard_(shard), start_time_(loop.get_time()), timer_(loop) {}

  /// Returns false if a batch is due. Otherwise it arranges for a batch at that time.
  bool defer_batch();
  void record_batch(std::span<const Mutation> mutations);

 private:
  EventLoop& loop_;
  Shard& shard_;
  TimePoint start_time_;
  TimePoint due_time_ = start_time_;
  Timer timer_;
};

/// Returns the delay after a batch of `mutations` that keeps such batches to about a fifth of a site's time.
Duration compute_batch_delay(std::span<const Mutation> mutations);

}  // namespace neap
