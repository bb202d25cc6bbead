#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "program/frame.h"

namespace neap {

/// The keyed tokens that other shards have sent to one attempt in one shard, but not yet saved; see speculator.h. It is
/// soft state.
class TokenPreviews {
 public:
  /// Queues the frame of `header` if there is now a preview for each of its `empty_slot_count` empty slots, and returns
  /// whether it did.
  bool add_token(FrameHeader header, uint32_t empty_slot_count, uint32_t slot_index, Buffer value, TimePoint now);
  /// Drops the preview for a slot that has just been filled.
  void remove_token(const Frame& frame, uint32_t slot_index);
  /// As in add_token().
  bool queue_if_complete(const FrameId& frame, uint32_t empty_slot_count);
  /// Returns the header that the previews for `frame` have, or null if there is none.
  const FrameHeader* find_header(const FrameId& frame) const;

  bool has_queued_frame() const { return !queued_frames_.empty(); }
  FrameId pop_frame();
  /// Returns the values of all slots of `frame`, or nullopt if it is full or an empty slot has no preview.
  std::optional<std::vector<Buffer>> predict_slots(const Frame& frame) const;

 private:
  struct Entry {
    FrameHeader header;
    absl::flat_hash_map<uint32_t, Buffer> values;  ///< By slot index.
    TimePoint last_time;
    bool was_queued = false;
  };

  absl::flat_hash_map<FrameId, Entry> entries_;
  std::deque<FrameId> queued_frames_;
  TimePoint next_expiry_time_;
};

}  // namespace neap
