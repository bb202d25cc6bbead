#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <map>
#include <string>

#include "replication/shard.h"
#include "task/task.h"

namespace neap {

/// The keys of the frames that have fired on one anchor, as ranges: consecutive time steps cost constant space.
struct FiredKeys {
  /// From (microthread, first key) to the last key.
  std::map<std::pair<uint32_t, uint64_t>, uint64_t> ranges;

  bool contains(uint32_t microthread, uint64_t key) const;
  /// The key is not yet contained.
  void insert(uint32_t microthread, uint64_t key);
};

/// For each anchor that a shard owns: its fired keys, which are replicated, and its waiting frames.
class AnchorTable {
 public:
  struct Anchor {
    FiredKeys fired_keys;
    absl::btree_set<FrameId> waiting_frames;
  };

  AnchorTable(Shard& shard, std::string key_prefix, const RecordMap& records);

  bool has_fired(const ItemId& anchor, uint32_t microthread, uint64_t key) const;
  void add_waiting_frame(const ItemId& anchor, const FrameId& frame);
  void mark_fired(const ItemId& anchor, const FrameId& frame, uint32_t microthread, uint64_t key);

  Anchor take_anchor(const ItemId& anchor);
  void put_fired_keys(const ItemId& anchor, FiredKeys fired_keys);

  /// Returns the anchors with a waiting frame in the collection of `member`, in index order.
  std::vector<ItemId> list_waiting_anchors(const ItemId& member) const;
  size_t get_waiting_anchor_count() const { return waiting_anchor_count_; }

  void collect_changes(std::vector<Mutation>& mutations);

 private:
  void mark_changed(const ItemId& anchor);

  Shard& shard_;
  std::string key_prefix_;
  absl::btree_map<ItemId, Anchor> anchors_;
  absl::btree_set<ItemId> changed_ids_;
  size_t waiting_anchor_count_ = 0;
};

}  // namespace neap
