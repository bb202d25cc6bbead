#include "memory/permission_tree.h"

namespace neap {
namespace {

/// A prime, so that shard ids with any small stride get evenly spaced keys.
constexpr uint64_t kTreeCount = 17;
constexpr int kInitialScore = 8;

size_t count_levels(size_t shard_count, size_t fan_out) {
  return shard_count <= fan_out ? 1 : 1 + count_levels((shard_count + fan_out - 1) / fan_out, fan_out);
}

}  // namespace

const std::vector<ShardId>& PermissionTree::get_shards() {
  const View& view = membership_.get_view();
  if (std::exchange(view_number_, view.number) != view.number) {
    shards_.clear();
    for (const auto& [id, config] : view.shards) {
      if (config.kind == kind_ && view.is_site_live(config.primary.site)) {
        shards_.push_back(id);
      }
    }
    const size_t level_count = count_levels(shards_.size(), max_fan_out_);
    for (fan_out_ = 2; count_levels(shards_.size(), fan_out_) > level_count;) {
      ++fan_out_;
    }
  }
  return shards_;
}

ShardId PermissionTree::find_parent(const ItemId& item, ShardId shard) {
  const uint64_t tree_index = (item.low % kTreeCount + item.index % kTreeCount) % kTreeCount;
  const auto compute_key = [tree_index](ShardId id) {
    return std::pair((2 * uint64_t{id} + tree_index) % kTreeCount, derive_uid({0, tree_index}, id).low);
  };
  const std::span<const ShardId> shards = get_shards();
  const size_t rank = std::ranges::lower_bound(shards, shard) - shards.begin();
  for (size_t size = fan_out_; rank < shards.size() && size / fan_out_ < shards.size(); size *= fan_out_) {
    const size_t begin = rank - rank % size;
    const auto group = shards.subspan(begin, std::min(size, shards.size() - begin));
    if (const ShardId parent = std::ranges::min(group, {}, compute_key); compute_key(parent) < compute_key(shard)) {
      return parent;
    }
  }
  return kNoShard;
}

bool PermissionTree::is_hot_root(const ItemId& item, ShardId shard) {
  return !is_shared_item(item) && is_predicted_hot(item) && get_shards().size() > max_fan_out_ &&
         std::ranges::binary_search(get_shards(), shard) && find_parent(item, shard) == kNoShard;
}

size_t PermissionTree::get_direct_holder_limit() {
  return std::max(max_fan_out_ / 2, get_shards().size() / max_fan_out_) / 2;
}

void PermissionTree::record_delta_request(const ItemId& item) {
  if (item.kind == ItemKind::kElement && !hot_scores_.contains(item) && get_shards().size() > max_fan_out_) {
    hot_scores_.add_score(item, kInitialScore);
  }
}

void PermissionTree::record_grant(const ItemId& item, bool is_relay_shared) {
  if (is_predicted_hot(item)) {
    hot_scores_.add_score(item, is_relay_shared ? 1 : -2);
  } else if (is_relay_shared) {
    hot_scores_.add_score(item, kInitialScore);
  }
}

}  // namespace neap
