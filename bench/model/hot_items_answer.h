// The expected answer of the hot-items workload.
#pragma once

#include <vector>

#include "model/hot_items.h"
#include "model/padding.h"

namespace neap::bench {

/// Additions with the same source and target are combined.
inline std::vector<HotArray> compute_round(const HotItemsSpec& spec, uint64_t round,
                                           const std::vector<HotArray>& sources) {
  struct UpdateGroup {
    uint64_t count = 0;
    uint64_t addend = 0;
  };
  std::array<UpdateGroup, kHotArrayCount * kHotArrayCount> groups;
  std::vector<HotArray> targets(kHotArrayCount);
  const PaddingJump jump(spec.padding_steps);
  for (uint32_t index = 0; index < spec.updates_per_round; ++index) {
    const HotUpdate update = generate_update(spec.seed, round, index);
    const uint64_t addend = jump.advance_state(update.state);
    if (spec.variant == HotVariant::kWriteRange) {
      const size_t offset = index * spec.get_range_bytes();
      compute_range(sources[update.source].data(), offset, addend,
                    {reinterpret_cast<uint8_t*>(targets[update.target].data()) + offset, spec.get_range_bytes()});
    } else {
      UpdateGroup& group = groups[update.source * kHotArrayCount + update.target];
      ++group.count;
      group.addend += addend;
    }
  }
  for (size_t pair = 0; pair < groups.size(); ++pair) {
    const auto [count, addend] = groups[pair];
    for (size_t index = 0; count > 0 && index < kHotArrayLength; ++index) {
      targets[pair % kHotArrayCount][index] +=
          count * compute_delta_word(sources[pair / kHotArrayCount].data(), index, 0) + addend;
    }
  }
  return targets;
}

inline uint64_t compute_boundary_tiles_answer(const HotItemsSpec& spec) {
  std::vector<HotArray> boundaries(kHotArrayCount);
  const PaddingJump jump(spec.padding_steps);
  uint64_t digest = 0;
  for (uint32_t tile = 0; tile < spec.updates_per_round; ++tile) {
    std::array<uint64_t, kTileCellCount> cells{};
    for (uint64_t step = 0; step < spec.round_count; ++step) {
      const uint64_t addend = jump.advance_state(generate_tile_state(spec.seed, tile, step));
      cells[step % kTileCellCount] += addend;
      add_boundary_delta(boundaries[choose_boundary(spec.seed, tile)], tile, addend);
    }
    digest += absorb_array(0, cells);
  }
  for (const HotArray& boundary : boundaries) {
    digest = absorb_array(digest, boundary);
  }
  return digest;
}

inline uint64_t compute_hot_items_answer(const HotItemsSpec& spec) {
  if (spec.shape != HotShape::kRounds) {
    return compute_boundary_tiles_answer(spec);
  }
  std::vector<HotArray> arrays(kHotArrayCount);
  uint64_t digest = 0;
  for (uint64_t round = 0;; ++round) {
    for (const HotArray& array : arrays) {
      digest = absorb_array(digest, array);
    }
    if (round == spec.round_count) {
      return digest;
    }
    arrays = compute_round(spec, round, arrays);
    digest += spec.updates_per_round;
  }
}

}  // namespace neap::bench
