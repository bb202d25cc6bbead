#pragma once

#include "faults/site_supervisor.h"
#include "simulation_support/memory_corruptor.h"

namespace neap::faults {

/// Injects faults of a random subset of the fault kinds, on request and at a random subset of the fault points. Each
/// fault is undone after a random duration, so faults overlap.
class FaultInjector {
 public:
  /// Adds the faults of each kind to `counters`, and those aimed at each fault point to `aimed_counts`.
  FaultInjector(SimulatedCluster& cluster, InvariantMonitor& monitor, Counters& counters, Counters& aimed_counts,
                uint64_t seed, bool is_disk_loss_unlimited);

  /// Makes about half of the faults reports of a stalled disk.
  void enable_disk_withdrawals();
  void inject_random_fault();
  /// Cuts off both replicas of a recomputable shard that holds a copy of a named item. Returns false if there is none.
  bool isolate_reader(Duration duration);
  /// Makes a program that has a checkpoint roll back, or takes the replicas of its catalog shard away for `duration`.
  void interrupt_checkpointed_program(Duration duration);
  void handle_fault_point(const SimulatedHost& host, std::string_view name);
  /// Damages `value` if a fault waits for a value with `role`.
  void handle_task_value(TaskValueObserver::Role role, const Buffer& value);
  WorkerFault select_worker_fault(size_t index, const Task& task);
  /// Returns when the last fault so far will be undone.
  TimePoint get_last_undo_time() const { return last_undo_time_; }
  /// Returns false if the faults so far must not cost a recomputable shard: none was a crash, or seemed to last
  /// minutes.
  bool is_shard_loss_permitted() const { return is_shard_loss_permitted_; }
  /// Undoes all faults, apart from lost disks, and injects no more.
  void heal_cluster();

 private:
  enum class ProcessEffect : uint8_t { kNone, kGracefulExit, kCrash };

  struct FaultKind {
    std::string_view name;
    ProcessEffect effect = ProcessEffect::kNone;
    void (FaultInjector::*inject)(size_t index) = nullptr;
  };

  struct BrokenWorkers {
    WorkerFault fault;
    double probability = 0;  ///< For each task.
  };

  static std::span<const FaultKind> list_fault_kinds();
  static std::span<const FaultKind> list_worker_fault_kinds();

  /// Returns whether the promises cover such a fault now: see site_supervisor.h.
  bool is_effect_covered(ProcessEffect effect) const;
  void inject_fault(size_t index);
  Duration draw_fault_duration();
  size_t draw_site() { return random_.draw_index(cluster_.get_site_count()); }
  /// Returns a site that shares a shard with site `index`, or `index` if there is none.
  size_t draw_partner(size_t index);
  void schedule_undo(Callback undo) { simulator_.schedule_timer(draw_fault_duration(), std::move(undo)); }
  /// Blocks each link, of clients too, for whose sender and receiver `is_blocked` returns true.
  void block_links(const std::function<bool(const SimulatedHost& sender, const SimulatedHost& receiver)>& is_blocked,
                   Duration min_duration = {});
  void isolate_pair(size_t first_index, size_t second_index, Duration min_duration = {});
  void degrade_host(size_t index, const HostOptions& options);
  /// Applies `inject` to each site but `spared_index`, with the given probability.
  void inject_on_sites(void (FaultInjector::*inject)(size_t index), double probability, size_t spared_index = SIZE_MAX);

  void crash_site(size_t index);
  void cut_power(size_t index);
  void crash_replica_pair(size_t index);
  void cut_all_power(size_t index);
  void crash_other_sites(size_t index);
  void stop_site(size_t index);
  void stop_other_sites(size_t index);
  void stop_some_sites(size_t index);
  void stop_all_sites(size_t index);
  void add_sites(size_t index);
  void pause_site(size_t index);
  /// Makes a new backup fetch its missing values from the paused one.
  void pause_backup_and_crash_primary(size_t index);
  void crash_primary_of_incomplete_backup(TimePoint deadline);
  void isolate_site(size_t index);
  void isolate_replica_pair(size_t index);
  void split_network(size_t index);
  void block_one_direction(size_t index);
  void block_some_links(size_t index);
  void reset_connections(size_t index);
  void slow_link(size_t index);
  void skew_clock(size_t index);
  void slow_disk(size_t index);
  void report_stalled_disk(size_t index);
  void exhaust_memory(size_t index);
  void break_workers(size_t index, WorkerFault fault);
  void kill_workers(size_t index) { break_workers(index, {WorkerFault::Kind::kKill}); }
  void stall_workers(size_t index) { break_workers(index, {WorkerFault::Kind::kStall}); }
  void slow_workers(size_t index) { break_workers(index, {.slowdown = random_.draw_value({3.0, 10.0, 100.0})}); }
  void fill_disk(size_t index);
  void corrupt_disk(size_t index);
  void corrupt_records(size_t index);
  void corrupt_task_value(size_t index);
  void restore_old_disk(size_t index);
  void clone_disk(size_t index) { supervisor_.duplicate_site(index, true); }
  void duplicate_address(size_t index) { supervisor_.duplicate_site(index, false); }
  void lose_disk(size_t index);
  void swap_addresses(size_t index);

  SimulatedCluster& cluster_;
  Simulator& simulator_;
  InvariantMonitor& monitor_;
  Counters& counters_;
  Counters& aimed_counts_;
  RandomSource random_;
  SiteSupervisor supervisor_;
  HostOptions healthy_options_;
  size_t max_site_count_;
  Duration max_fault_duration_;
  double aim_probability_;
  std::vector<FaultKind> kinds_;
  /// For each fault point, how often it has yet to be reached until a fault; 0 if none is aimed at it.
  absl::flat_hash_map<std::string, uint32_t> countdowns_;
  uint32_t max_aimed_count_;
  /// By the first part of a fault point's name, so that the layers with many fault points do not get all the faults.
  Counters aimed_counts_by_group_;
  std::set<TaskValueObserver::Role> corrupted_roles_;
  std::map<size_t, BrokenWorkers> broken_workers_;  ///< By site index.
  std::map<std::pair<ProgramUid, FrameId>, std::multiset<SiteId>> failure_sites_;
  bool is_shard_loss_permitted_ = false;
  TimePoint last_undo_time_;
  bool is_healed_ = false;
};

}  // namespace neap::faults
