// Updates wait at the owner of their item, and run there in batches. Those of a named item start in the shard that
// created them, since the owner may be a catalog shard, and follow a referral if the item is contended.
//
// A batch is one task: a leader and the followers that were queued behind it, which have the same microthread and
// declare nothing but a commutative write of the same item. While a leader runs, its group is blocked, so the next
// batch collects in it. The frames of a batch commit together, each with its own id, depth and effects. A batch that
// fails has no effect, and its frames run again in smaller batches, until the cause runs alone.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include <deque>
#include <list>

#include "program/frame.h"

namespace neap {

struct Platform;

/// A batch takes no further frame once its arguments and slots have this size.
inline constexpr size_t kMaxBatchBytes = size_t{16} << 20U;

bool is_batchable(const FrameHeader& header);

/// Returns the item that `spec` writes, if it writes only that one, and only commutatively.
std::optional<ItemId> find_commutative_target(const FrameSpec& spec);

/// The ready updates of one attempt in one shard, in groups by item and microthread. The groups take turns.
class UpdateQueue {
 public:
  void push_frame(Frame& frame);
  /// size() is not 0.
  Frame& pop_frame();
  /// Does not count the frames of blocked groups.
  size_t size() const { return unblocked_frame_count_; }

  /// `leader` is batchable, and the frame that pop_frame() has just returned.
  void block_group(const Frame& leader);
  /// Removes up to `max_count` frames from the blocked group of `leader`.
  std::vector<Frame*> take_followers(const Frame& leader, size_t max_count);
  void unblock_group(const Frame& leader);

  void record_frame_time(uint32_t microthread, Duration frame_time) { frame_times_[microthread] = frame_time; }
  /// Removes up to half of the groups, among those that are not blocked, whose frames take longer to run than to send,
  /// and whose item satisfies `can_move`.
  std::vector<Frame*> take_share(const Platform& platform, absl::FunctionRef<bool(const ItemId&)> can_move);

 private:
  using GroupKey = std::pair<ItemId, std::optional<uint32_t>>;  ///< Frames that are not batchable have no microthread.

  struct Group {
    std::list<Frame*> frames;
    bool is_blocked = false;
  };

  static GroupKey get_key(const Frame& frame);
  bool is_worth_sending(const Platform& platform, const Frame& frame) const;

  absl::flat_hash_map<uint32_t, Duration> frame_times_;  ///< By microthread.
  absl::node_hash_map<GroupKey, Group> groups_;
  std::deque<Group*> turns_;  ///< The groups that are not blocked. None of them is empty.
  size_t unblocked_frame_count_ = 0;
};

/// Chooses the batch size for each microthread: it doubles after each full batch, up to a few milliseconds of run time.
class BatchSizer {
 public:
  size_t get_frame_limit(uint32_t microthread) const;
  /// Returns whether running a frame again at the owner of its item costs less than moving the item.
  bool is_cheap_to_repeat(uint32_t microthread) const;
  void record_success(uint32_t microthread, size_t frame_count, Duration run_time);
  void record_failure(uint32_t microthread) { estimates_.erase(microthread); }

 private:
  struct Estimate {
    size_t frame_limit = 1;
    Duration frame_time{};
  };

  absl::flat_hash_map<uint32_t, Estimate> estimates_;
};

}  // namespace neap
