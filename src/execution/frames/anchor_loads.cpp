#include "execution/frames/anchor_loads.h"

#include "base/assert.h"

namespace neap {
namespace {

constexpr Duration kMinComparedTime = std::chrono::milliseconds(5);

}  // namespace

const placement::Parameters& get_placement_parameters(const Platform& platform) {
  return platform.limits->placement != nullptr ? *platform.limits->placement : parameters::placement_model;
}

void AnchorLoads::add_sum(CollectionKey key, const Sum& sum, int64_t sign) {
  if (sum.anchor_count == 0) {
    return;
  }
  const auto collection = collections_.try_emplace(key).first;
  for (Sum* total : {&total_, &collection->second}) {
    total->anchor_count += sign * sum.anchor_count;
    total->absent_count += sign * sum.absent_count;
    total->run_time += sign * sum.run_time;
    total->remaining_time += sign * sum.remaining_time;
  }
  if (collection->second.anchor_count == 0) {
    NEAP_ASSERT(collection->second.run_time == Duration());
    collections_.erase(collection);
  }
}

void AnchorLoads::join_collections(CollectionKey first, CollectionKey second) {
  const auto [key, old_key] = std::minmax(first, second);
  joined_keys_[old_key] = key;
  for (auto& [collection, joined_key] : joined_keys_) {
    joined_key = joined_key == old_key ? key : joined_key;
  }
}

void AnchorLoads::compare_run_times(ShardId source_shard, double source_speed, Duration source_time,
                                    Duration local_time) {
  ComparedTimes& times = compared_times_[source_shard];
  times = {source_speed, times.source_time + source_time, times.local_time + local_time};
}

std::vector<SpeedComparison> AnchorLoads::take_comparisons() {
  std::vector<SpeedComparison> comparisons;
  absl::erase_if(compared_times_, [&](const auto& entry) {
    const auto& [shard, times] = entry;
    if (std::min(times.source_time, times.local_time) < kMinComparedTime) {
      return false;
    }
    comparisons.push_back({shard, times.source_speed, 1.0 * times.source_time / times.local_time});
    return true;
  });
  return comparisons;
}

}  // namespace neap
