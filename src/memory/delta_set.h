#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/codec.h"
#include "memory/depth_marks.h"
#include "task/task.h"

namespace neap {

/// Committed deltas of one mode that are not yet part of an item's body. Sets from different shards merge in any order
/// to the same result: accumulations commute, and of two range writes the deeper one wins.
class DeltaSet {
 public:
  /// With this many range writes, the set still fits in one channel message.
  static constexpr size_t kMaxRangeCount = size_t{2} << 20U;

  /// The caller has checked `delta` against the depth marks, so it supersedes the range writes already here.
  void add_delta(const ItemDelta& delta, const Accessor& accessor);
  /// Returns a race if the sets hold overlapping range writes of equal depth.
  std::optional<Race> merge_set(const DeltaSet& other, AccessMode mode);
  /// Returns a copy of `body` with the deltas applied.
  Buffer apply_to(const Buffer& body, AccessMode mode) const;
  bool empty() const { return ranges_.segments.empty() && runs_.empty(); }
  size_t get_range_count() const { return ranges_.segments.size(); }
  /// Visits the accumulated operands, which are padded with the identity element, and their offsets.
  void visit_operands(const std::invocable<uint32_t, const Buffer&> auto& visitor) const {
    for (const auto& [offset, run] : runs_) {
      visitor(offset, run.data);
    }
  }

  /// Encodes only the bytes that no later write has superseded, so they total at most the item's size.
  void save(Encoder& encoder) const;
  void load(Decoder& decoder);

 private:
  struct RangeWrite {
    uint32_t offset = 0;  ///< Of `data` in the item; a segment may use only part of it.
    Buffer data;
    Accessor accessor;
  };

  /// Accumulated operands. `data` is copied before it changes, unless no message or record can refer to it.
  struct Run {
    Buffer data;
    mutable bool is_private = false;
  };

  void accumulate_bytes(AccessMode mode, uint32_t offset, const Buffer& operand);

  IntervalMap<RangeWrite> ranges_;
  /// Disjoint, by offset. They consist of whole chunks, so that sparse updates make neither large nor many runs.
  std::map<uint32_t, Run> runs_;
};

}  // namespace neap
