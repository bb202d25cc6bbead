// Which anchors a victim gives to a thief.
//
// All parts of a collection advance at the pace of the most loaded one, and each cut turns local tokens into messages.
// So a victim tries, in this order:
//   1. to add to a part that the thief has, which evens out the sites that wait for each other;
//   2. to give whole groups, a group being all anchors of one collection in one shard;
//   3. to cut its largest group, if the new part would be large.
//
// A tile that is in transit for longer than a round stalls its whole collection, and delays the tokens of any other in
// both shards. Stalls that overlap cost no more than one. So such a move waits for a window of the wall clock, whose
// period is a power of two: the smaller the gain, the longer the period. Clocks that differ only cost speed.
#pragma once

#include "scheduler/migrator.h"
#include "scheduler/site_load.h"

namespace neap {

/// Answers one request. Its functions return whether they promised the thief any anchors.
class AnchorSharing {
 public:
  AnchorSharing(const EventLoop& loop, Migrator& migrator, SiteId thief, const StealRequest& request,
                const SiteLoad& load, uint32_t worker_count)
      : loop_(loop), migrator_(migrator), thief_(thief), request_(request), load_(load), worker_count_(worker_count) {}

  /// Brings the round times of the two sites closer, with anchors of `runners`.
  bool balance_loads(std::span<FrameRunner* const> runners);
  /// Gives half of the anchors of `runner`, whatever the loads are.
  bool share_half(FrameRunner& runner, bool may_cut);

 private:
  struct Group {
    FrameRunner* runner = nullptr;
    std::vector<AnchorTable::Load> anchors;  ///< In index order, and never empty.
    Duration next_round_time{};
    Duration time{};  ///< As SiteLoad::round_time.
    size_t byte_count = 0;

    bool is_coupled() const { return runner->get_graph().is_coupled(); }
  };

  /// Returns the groups in `runners`, largest first.
  static std::vector<Group> list_groups(std::span<FrameRunner* const> runners);
  /// Returns the run time whose move makes two loads equal.
  Duration compute_quota(Duration victim_load, Duration thief_load) const;
  /// Returns the shard in which the thief has a part of the collection of `group`, or kNoShard.
  ShardId find_part_shard(const Group& group) const;
  /// `gain` is the fraction by which the move shortens the victim's round.
  bool is_move_due(const Group& group, double gain) const;
  /// Gives about `quota` of `group`, and returns the run time given.
  Duration give_anchors(const Group& group, Duration quota, double gain);
  /// Returns the run time of `group` that the thief may get beyond its quota.
  Duration compute_overshoot(const Group& group) const;
  bool extend_part(const std::vector<Group>& groups, Duration quota);
  /// Returns the run time of the largest part of `group` that one steal may move.
  Duration compute_max_part_time(const Group& group) const;
  /// Gives whole groups up to `whole_quota`, and fills up to `cut_quota` from the largest. `groups` is not empty.
  bool start_parts(const std::vector<Group>& groups, Duration whole_quota, Duration cut_quota);
  /// For a victim whose link, not its load, limits what it gives. The groups that would hold back other sites go first,
  /// then the largest. A thief with no anchors also gets a small independent group, to run while the part waits.
  bool give_limited_share(const std::vector<Group>& groups, Duration quota);
  bool cut_group(const Group& group, Duration quota);
  bool give_independent_group(std::vector<Group> groups);

  const EventLoop& loop_;
  Migrator& migrator_;
  SiteId thief_;
  const StealRequest& request_;
  const SiteLoad& load_;
  uint32_t worker_count_;
};

}  // namespace neap
