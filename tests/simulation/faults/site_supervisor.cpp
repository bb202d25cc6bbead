#include "faults/site_supervisor.h"

namespace neap::faults {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 50ms;
/// Long enough for the slowest disk to sync what made the cluster stable.
constexpr Duration kRepairMargin = 1s;

}  // namespace

SiteSupervisor::SiteSupervisor(SimulatedCluster& cluster, InvariantMonitor& monitor, Counters& counters, uint64_t seed,
                               bool is_disk_loss_unlimited)
    : cluster_(cluster),
      simulator_(cluster.get_simulator()),
      monitor_(monitor),
      counters_(counters),
      random_(seed),
      is_disk_loss_unlimited_(is_disk_loss_unlimited),
      poll_timer_(simulator_) {
  if (is_disk_loss_unlimited_) {
    monitor_.set_erasure_handler([this] { end_erased_cluster(); });
  }
  poll_sites();
  copy_first_disk();
}

void SiteSupervisor::end_erased_cluster() {
  for (size_t index = 0; index < cluster_.get_site_count(); ++index) {
    sites_[index].is_destroyed = true;
    cluster_.get_host(index).cut_power();
  }
  ++counters_["scenario.cluster_erased"];
}

void SiteSupervisor::copy_first_disk() {
  if (!cluster_.is_running(0) || cluster_.get_site(0).get_view().number == 0) {
    first_disk_timer_.start(1ms, [this] { copy_first_disk(); });
  } else if (cluster_.get_site(0).get_view().voters.size() == 1) {
    sites_[0].old_disk = SimulatedDisk{cluster_.get_host(0).get_disk().records};
    ++counters_["scenario.sole_voter_disk_copied"];
  }
}

void SiteSupervisor::poll_sites() {
  for (size_t index = 0; index < cluster_.get_site_count(); ++index) {
    restart_if_due(index);
    sites_[index].was_admitted |= cluster_.is_running(index) && cluster_.get_site(index).is_member();
    std::optional<SimulatedDisk>& old_disk = sites_[index].old_disk;
    if (cluster_.is_running(index) && cluster_.get_site(index).get_view().number > 0 &&
        !cluster_.get_host(index).get_disk().records.empty() && random_.draw_chance(old_disk ? 0.002 : 0.3)) {
      old_disk = SimulatedDisk{cluster_.get_host(index).get_disk().records};
    }
  }
  update_damage();
  poll_timer_.start(kPollInterval, [this] { poll_sites(); });
}

void SiteSupervisor::set_downtime(size_t index, Duration downtime) {
  sites_[index].downtime = downtime;
  restart_if_due(index);
  simulator_.schedule_timer(downtime, [this, index] { restart_if_due(index); });
}

void SiteSupervisor::restart_if_due(size_t index) {
  if (duplicate_ && !(cluster_.is_running(duplicate_->index) && cluster_.is_running(duplicate_->original_index))) {
    end_duplicate();
  }
  SiteState& site = sites_[index];
  if (cluster_.is_running(index) || site.is_destroyed) {
    return;
  }
  site.exit_time = site.exit_time.value_or(simulator_.get_time());
  if (simulator_.get_time() < *site.exit_time + site.downtime) {
    return;
  }
  SimulatedDisk& disk = cluster_.get_host(index).get_disk();
  disk.is_full = false;
  if (site.old_disk && random_.draw_chance(0.3)) {
    site.old_disk = SimulatedDisk{disk.records};  // After a leave, it has the marks of gracefully closed replicas.
  }
  site.exit_time.reset();
  site.was_admitted = false;
  try {
    cluster_.restart_site(index);
    site.downtime = {};
  } catch (const StorageError&) {
    cluster_.kill_site(index);
    ++counters_["fault.corrupt_disk_refused"];
  }
  disk.is_corrupt = false;
}

void SiteSupervisor::restart_all_sites() {
  pending_loss_index_.reset();
  for (size_t index = 0; index < cluster_.get_site_count(); ++index) {
    // The first sites stay, because they are all that some clients know.
    if (index >= 3 && damaged_index_ != index && is_released(index) && random_.draw_chance(0.5)) {
      sites_[index].is_destroyed = true;
    }
    set_downtime(index, {});
    // The original of an admitted clone waits until the clone's machine refuses a connection, which needs power.
    if (SimulatedHost& host = cluster_.get_host(index); sites_[index].has_run_clone && !host.is_powered()) {
      host.start_process();
      host.crash_process();
    }
  }
}

bool SiteSupervisor::is_released(size_t index) {
  return !cluster_.is_running(index) && sites_[index].was_admitted &&
         std::ranges::all_of(monitor_.get_newest_view().sites, [&](const auto& member) {
           return monitor_.find_site_index(member.first).value_or(index) != index;
         });
}

void SiteSupervisor::duplicate_site(size_t index, bool copies_disk) {
  if (damaged_index_ || is_disk_loss_unlimited_ || !cluster_.is_running(index) || !sites_[index].was_admitted) {
    return;
  }
  const size_t new_index = cluster_.add_site();
  cluster_.kill_site(new_index);
  if (copies_disk) {
    cluster_.get_host(new_index).get_disk().records = cluster_.get_host(index).get_disk().records;
  } else {
    cluster_.get_host(new_index).set_advertised_address(cluster_.get_host(index).get_address());
  }
  cluster_.restart_site(new_index);
  duplicate_ = {index, new_index, copies_disk};
  damaged_index_ = index;  // If the copy is admitted, the original disk becomes an old one.
  last_unstable_time_ = simulator_.get_time();
  ++counters_[copies_disk ? "fault.disk_cloned" : "fault.address_duplicated"];
}

void SiteSupervisor::end_duplicate() {
  const auto [original_index, index, has_disk_copy] = *std::exchange(duplicate_, {});
  SimulatedHost& host = cluster_.get_host(index);
  host.crash_process();
  host.set_advertised_address(host.get_address());
  if (has_disk_copy) {
    // Each machine is a seed of the others, and a restarted sole voter waits for all of its seeds.
    sites_[index].is_destroyed = monitor_.get_newest_view().voters.size() > 1;
    sites_[index].has_run_clone = true;
    sites_[index].old_disk.reset();
    host.get_disk() = {};
    monitor_.handle_disk_rollback(original_index);
    monitor_.handle_disk_replacement(index);
  }
}

void SiteSupervisor::swap_disks(size_t first_index, size_t second_index) {
  if (first_index == second_index || damaged_index_ || sites_[first_index].is_destroyed ||
      sites_[second_index].is_destroyed) {
    return;
  }
  for (const size_t index : {first_index, second_index}) {
    cluster_.kill_site(index);
    monitor_.handle_disk_replacement(index);
  }
  std::swap(cluster_.get_host(first_index).get_disk().records, cluster_.get_host(second_index).get_disk().records);
  std::swap(sites_[first_index].old_disk, sites_[second_index].old_disk);
}

void SiteSupervisor::restore_old_disk(size_t index) {
  const std::optional<SimulatedDisk>& old_disk = sites_[index].old_disk;
  if (damaged_index_ || !old_disk) {
    return;
  }
  cluster_.kill_site(index);
  cluster_.get_host(index).get_logger().info("fault: old disk");
  cluster_.get_host(index).get_disk() = *old_disk;
  monitor_.handle_disk_rollback(index);
  monitor_.handle_disk_replacement(index);
  damaged_index_ = index;
  last_unstable_time_ = simulator_.get_time();
  ++counters_["fault.old_disk_restored"];
}

void SiteSupervisor::lose_disk(size_t index) {
  if (is_disk_loss_unlimited_) {
    destroy_disk(index);
  } else {
    pending_loss_index_ = index;
    update_damage();
  }
}

void SiteSupervisor::update_damage() {
  if (damaged_index_ && !(cluster_.is_running(*damaged_index_) && cluster_.is_stable())) {
    last_unstable_time_ = simulator_.get_time();
  } else if (damaged_index_ && simulator_.get_time() > last_unstable_time_ + kRepairMargin) {
    damaged_index_.reset();
    is_repairing_loss_ = false;
  }
  if (pending_loss_index_ && is_loss_covered()) {
    const size_t index = *std::exchange(pending_loss_index_, {});
    destroy_disk(index);
    damaged_index_ = sites_[index].is_destroyed ? cluster_.get_site_count() - 1 : index;
    last_unstable_time_ = simulator_.get_time();
    is_repairing_loss_ = true;
  }
}

void SiteSupervisor::postpone_disk_loss() { earliest_loss_time_ = simulator_.get_time() + kRepairMargin; }

bool SiteSupervisor::is_loss_covered() {
  size_t running_count = 0;
  for (size_t index = 0; index < cluster_.get_site_count(); ++index) {
    if (cluster_.get_host(index).get_disk().is_full) {
      return false;
    }
    running_count += cluster_.is_running(index) ? 1 : 0;
  }
  return !damaged_index_ && running_count >= 3 && cluster_.is_stable() && simulator_.get_time() >= earliest_loss_time_;
}

void SiteSupervisor::destroy_disk(size_t index) {
  SiteState& site = sites_[index];
  if (site.is_destroyed) {
    return;
  }
  SimulatedHost& host = cluster_.get_host(index);
  site.is_destroyed = random_.draw_chance(0.5);
  site.old_disk.reset();
  host.cut_power();
  host.get_logger().info("fault: {} destroyed", site.is_destroyed ? "machine" : "disk");
  host.get_disk() = {};
  monitor_.handle_disk_loss(index);
  if (site.is_destroyed) {
    cluster_.add_site();
  }
  ++counters_["fault.disk_destroyed"];
}

}  // namespace neap::faults
