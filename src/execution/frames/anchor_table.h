#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <map>
#include <ranges>
#include <string>

#include "execution/frames/anchor_loads.h"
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

/// What moves with an anchor's item.
struct AnchorAttachment {
  FiredKeys fired_keys;
  int64_t run_time_ns = 0;  ///< 0 until a frame has run.
  float weight = 1;         ///< The fraction of its frames that remain, by which its run time counts as load.
  /// The other anchors of the same collection to which its last frame sent its largest tokens.
  std::vector<uint64_t> neighbour_indexes;
  uint64_t token_bytes = 0;  ///< The mean for each neighbour.
};

/// Further measurements that move with an anchor.
struct AnchorProfile {
  float progress_step = 0;
  uint8_t thread_count = 1;
  std::optional<ReadItem> read_item = {};
  bool is_coupled = false;  ///< The anchors of its collection send tokens to each other.
  // Where it last ran, until its run time there has been compared with that here.
  ShardId source_shard = kNoShard;
  float source_speed = 1;
  int64_t source_run_time_ns = 0;
};

/// For each anchor that a shard owns: its fired keys, which are replicated, its waiting frames, and the measured run
/// time of its frames. An anchor is live while it has a frame in the shard.
class AnchorTable {
 public:
  struct Anchor {
    AnchorAttachment attachment;
    AnchorProfile profile;
    absl::btree_set<FrameId> waiting_frames;
    /// As AnchorAttachment::neighbour_indexes, for other collections. They count only once those are joined.
    std::vector<ItemId> foreign_receivers;
    RecentItems recent_items;
    uint32_t local_run_count = 0;
    uint32_t sample_count = 0;  ///< Of the local runs in its mean run time.
    TimePoint last_run_time;
    bool has_record = false;
    bool is_interior = false;  ///< All its neighbours were in this shard when it last ran.
  };

  AnchorTable(Shard& shard, std::string key_prefix, const RecordMap& records);

  bool has_fired(const ItemId& anchor, uint32_t microthread, uint64_t key) const;
  /// Counts the ranges of fired keys, and one for each waiting frame.
  size_t count_key_ranges(const ItemId& anchor) const;
  void add_waiting_frame(const ItemId& anchor, const FrameId& frame);
  void mark_fired(const ItemId& anchor, const FrameId& frame, uint32_t microthread, uint64_t key);

  /// Count a keyed frame, waiting or ready, in and out. Its anchor need not be owned.
  void add_live_frame(const ItemId& anchor);
  void remove_live_frame(const ItemId& anchor);
  /// Replaces what a live anchor adds to get_loads(), until it has no frame.
  void set_load(const ItemId& anchor, const AnchorLoads::Sum& sum);
  /// To be called when the measurements of `anchor` have changed.
  void update_load(const ItemId& anchor);
  /// Sets AnchorProfile::is_coupled in the live anchors of the collection of `anchor`.
  void couple_collection(const ItemId& anchor);
  /// Has the collection of `anchor` and those with `key` planned as one from now on.
  void join_collections(const ItemId& anchor, CollectionKey key);
  Anchor* find_anchor(const ItemId& anchor);
  bool is_interior(const ItemId& anchor) const;
  /// Returns the number of frames that have fired on `anchor`, up to 2.
  uint64_t count_first_firings(const ItemId& anchor) const;

  uint32_t get_frame_count(const ItemId& anchor) const;
  /// Returns a view of the owned anchors that have fired keys or waiting frames.
  auto list_ids() const { return std::views::keys(anchors_); }
  Anchor take_anchor(const ItemId& anchor);
  void put_attachment(const ItemId& anchor, AnchorAttachment attachment);

  AnchorLoads& get_loads() { return loads_; }
  const AnchorLoads& get_loads() const { return loads_; }
  /// Returns up to `max_count` of the anchors that get_loads() has under `key`, in id order.
  std::vector<ItemId> list_loaded_anchors(CollectionKey key, size_t max_count) const;
  size_t get_live_count() const { return live_anchors_.size(); }

  void collect_changes(std::vector<Mutation>& mutations);

 private:
  struct LiveAnchor {
    uint32_t frame_count = 0;
    CollectionKey key = kIndependentAnchors;
    AnchorLoads::Sum sum;
  };

  /// Keeps the anchors of one collection together.
  struct CollectionOrder {
    bool operator()(const ItemId& first, const ItemId& second) const {
      return first.low != second.low ? first.low < second.low : first < second;
    }
  };

  static AnchorLoads::Sum get_measured_load(const Anchor* anchor);
  void replace_load(const ItemId& id, const Anchor* anchor, LiveAnchor& live, const AnchorLoads::Sum& sum);
  void mark_changed(const ItemId& anchor);

  Shard& shard_;
  std::string key_prefix_;
  absl::btree_map<ItemId, Anchor> anchors_;
  absl::btree_set<ItemId> changed_ids_;
  std::vector<ItemId> erased_ids_;
  absl::btree_map<ItemId, LiveAnchor, CollectionOrder> live_anchors_;
  AnchorLoads loads_;
};

}  // namespace neap
