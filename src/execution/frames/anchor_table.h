#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>

#include <map>
#include <ranges>
#include <string>

#include "replication/shard.h"
#include "task/task.h"

namespace neap {

inline Duration scale_time(Duration time, double factor) { return std::chrono::ceil<Duration>(time * factor); }

/// The keys of the frames that have fired on one anchor, as ranges: consecutive time steps cost constant space.
struct FiredKeys {
  /// From (microthread, first key) to the last key.
  std::map<std::pair<uint32_t, uint64_t>, uint64_t> ranges;

  bool contains(uint32_t microthread, uint64_t key) const;
  /// The key is not yet contained.
  void insert(uint32_t microthread, uint64_t key);
};

inline constexpr size_t kMaxNeighbourCount = 8;
/// The other anchors of the same collection to which an anchor's last frame sent its largest tokens.
using NeighbourIndexes = absl::InlinedVector<uint64_t, kMaxNeighbourCount>;

/// What moves with an anchor's item.
struct AnchorAttachment {
  FiredKeys fired_keys;
  int64_t run_time_ns = 0;  ///< 0 until a frame has run.
  float weight = 1;         ///< The fraction of its frames that remain, by which its run time counts as load.
  std::vector<uint64_t> neighbour_indexes;
  uint64_t token_bytes = 0;  ///< Of the largest token for a neighbour.
};

/// For each anchor that a shard owns: its fired keys, which are replicated, its waiting frames, and the measured run
/// time of its frames. An anchor is live while it has a frame in the shard.
class AnchorTable {
 public:
  struct Load {
    ItemId id;
    Duration run_time{};
    NeighbourIndexes neighbour_indexes;
    uint64_t token_bytes = 0;
    float weight = 1;
  };

  struct Anchor {
    AnchorAttachment attachment;
    absl::btree_set<FrameId> waiting_frames;
    bool has_record = false;
    bool has_run_here = false;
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
  void record_run_time(const ItemId& anchor, Duration run_time, float progress);
  /// Returns the neighbours that are not in this shard.
  NeighbourIndexes record_neighbours(const ItemId& anchor, std::span<const KeyedToken> sent_tokens);
  /// A departing anchor is promised to a thief, and no longer counts as load.
  void begin_departure(const Load& anchor);
  void end_departure(const ItemId& anchor);
  bool is_interior(const ItemId& anchor) const;
  /// Returns the number of frames that have fired on `anchor`, up to 2.
  uint64_t count_first_firings(const ItemId& anchor) const;
  /// Returns whether `anchor` is the only live one of its collection, and its frames take less time than a remote
  /// token.
  bool is_stranded(const ItemId& anchor) const;

  uint32_t get_frame_count(const ItemId& anchor) const;
  /// Returns a view of the owned anchors that have fired keys or waiting frames.
  auto list_ids() const { return std::views::keys(anchors_); }
  Anchor take_anchor(const ItemId& anchor);
  void put_attachment(const ItemId& anchor, AnchorAttachment attachment);

  /// Returns the live anchors that stay, in id order. One that has never run is estimated from the others.
  std::vector<Load> list_loads() const;
  /// Returns the sum over list_loads(), in constant time.
  Duration get_total_run_time() const;
  /// Returns the mean weight of the run time.
  double get_weight() const;
  bool has_measured_anchor() const { return measured_run_time_ > Duration(); }
  /// Returns the low id word of up to `max_count` collections with a live anchor that has run.
  std::vector<uint64_t> list_collections(size_t max_count) const;
  size_t get_live_count() const { return live_anchors_.size(); }

  void collect_changes(std::vector<Mutation>& mutations);

 private:
  struct LiveAnchor {
    uint32_t frame_count = 0;
    float weight = 1;
    Duration run_time{};
  };

  Duration get_default_run_time() const;
  void count_load(const LiveAnchor& anchor, int64_t sign);
  void mark_changed(const ItemId& anchor);

  Shard& shard_;
  std::string key_prefix_;
  absl::btree_map<ItemId, Anchor> anchors_;
  absl::btree_set<ItemId> changed_ids_;
  std::vector<ItemId> erased_ids_;
  absl::btree_map<ItemId, LiveAnchor> live_anchors_;
  absl::btree_map<ItemId, Duration> departing_anchors_;
  Duration departing_run_time_{};
  Duration measured_run_time_{};
  Duration weighted_run_time_{};
  int64_t unmeasured_count_ = 0;
  Duration mean_run_time_{};
  int64_t frame_count_ = 0;  ///< That have run.
};

}  // namespace neap
