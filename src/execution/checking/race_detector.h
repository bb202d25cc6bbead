// Detection of the data races in one run of a program.
//
// A frame happens before the frames that it creates or sends a token to, and those that await a named item that it
// creates. Frames are added in commit order, which extends that relation, so two conflicting accesses race unless the
// earlier frame is an ancestor of the later one. Frames that access items are numbered in commit order. Each waiting
// frame has the set of its numbered ancestors, and each byte range of an item has the set of its accessors in each mode
// since the last write.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "memory/depth_marks.h"
#include "task/task.h"

namespace neap {

/// A set of frame numbers, stored as runs of consecutive numbers.
class FrameNumberSet {
 public:
  /// `number` is at least the largest element.
  void append_number(uint32_t number);
  size_t get_run_count() const { return runs_.size(); }
  FrameNumberSet make_union(const FrameNumberSet& other) const;
  /// Returns an element of `subset` that is not in this set.
  std::optional<uint32_t> find_missing_number(const FrameNumberSet& subset) const;

 private:
  using Run = std::pair<uint32_t, uint32_t>;

  void append_run(const Run& run);

  std::vector<Run> runs_;  ///< Half-open, ascending, and not adjacent.
};

class RaceDetector {
 public:
  static constexpr size_t kMaxAccessCount = size_t{1} << 22U;

  void set_microthread_names(std::vector<std::string> names) { microthread_names_ = std::move(names); }
  /// Adds a committed frame, which created or sent tokens to `successors`. Returns an error message if one of its
  /// `accesses` races or exceeds kMaxAccessCount; no frame may be added after that.
  std::optional<std::string> add_frame(const FrameId& frame, uint32_t microthread,
                                       std::span<const abi::Access> accesses, std::span<const FrameId> successors);
  /// Records that `frame`, a successor of the frame to be added next, runs only once `item` exists.
  void add_await(const FrameId& frame, const ItemId& item) { waiting_frames_[frame].awaited_items.push_back(item); }
  /// Records that the latest frame freed `item`, so that the next write creates it.
  void mark_freed(const ItemId& item) { creator_ancestors_.erase(item); }

 private:
  using SharedSet = std::shared_ptr<const FrameNumberSet>;

  struct WaitingFrame {
    uint64_t depth = 1;
    /// The ancestors are the union of these. Each has under half the runs of the one before, so a wide join does not
    /// copy its whole set for each token.
    std::vector<SharedSet> ancestor_parts;
    std::vector<ItemId> awaited_items;

    void add_ancestors(SharedSet ancestors);
  };

  std::optional<Race> record_access(const abi::Access& access, const FrameNumberSet& ancestors);

  size_t access_count_ = 0;
  std::vector<std::string> microthread_names_;
  std::vector<Accessor> accessors_;  ///< By frame number.
  absl::flat_hash_map<FrameId, WaitingFrame> waiting_frames_;
  /// By named item. The program's first write counts as the creation.
  absl::flat_hash_map<ItemId, SharedSet> creator_ancestors_;
  absl::flat_hash_map<ItemId, std::map<AccessMode, IntervalMap<FrameNumberSet>>> item_accessors_;
};

}  // namespace neap
