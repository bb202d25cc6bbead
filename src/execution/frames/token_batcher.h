// Decides how long the keyed tokens for other shards wait for further ones, so that they share a batch and its packets.
//
// A stencil's border frames run first in each step. So the tokens wait until the last ready border frame of their depth
// has run, and travel while the interior frames run. They leave earlier if the backlog is about to end.
#pragma once

#include <absl/container/btree_map.h>

#include "parameters/batches.h"
#include "program/frame.h"

namespace neap {

/// The soft state of one attempt in one shard.
class TokenBatcher {
 public:
  /// `sign` is 1 when `frame` becomes ready, and -1 when it commits or leaves.
  void count_ready_frame(const Frame& frame, int64_t sign) {
    if (frame.header.kind == FrameKind::kKeyed && !frame.is_interior) {
      int64_t& count = border_counts_[frame.depth];
      count += sign;
      if (count == 0) {
        border_counts_.erase(frame.depth);
      }
    }
  }

  /// Notes a token for another shard, from a frame of `sender_depth`.
  void add_token(uint64_t sender_depth, TimePoint now) {
    if (token_count_++ == 0) {
      first_token_time_ = now;
      min_sender_depth_ = sender_depth;
    }
    min_sender_depth_ = std::min(min_sender_depth_, sender_depth);
  }

  /// Notes that such a token is for another microthread than its sender's, as those of a reduction are.
  void mark_reduction() { has_reduction_token_ = true; }

  void clear_tokens() {
    token_count_ = 0;
    has_reduction_token_ = false;
  }
  uint64_t get_token_count() const { return token_count_; }

  /// Returns how much longer the tokens should wait, beside `ready_count` ready or running frames of `frame_time` each.
  Duration compute_delay(TimePoint now, int64_t ready_count, Duration frame_time, uint32_t worker_count) const {
    if (border_counts_.empty() || border_counts_.begin()->first > min_sender_depth_) {
      return {};
    }
    const Duration commit_interval = frame_time / worker_count;
    const Duration max_delay = frame_time < kMinLongFrameTime
                                   ? commit_interval * ready_count * kMaxBacklogRatio
                                   : commit_interval * (ready_count - worker_count) / kLongBacklogDivisor;
    const Duration delay = first_token_time_ + std::min(max_delay, parameters::max_token_delay) - now;
    return delay > commit_interval / 2 && commit_interval < parameters::max_token_delay ? delay : Duration();
  }

  /// Returns whether workers that have a backlog like this one would wait for the tokens to be saved, for long enough
  /// to pay for the further messages of previews. A reduction delays a whole step on `anchor_count` anchors.
  bool are_tokens_urgent(int64_t ready_count, size_t anchor_count, Duration frame_time, uint32_t worker_count,
                         Duration save_time) const {
    const auto delayed_count = static_cast<int64_t>(has_reduction_token_ ? anchor_count / worker_count : 0);
    return token_count_ > 0 &&
           std::min(frame_time * std::max<int64_t>(delayed_count, 1), save_time) >= parameters::min_preview_gain &&
           frame_time / worker_count * (ready_count - worker_count) < save_time;
  }

 private:
  /// Of a token's delay to the run time of the frames that remain (journal/stencil-cost.md).
  static constexpr int kMaxBacklogRatio = 3;
  /// A batch costs little beside such a frame, so its tokens wait only for a part of the unstarted backlog.
  static constexpr Duration kMinLongFrameTime = std::chrono::milliseconds(3);
  static constexpr int kLongBacklogDivisor = 2;

  /// The ready or running keyed frames that feed other shards, by depth.
  absl::btree_map<uint64_t, int64_t> border_counts_;
  uint64_t token_count_ = 0;
  bool has_reduction_token_ = false;
  uint64_t min_sender_depth_ = 0;
  TimePoint first_token_time_;
};

}  // namespace neap
