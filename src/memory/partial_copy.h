// The slices of a large item that a shard has fetched for range reads, instead of the whole body.
//
// Each slice and each read of one has a cost in bytes. Once the costs reach half of the item's size, the shard fetches
// the whole body. So it receives at most 1.5 times the body, and many small reads do not each cost a round trip.
#pragma once

#include <memory>
#include <vector>

#include "memory/body_exchange.h"
#include "task/item_id.h"

namespace neap {

/// The bytes [begin, end) of an item.
struct ByteRange {
  uint32_t begin = 0;
  uint32_t end = abi::kMaxItemBytes;

  bool operator==(const ByteRange&) const = default;
};

class PartialCopy {
 public:
  struct Slice {
    ByteRange range;
    std::unique_ptr<BodyExchange::Handle> handle;
  };

  /// Returns the whole checksum chunks that cover `range` in an item of `size` bytes, and at least one.
  static ByteRange align_range(ByteRange range, uint32_t size);

  /// Before the grant, which tells the item's size: notes a range to fetch then.
  void add_pending_range(ByteRange range);
  std::vector<ByteRange> take_pending_ranges() { return std::exchange(pending_ranges_, {}); }

  /// Returns a slice that covers the aligned `range`, or null. Its download may be under way.
  const Slice* find_slice(ByteRange range) const;
  const Slice& add_slice(Slice slice);
  void count_read();
  /// Returns whether the costs, with that of a new slice of `new_bytes` unless that is 0, justify the whole body.
  bool should_fetch_whole(uint32_t size, uint32_t new_bytes) const;

  BodySources sources;

 private:
  std::vector<ByteRange> pending_ranges_;
  std::vector<Slice> slices_;
  uint64_t cost_bytes_ = 0;
};

}  // namespace neap
