#pragma once

#include <absl/container/node_hash_map.h>

#include <string>

#include "program/frame.h"
#include "replication/shard.h"

namespace neap {

/// The frames of one attempt in one shard, and their records. A frame's first record has its header and the slots that
/// are filled by then. Later tokens are separate records, singly or in groups, so a token is replicated once. A frame
/// that is created and consumed within one batch is never replicated.
class FrameTable {
 public:
  using TokenGroup = std::vector<std::pair<uint32_t, SlotValue>>;  ///< With their slot indexes.

  FrameTable(Shard& shard, std::string key_prefix, const RecordMap& records);

  Frame* find_frame(const FrameId& id);
  /// Returns null if the id is taken. The frame stays at its address until erase_frame().
  Frame* insert_frame(FrameHeader header);
  /// The slot is empty.
  void fill_slot(Frame& frame, uint32_t slot_index, SlotValue slot);
  void erase_frame(Frame& frame);
  /// Returns all frames in order of depth and id.
  std::vector<Frame*> list_frames();
  size_t size() const { return frames_.size(); }

  void collect_changes(std::vector<Mutation>& mutations);

 private:
  void mark_changed(Frame& frame);
  void collect_tokens(Frame& frame, std::vector<Mutation>& mutations) const;

  Shard& shard_;
  std::string key_prefix_;
  absl::node_hash_map<FrameId, Frame> frames_;
  std::vector<Frame*> changed_frames_;
  std::vector<FrameId> erased_ids_;
};

}  // namespace neap
