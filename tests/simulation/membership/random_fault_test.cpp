// Random faults with all safety checks on; then the faults stop, and the cluster must become stable and stay so.
//
// NEAP_FIRST_SEED and NEAP_SEED_COUNT select other seeds.
#include <fmt/format.h>

#include <cstdlib>
#include <optional>

#include "membership_cluster.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

class RandomFaultRun {
 public:
  explicit RandomFaultRun(uint64_t seed)
      : cluster_(seed, 2 + seed % 9, {.sync_latency = seed % 4 == 0 ? 40ms : 1ms}),
        simulator_(cluster_.get_simulator()),
        old_disks_(cluster_.get_site_count()) {}

  void run_scenario() {
    ASSERT_TRUE(cluster_.wait_until_stable());
    simulator_.run_for(1s);
    for (size_t index = 0; index < old_disks_.size(); ++index) {
      old_disks_[index] = cluster_.get_host(index).get_disk();
    }
    simulator_.set_fault_point_hook([this](SimulatedHost& host, std::string_view /*name*/) {
      if (draw_index(60) == 0) {
        interrupt_host(host);
      }
    });
    for (int step = 0; step < 120; ++step) {
      inject_fault();
      start_reads();
      simulator_.run_for(simulator_.generate_duration(draw_index(3) == 0 ? 3s : 20ms));
    }
    simulator_.set_fault_point_hook([](SimulatedHost& /*host*/, std::string_view /*name*/) {});
    expect_recovery();
  }

  const Simulator& get_simulator() const { return simulator_; }
  uint64_t get_view_count() const { return cluster_.get_latest_view().number; }

 private:
  size_t draw_index(size_t count) { return simulator_.generate_random() % count; }
  SimulatedHost& draw_host() { return cluster_.get_host(draw_index(cluster_.get_site_count())); }

  void interrupt_host(SimulatedHost& host) {
    switch (draw_index(4)) {
      case 0:
        return host.crash_process();
      case 1:
        return host.cut_power();
      case 2:
        return host.pause_process();
      default:
        return simulator_.isolate_host(host);
    }
  }

  void inject_fault() {
    SimulatedHost& host = draw_host();
    switch (draw_index(14)) {
      case 0:
      case 1:
        return interrupt_host(host);
      case 2:
        return simulator_.block_link(host, draw_host());
      case 3:
        return simulator_.partition_hosts({&host, &draw_host(), &draw_host()});
      case 4:
        return host.reset_connections(draw_host());
      case 5:
        host.resume_process();
        return cluster_.stop_site(host.get_index());
      case 6:
        return restore_old_disk(host);
      case 7:
        old_disks_[host.get_index()] = host.get_disk();
        return;
      case 8:
        host.crash_process();
        return revive_host(host);
      case 9:
      case 10:
        return simulator_.heal_network();
      case 11:
        return revive_host(host);
      default:
        return revive_all_hosts();
    }
  }

  /// One old disk at a time is tolerated. It is current again once its site has rejoined and synced that.
  void restore_old_disk(SimulatedHost& host) {
    if (old_disk_index_) {
      const SimulatedHost& previous = cluster_.get_host(*old_disk_index_);
      if (!previous.is_running() || !cluster_.get_service(*old_disk_index_).is_member()) {
        return;
      }
      simulator_.run_for(200ms);
      if (!previous.is_running() || previous.is_paused()) {
        return;
      }
    }
    old_disk_index_ = host.get_index();
    host.crash_process();
    host.get_disk() = old_disks_[host.get_index()];
    revive_host(host);
  }

  void revive_host(SimulatedHost& host) {
    host.resume_process();
    if (!host.is_running()) {
      cluster_.start_site(host.get_index());
    }
  }

  void revive_all_hosts() {
    for (size_t index = 0; index < cluster_.get_site_count(); ++index) {
      revive_host(cluster_.get_host(index));
    }
  }

  void start_reads() {
    for (const size_t index : cluster_.get_running_indexes()) {
      if (draw_index(3) == 0 && !cluster_.get_host(index).is_paused()) {
        cluster_.start_checked_read(index);
      }
    }
  }

  void expect_recovery() {
    simulator_.heal_network();
    // Sites that are still leaving exit, and start again.
    ASSERT_TRUE(cluster_.wait_until([this] {
      revive_all_hosts();
      return cluster_.describe_instability().empty();
    })) << cluster_.describe_instability();
    simulator_.run_for(20s);
    ASSERT_TRUE(cluster_.wait_until_stable(0s));
    const uint64_t view_number = cluster_.get_latest_view().number;
    simulator_.run_for(10s);
    EXPECT_EQ(cluster_.get_latest_view().number, view_number);
    for (const size_t index : cluster_.get_running_indexes()) {
      EXPECT_EQ(cluster_.get_pending_read_count(index), 0);
    }
  }

  MembershipCluster cluster_;
  Simulator& simulator_;
  std::vector<SimulatedDisk> old_disks_;
  std::optional<size_t> old_disk_index_;
};

uint64_t read_environment_number(const char* name, uint64_t default_value) {
  const char* text = std::getenv(name);
  return text == nullptr ? default_value : std::stoull(text);
}

TEST(MembershipRandomFaults, ViewsAgreeAndProgressResumes) {
  const uint64_t first_seed = read_environment_number("NEAP_FIRST_SEED", 1);
  const uint64_t seed_count = read_environment_number("NEAP_SEED_COUNT", 300);
  Simulator::FaultPointCounts counts;
  uint64_t view_count = 0;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    RandomFaultRun run(seed);
    run.run_scenario();
    view_count += run.get_view_count();
    for (const auto& [name, count] : run.get_simulator().get_fault_point_counts()) {
      counts[name] += count;
    }
  }
  fmt::print("views: {}\n", view_count);
  for (const auto& [name, count] : counts) {
    fmt::print("{}: {}\n", name, count);
  }
}

TEST(MembershipRandomFaults, RemovedLeaderBecomesAVoterAgain) { RandomFaultRun(1297).run_scenario(); }

TEST(MembershipRandomFaults, SeedReproducesRun) {
  RandomFaultRun first(7);
  RandomFaultRun second(7);
  first.run_scenario();
  second.run_scenario();
  EXPECT_EQ(first.get_simulator().get_trace_hash(), second.get_simulator().get_trace_hash());
}

}  // namespace
}  // namespace neap
