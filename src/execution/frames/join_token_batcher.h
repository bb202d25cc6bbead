// Lets the tokens that sibling frames send to one remote frame share a batch and a packet.
//
// That frame cannot run before its last token anyway. Each packet costs its shard a batch and four network messages,
// so the join of a round of short frames would otherwise take longer than the round.
#pragma once

#include "parameters/batches.h"
#include "program/frame.h"

namespace neap {

/// The soft state of one attempt in one shard, since its last batch.
class JoinTokenBatcher {
 public:
  /// Notes the commit of `result`, which has sent `message_count` messages. `next` is the spawned frame that will run
  /// next, or null.
  void record_commit(const TaskResult& result, size_t token_bytes, uint64_t message_count, const Frame* next,
                     TimePoint now) {
    if (message_count_ == 0) {
      first_token_time_ = now;
    }
    message_count_ += message_count;
    byte_count_ += token_bytes;
    is_due_ = is_due_ || !result.frames.empty() || !result.keyed_tokens.empty() || result.tokens.size() != 1 ||
              byte_count_ > kMaxByteCount || next == nullptr || !has_slot(*next, result.tokens.front().slot);
  }

  /// Returns how much longer the messages should wait, if there are `uncollected_count` in all.
  Duration compute_delay(uint64_t uncollected_count, TimePoint now) const {
    return is_due_ || uncollected_count != message_count_
               ? Duration()
               : std::max(first_token_time_ + parameters::max_join_token_delay - now, Duration());
  }

 private:
  static constexpr size_t kMaxByteCount = size_t{32} << 10U;
  static constexpr size_t kMaxSearchBytes = 1024;

  /// Returns whether an argument of `frame` seems to be a slot of the same frame as `slot`.
  static bool has_slot(const Frame& frame, const SlotId& slot) {
    const std::string_view id(reinterpret_cast<const char*>(&slot), sizeof slot.frame_high + sizeof slot.frame_low);
    return frame.header.spec.arguments.as_string_view().substr(0, kMaxSearchBytes).find(id) != std::string_view::npos;
  }

  uint64_t message_count_ = 0;
  size_t byte_count_ = 0;
  bool is_due_ = false;
  TimePoint first_token_time_;
};

}  // namespace neap
