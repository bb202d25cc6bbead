// Checks the invariants of a running cluster against the replicas in its sites' memory and on their disks.
//
//   agreed_views  Views with the same number are equal. A sole voter with an old disk may reuse a number only if no
//                 shard has left epoch 0, any later voter has lost its disk, and no site holds that view in memory or
//                 on disk when the voter is elected. Otherwise a disk from before the second voter is never elected,
//                 unless the cluster is *erased*: at one instant, all of that voter's seeds and members were running,
//                 and none had a newer view or a second voter in memory or on disk. That is the state of a new cluster.
//   two_holders   When a batch is saved, both replicas of the newest configuration hold it, on disk if it is durable.
//   one_owner     No two shards own the same item. Each named replica includes every saved batch, and an item arrives
//                 only after its departure was saved, so this holds for any choice of one named replica of each shard.
#pragma once

#include <set>

#include "simulation_support/simulated_cluster.h"

namespace neap::faults {

using Counters = std::map<std::string, uint64_t, std::less<>>;

class InvariantMonitor {
 public:
  /// Adds the number of checks made to `counters`.
  InvariantMonitor(SimulatedCluster& cluster, Counters& counters);

  /// To be called from the simulator's fault point hook.
  void handle_fault_point(const SimulatedHost& host, std::string_view name);
  /// Exempts the disk of a site's earlier processes from the checks.
  void handle_disk_replacement(size_t site_index);
  /// Call it when a stopped site gets an old disk, before handle_disk_replacement().
  void handle_disk_rollback(size_t site_index);
  /// Call it instead of handle_disk_replacement() when a site's disk is destroyed.
  void handle_disk_loss(size_t site_index);
  /// Permits the election in an erased cluster, after which `on_erased` must stop all sites.
  void set_erasure_handler(Callback on_erased) { on_erased_ = std::move(on_erased); }

  /// Returns the newest view that any site has had.
  const View& get_newest_view() const { return view_; }
  /// Returns whether a shard that may have held state has been declared lost.
  /// Ignores a shard whose replicas were suspect to a site at which a blocked write timed out.
  bool has_lost_shard() const { return has_lost_shard_; }
  /// Returns the index in the cluster of a site that has been a member, or of a host.
  std::optional<size_t> find_site_index(SiteId site) const;
  size_t get_site_index(const SimulatedHost& host) const;

 private:
  /// Returns whether every other voter has lost its disk, and no shard can have acknowledged a write.
  bool is_newest_view_erased(SiteId rolled_back_voter) const;
  /// At the first election of `rolled_back_voter_`, forgets the views after its own. Fails if any site holds one.
  void forget_private_views(size_t leader_index);
  /// Returns whether the seeds and members of a sole voter all run, and none knows more of the cluster than it does.
  bool is_cluster_erased(size_t voter_index) const;
  void check_election(size_t leader_index);
  void record_view(size_t site_index);
  /// Returns null unless `process` is running.
  Site* find_process(const ProcessId& process) const;
  void check_saved_batches(size_t site_index);
  void check_loans() const;
  void check_holder(ShardId shard, const ProcessId& holder, const replication::LogPosition& saved_position);
  void check_owners();
  /// Permits the loss of the shards that are suspect in `view`, and first were at least `timeout` ago.
  void record_timeouts(const View& view, Duration timeout);

  SimulatedCluster& cluster_;
  uint64_t& checked_batch_count_;
  uint64_t& checked_owner_count_;
  View view_;
  std::set<Uid> relocated_programs_;
  SiteId rolled_back_voter_ = kNoSite;  ///< A voter that has got an old disk since the last election.
  std::set<SiteId> destroyed_sites_;
  ProcessId erased_cluster_voter_;  ///< The last process for which is_cluster_erased() held.
  Callback on_erased_;
  std::map<size_t, uint64_t> checked_view_numbers_;
  /// Of the processes that have been members, and whose disk has not been replaced.
  std::map<ProcessId, size_t> site_indexes_;
  std::map<std::pair<size_t, ShardId>, replication::LogPosition> checked_positions_;
  uint64_t ownership_event_count_ = 0;
  bool has_lost_shard_ = false;
  std::map<ShardId, TimePoint> first_suspicion_times_;
  std::set<ShardId> timed_out_shards_;
};

}  // namespace neap::faults
