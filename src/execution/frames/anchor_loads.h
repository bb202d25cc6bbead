// What is measured about anchors, for the cost model of their placement. placement/snapshot.h defines the terms.
#pragma once

#include <absl/container/btree_map.h>

#include "parameters/placement.h"
#include "platform/platform.h"
#include "task/task.h"

namespace neap {

inline double convert_to_seconds(Duration time) { return std::chrono::duration<double>(time).count(); }
inline Duration convert_to_duration(double time_s) {
  return std::chrono::ceil<Duration>(std::chrono::duration<double>(time_s));
}
inline Duration scale_time(Duration time, double factor) { return std::chrono::ceil<Duration>(time * factor); }

const placement::Parameters& get_placement_parameters(const Platform& platform);

/// The low word of the id of a collection whose anchors send tokens to each other, or the least such word of several
/// *joined* collections. All other anchors of an attempt in one site are planned together, under kIndependentAnchors.
using CollectionKey = uint64_t;
inline constexpr CollectionKey kIndependentAnchors = 0;

inline constexpr size_t kMaxNeighbourCount = 8;

inline ItemId get_sibling(ItemId anchor, uint64_t index) {
  anchor.index = index;
  return anchor;
}

/// The largest item that an anchor's last frame read, unless that is small. A site that gets the anchor is likely to
/// fetch it.
struct ReadItem {
  ItemId id;
  uint32_t byte_count = 0;
};

/// The large private items that an anchor's last frames have declared, apart from the anchor itself. Anchors that read
/// the same ones share their copies if they are on one site.
struct RecentItems {
  struct Entry {
    uint32_t item_hash = 0;
    uint32_t version_hash = 0;  ///< Of the value that was read, or 0 for a write.
  };

  std::vector<Entry> entries;  ///< The most recent is last.
  uint32_t new_bytes = 0;      ///< Of the values that the last frame read, and no earlier one.
};

inline uint32_t hash_item_id(const ItemId& id) { return static_cast<uint32_t>(derive_uid({id.low, id.index}, 0).low); }

/// An anchor, as a plan sees it.
struct AnchorLoad {
  ItemId id;
  float work_s = 0;  ///< 0 until a frame has run.
  float remaining_fraction = 1;
  float progress_step = 0;   ///< Of its last frame, or 0 if it reports none.
  uint8_t thread_count = 1;  ///< That a frame can use.
  uint32_t body_bytes = 0;
  std::optional<ReadItem> read_item = {};
  uint32_t token_bytes = 0;  ///< The mean for each neighbour.
  std::vector<uint64_t> neighbour_indexes = {};
  std::vector<ItemId> joined_neighbours = {};  ///< Those in other collections.
  RecentItems recent_items = {};               ///< Empty if its last frame has read no new value.
};

/// How the run times of the anchors from one shard have changed by their move.
struct SpeedComparison {
  ShardId source_shard = kNoShard;
  double source_speed = 1;
  double speed_ratio = 1;  ///< Of this site to that one.
};

/// The sums over the live anchors of one attempt in one shard that have run here, have arrived with a measured run
/// time, or are new: their first frame is ready.
class AnchorLoads {
 public:
  struct Sum {
    int64_t anchor_count = 0;
    int64_t absent_count = 0;   ///< The new anchors that have no body.
    Duration run_time{};        ///< Of one frame on each, at this site's speed.
    Duration remaining_time{};  ///< The same, times the fraction of its frames that remain.
  };

  /// `sign` is 1 or -1.
  void add_sum(CollectionKey key, const Sum& sum, int64_t sign);
  const Sum& get_total() const { return total_; }
  const absl::btree_map<CollectionKey, Sum>& get_collections() const { return collections_; }

  /// Returns the key under which `anchor` is planned if it is coupled.
  CollectionKey find_key(const ItemId& anchor) const {
    const auto joined = joined_keys_.find(anchor.low);
    return joined == joined_keys_.end() ? anchor.low : joined->second;
  }
  /// Gives the collections with the two keys the lesser one. The caller moves their sums.
  void join_collections(CollectionKey first, CollectionKey second);

  double get_speed() const { return speed_; }
  void set_speed(double speed) { speed_ = speed; }
  void compare_run_times(ShardId source_shard, double source_speed, Duration source_time, Duration local_time);
  /// Removes the comparisons that are based on enough run time.
  std::vector<SpeedComparison> take_comparisons();

 private:
  struct ComparedTimes {
    double source_speed = 1;
    Duration source_time{};
    Duration local_time{};
  };

  Sum total_;
  absl::btree_map<CollectionKey, Sum> collections_;
  absl::btree_map<uint64_t, CollectionKey> joined_keys_;  ///< By the low word of a collection's id.
  double speed_ = 1;
  absl::btree_map<ShardId, ComparedTimes> compared_times_;
};

}  // namespace neap
