#include "memory/partial_copy.h"

#include <algorithm>

namespace neap {
namespace {

/// What an office link carries in a round trip.
constexpr uint32_t kSliceCostBytes = 256U << 10U;
/// What it carries in the time that a task loses by not being fused, which needs the whole body.
constexpr uint32_t kReadCostBytes = 2U << 10U;
constexpr size_t kMaxPendingRangeCount = 128;

}  // namespace

ByteRange PartialCopy::align_range(ByteRange range, uint32_t size) {
  const size_t begin = std::min(range.begin, size - 1) / kChecksumChunkBytes * kChecksumChunkBytes;
  const size_t end = count_checksum_chunks(std::max<size_t>(range.end, begin + 1)) * kChecksumChunkBytes;
  return {static_cast<uint32_t>(begin), static_cast<uint32_t>(std::min<size_t>(end, size))};
}

void PartialCopy::add_pending_range(ByteRange range) {
  range = align_range(range, abi::kMaxItemBytes);
  if (pending_ranges_.size() == kMaxPendingRangeCount || range == ByteRange{}) {
    pending_ranges_ = {ByteRange{}};
  } else if (std::ranges::count(pending_ranges_, range) == 0) {
    pending_ranges_.push_back(range);
  }
}

const PartialCopy::Slice* PartialCopy::find_slice(ByteRange range) const {
  const auto found = std::ranges::find_if(
      slices_, [&](const Slice& slice) { return slice.range.begin <= range.begin && range.end <= slice.range.end; });
  return found == slices_.end() ? nullptr : &*found;
}

const PartialCopy::Slice& PartialCopy::add_slice(Slice slice) {
  cost_bytes_ += kSliceCostBytes + slice.range.end - slice.range.begin;
  return slices_.emplace_back(std::move(slice));
}

void PartialCopy::count_read() { cost_bytes_ += kReadCostBytes; }

bool PartialCopy::should_fetch_whole(uint32_t size, uint32_t new_bytes) const {
  return cost_bytes_ + (new_bytes > 0 ? kSliceCostBytes + new_bytes : 0) > size / 2;
}

}  // namespace neap
