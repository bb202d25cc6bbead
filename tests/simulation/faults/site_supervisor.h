// Restarts the sites whose process has ended, and damages their disks no further than the promises allow.
//
// Any number of crashes is covered. Damage to disks is covered one disk at a time, until the cluster is stable again:
//   - an old disk, together with any other fault;
//   - a lost disk, if the cluster could lose any one site then, and no other process crashes meanwhile. Others may
//     leave if no fault keeps the voters from noticing the loss.
// With `is_disk_loss_unlimited`, disks are also lost at any other time. Only safety is promised then.
#pragma once

#include "faults/invariant_monitor.h"
#include "faults/random_source.h"

namespace neap::faults {

class SiteSupervisor {
 public:
  /// Adds the damaged disks to `counters`.
  SiteSupervisor(SimulatedCluster& cluster, InvariantMonitor& monitor, Counters& counters, uint64_t seed,
                 bool is_disk_loss_unlimited);

  /// Returns whether a disk was lost within the promises, and the cluster has yet to become stable.
  bool is_repairing_loss() const { return is_repairing_loss_; }
  /// Restarts the site `downtime` after its process has ended, whether that has happened or is about to.
  void set_downtime(size_t index, Duration downtime);

  /// Restarts the site with a copy of its disk from an earlier time, if that is covered now.
  void restore_old_disk(size_t index);
  /// Empties the site's disk or replaces its machine, as soon as that is covered.
  void lose_disk(size_t index);

  /// Starts a new machine with a copy of the site's disk, or else with its address, if that is covered now. Once either
  /// process has ended, the operator empties the copy or corrects the address.
  void duplicate_site(size_t index, bool copies_disk);

  /// Ends both processes. Each site then restarts at the other's address.
  void swap_disks(size_t first_index, size_t second_index);

  /// Restarts the sites now, and from now on as soon as they exit. Some of those that the cluster has released stay
  /// away.
  void restart_all_sites();
  /// To be called when a value is damaged in memory. Its site may exit a moment later, and a crash together with the
  /// loss of the other replica's disk needs `neap recover`.
  void postpone_disk_loss();

 private:
  struct SiteState {
    Duration downtime{};
    std::optional<TimePoint> exit_time;
    std::optional<SimulatedDisk> old_disk;
    bool has_run_clone = false;
    bool was_admitted = false;  ///< Of the last process.
    bool is_destroyed = false;
  };

  struct Duplicate {
    size_t original_index = 0;
    size_t index = 0;
    bool has_disk_copy = false;
  };

  void end_duplicate();
  void poll_sites();
  void restart_if_due(size_t index);
  void update_damage();
  bool is_loss_covered();
  /// Returns whether the site is down, and certainly no member of the newest view.
  bool is_released(size_t index);
  void destroy_disk(size_t index);
  /// Takes the first site's old disk while it is the only voter, which is too brief for poll_sites() to notice.
  void copy_first_disk();
  /// Stops all sites for good, because they are about to form a new cluster, which the clients' history does not bind.
  void end_erased_cluster();

  SimulatedCluster& cluster_;
  Simulator& simulator_;
  InvariantMonitor& monitor_;
  Counters& counters_;
  RandomSource random_;
  bool is_disk_loss_unlimited_;
  std::map<size_t, SiteState> sites_;
  /// The site that must be part of a stable cluster before another disk is damaged.
  std::optional<size_t> damaged_index_;
  std::optional<size_t> pending_loss_index_;
  std::optional<Duplicate> duplicate_;
  bool is_repairing_loss_ = false;
  TimePoint last_unstable_time_;
  TimePoint earliest_loss_time_;
  Timer poll_timer_;
  Timer first_disk_timer_{simulator_};
};

}  // namespace neap::faults
