#pragma once

#include <absl/container/flat_hash_map.h>

#include "execution/frames/frame_graph.h"
#include "memory/transaction.h"

namespace neap {

/// Decides which frames of one attempt in one shard go to a contended item; see memory/contention_tracker.h.
///
/// A frame goes if its task is shorter than a move of the item, and other frames may make the same access: a
/// commutative write, a write of a named item, or a read or delta of a microthread that changes what it reads. A keyed
/// frame takes its anchor along if it writes that too, or if its write is a link in a chain of plain ones. That needs
/// an anchor whose last frames have written the same item, and have had little else to do.
class ContentionPolicy {
 public:
  ContentionPolicy(FrameGraph& graph, const ProgramMemory& memory) : graph_(graph), memory_(memory) {}

  /// `frame` is about to wait for `access`. With `has_started`, its task has.
  Mobility get_mobility(const Frame& frame, const abi::Access& access, bool has_started) const;
  /// Returns whether the anchor of `frame` goes with it to the home of the item of `access`.
  static bool moves_anchor(const Frame& frame, const abi::Access& access);
  /// A frame follows only a few referrals from one shard, so it cannot travel in a cycle, and none after one that it
  /// could not follow.
  void record_referral(const Frame& frame, bool is_followed);

  /// The task of `frame` has ended, and has seen `declared_items` and `requested_items`.
  void record_result(const Frame& frame, const TaskResult& result, std::span<const ItemSnapshot> declared_items,
                     std::span<const ItemSnapshot> requested_items);
  void record_commit(const Frame& frame, const Transaction& transaction);

  /// Returns whether the continuation frames that a thief would get first would only be referred back.
  bool retains_continuations() const;
  /// Returns whether the same holds for the anchors that a plan would move.
  bool retains_anchors() const;

 private:
  struct MicrothreadProfile {
    Duration run_time{};
    bool changes_read_item = false;  ///< A task has changed an item that it had read, by a delta unless it is named.
    bool has_successor = false;      ///< Its last task has created a frame.
    float saturated_fraction = 1;    ///< A moving average of whether a task has changed a saturated item.
  };

  /// The one item, apart from the anchor, that a frame on the anchor has last written.
  struct AnchorAffinity {
    ItemId item;
    Duration later_run_time{};  ///< Of the anchor's frames since.
  };

  TimePoint get_time() const { return memory_.shared_items.get_platform().loop.get_time(); }
  bool has_sent_referral() const;
  bool is_cheap_to_move(const Frame& frame, const ItemId& awaited_item) const;
  void record_affinity(const ItemId& anchor, const TaskResult& result, Duration run_time);

  FrameGraph& graph_;
  const ProgramMemory& memory_;
  absl::flat_hash_map<uint32_t, MicrothreadProfile> profiles_;
  absl::flat_hash_map<ItemId, AnchorAffinity> affinities_;
  absl::flat_hash_map<FrameId, uint32_t> referral_counts_;
  float saturated_keyed_fraction_ = 0;  ///< As MicrothreadProfile::saturated_fraction, of all keyed frames.
  std::optional<TimePoint> last_anchor_arrival_time_;  ///< Of one that has followed a referral.
  TimePoint last_commit_time_ = get_time();
};

}  // namespace neap
