// The trees along which the permissions of hot items are relayed.
//
// The work shards of one kind, in id order, form groups of equal size, these form groups of as many groups, and so on.
// In each group, the shard with the lowest key is the parent of the others. The key depends on the item, so the items
// of a collection have different inner nodes, but not on the view, so shards with different views cannot form a cycle.
// There are only a few distinct trees, which keeps the number of connections small.
#pragma once

#include "membership/membership.h"
#include "memory/round_predictor.h"

namespace neap {

/// One shard's position in the trees, and its prediction of which items are hot. All of it is soft state.
class PermissionTree {
 public:
  /// The trees have as few levels as `max_fan_out` allows.
  PermissionTree(const Membership& membership, ShardKind kind, size_t max_fan_out)
      : membership_(membership), kind_(kind), max_fan_out_(max_fan_out) {}

  /// Returns kNoShard for the root.
  ShardId find_parent(const ItemId& item, ShardId shard);
  /// Returns whether `shard` is the root of a tree of several levels, and `item` is predicted to be hot.
  bool is_hot_root(const ItemId& item, ShardId shard);
  /// Returns how many shards an owner serves itself before it redirects requests to the tree. With fewer, most relays
  /// would serve one shard each.
  size_t get_direct_holder_limit();

  /// Returns whether the recent grants of the collection of `item` came from relays that served other shards too.
  bool is_predicted_hot(const ItemId& item) const { return hot_scores_.is_positive(item); }
  /// In a large pool, a collection that takes deltas counts as hot until its grants show otherwise. Or every site would
  /// connect to the owner first.
  void record_delta_request(const ItemId& item);
  void record_grant(const ItemId& item, bool is_relay_shared);

 private:
  const std::vector<ShardId>& get_shards();

  const Membership& membership_;
  ShardKind kind_;
  size_t max_fan_out_;
  size_t fan_out_ = max_fan_out_;
  std::optional<uint64_t> view_number_;  ///< Of `fan_out_` and `shards_`.
  std::vector<ShardId> shards_;
  ItemScores hot_scores_;
};

}  // namespace neap
