#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "task/item_id.h"

namespace neap {

/// A bounded set of saturating counters, one for each collection or single item.
class ItemScores {
 public:
  bool is_positive(const ItemId& item) const {
    const auto entry = scores_.find(item.low);
    return entry != scores_.end() && entry->second > 0;
  }

  void add_score(const ItemId& item, int change) {
    if (scores_.size() >= kMaxEntryCount) {
      scores_.clear();
    }
    int& score = scores_[item.low];
    score = std::clamp(score + change, -kMaxScore, kMaxScore);
  }

  static constexpr size_t kMaxEntryCount = 1024;

 private:
  static constexpr int kMaxScore = 32;

  absl::flat_hash_map<uint64_t, int> scores_;
};

/// Predicts whether a shard that has run out of ready frames is done with a delta permission. If so, releasing it at
/// once merges the deltas while the last tasks of the round still run elsewhere.
class ReleasePredictor {
 public:
  bool should_release(const ItemId& item) const { return scores_.is_positive(item); }

  /// The shard had no ready frames when it released its delta permission for `version` of `item`.
  void record_idle_release(const ItemId& item, const Uid& version) {
    if (released_versions_.size() >= ItemScores::kMaxEntryCount) {
      released_versions_.clear();
    }
    released_versions_[item] = version;
    scores_.add_score(item, 1);
  }

  void record_grant(const ItemId& item, const Uid& version) {
    if (const auto node = released_versions_.extract(item); !node.empty() && node.mapped() == version) {
      scores_.add_score(item, -kMispredictionCost);
    }
  }

 private:
  static constexpr int kMispredictionCost = 3;

  ItemScores scores_;
  absl::flat_hash_map<ItemId, Uid> released_versions_;
};

}  // namespace neap
