#include "worker/task_deltas.h"

#include <algorithm>

#include "task/delta_operator.h"

namespace neap {
namespace {

size_t get_segment_end(const auto& segment) { return segment->first + segment->second.size(); }

}  // namespace

void TaskDeltas::add_delta(size_t offset, std::span<const std::byte> data, EffectBudget& budget) {
  while (!data.empty()) {
    const auto next = segments_.upper_bound(offset);
    const auto previous = next == segments_.begin() ? segments_.end() : std::prev(next);
    const bool touches_previous = previous != segments_.end() && get_segment_end(previous) >= offset;
    std::span<const std::byte> part;
    if (touches_previous && get_segment_end(previous) > offset) {
      part = data.first(std::min(data.size(), get_segment_end(previous) - offset));
      const auto target = std::span(previous->second).subspan(offset - previous->first, part.size());
      if (mode_ == AccessMode::kWriteRange) {
        std::copy(part.begin(), part.end(), target.begin());
      } else {
        combine_elements(mode_, target, part);
      }
    } else {
      part = next == segments_.end() ? data : data.first(std::min(data.size(), next->first - offset));
      budget.add_bytes(part.size() + (touches_previous ? 0 : kEffectOverheadBytes));
      auto& bytes = (touches_previous ? previous : segments_.try_emplace(next, offset))->second;
      bytes.insert(bytes.end(), part.begin(), part.end());
    }
    offset += part.size();
    data = data.subspan(part.size());
  }
}

bool TaskDeltas::overlaps_range(size_t begin, size_t end) const {
  const auto next = segments_.lower_bound(end);
  return begin < end && next != segments_.begin() && get_segment_end(std::prev(next)) > begin;
}

void TaskDeltas::append_deltas(const ItemId& item, std::vector<ItemDelta>& deltas, CallOrigin origin) const {
  for (auto segment = segments_.begin(); segment != segments_.end();) {
    const size_t begin = segment->first;
    size_t end = begin;
    auto range_end = segment;
    for (; range_end != segments_.end() && range_end->first == end; ++range_end) {
      end = get_segment_end(range_end);
    }
    Buffer data = Buffer::allocate(end - begin);
    for (; segment != range_end; ++segment) {
      std::copy(segment->second.begin(), segment->second.end(), data.get_mutable_data() + (segment->first - begin));
    }
    deltas.push_back({item, mode_, static_cast<uint32_t>(begin), std::move(data), origin});
  }
}

}  // namespace neap
