#include "task/keyed_frames.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "task/site_choice_result.h"

namespace neap {
namespace {

/// A fused task gets a copy of each waiting frame on its anchors, with an entry for each slot.
constexpr uint32_t kMaxSlotCount = 256;
/// More would have to travel as bundles.
constexpr size_t kMaxNewFrameCount = 256;

}  // namespace

bool is_fusible_keyed_spec(const ItemId& anchor, const FrameSpec& spec) {
  const auto is_permitted = [&anchor](const abi::Access& access) {
    return access.item == anchor ? access.mode == AccessMode::kWrite : is_fusible_access(access);
  };
  return spec.slot_count <= kMaxSlotCount && std::ranges::count(spec.accesses, anchor, &abi::Access::item) == 1 &&
         std::ranges::all_of(spec.accesses, is_permitted);
}

bool has_fusible_keyed_effects(const ItemId& anchor, const TaskResult& result) {
  return result.writes.size() == 1 && result.writes.front().item == anchor &&
         result.writes.front().mode == AccessMode::kWrite && result.frames.size() <= kMaxNewFrameCount &&
         !has_site_choice(result) && std::ranges::all_of(result.deltas, [](const ItemDelta& delta) {
           return is_fusible_access({delta.item, delta.mode});
         });
}

std::vector<uint32_t> list_consumed_frames(const FusionPlan& plan, const TaskResult& result) {
  absl::flat_hash_set<std::pair<ItemId, uint64_t>> fired_keys;
  fired_keys.reserve(result.fusion.calls.size());
  for (const FusedCall& call : result.fusion.calls) {
    fired_keys.emplace(result.writes.at(call.write_index).item, call.key);
  }
  std::vector<uint32_t> indexes;
  for (uint32_t index = 0; index < plan.keyed_frames.size(); ++index) {
    if (fired_keys.contains({plan.keyed_frames[index].anchor, plan.keyed_frames[index].key})) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

}  // namespace neap
