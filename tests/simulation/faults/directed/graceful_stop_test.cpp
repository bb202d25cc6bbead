// With no crash, no order of leaves and returns stalls the cluster or rolls a program back.
#include "faults/random_source.h"
#include "monitored_cluster.h"

namespace neap::faults {
namespace {

using namespace std::chrono_literals;

void stop_sites(SimulatedCluster& cluster, const std::vector<size_t>& indexes) {
  for (const size_t index : indexes) {
    cluster.stop_site(index);
  }
  for (const size_t index : indexes) {
    ASSERT_TRUE(cluster.wait_until_exited(index, 5min)) << cluster.get_site(index).describe_wait();
  }
}

void restart_sites(SimulatedCluster& cluster, const std::vector<size_t>& indexes) {
  for (const size_t index : indexes) {
    cluster.restart_site(index);
  }
}

/// Its tasks are logged if SiteLimits::flush_run_time_per_byte is high.
ProgramCase start_ring(MonitoredCluster& cluster, int step_count) {
  return cluster.start_program("hashed_ring", {"8", "4000", "300", std::to_string(step_count)});
}

TEST(GracefulStop, TwoOfThreeVotersLeaveWhileSuccessorsJoin) {
  for (uint64_t seed = 0; seed < 120; ++seed) {
    SCOPED_TRACE(seed);
    MonitoredCluster cluster(make_cluster_options(3, 1ms, seed));
    cluster.get_client().put_item("saved", "value");
    cluster.stop_site(2);
    cluster.run_for(seed % 2 * 50ms);
    cluster.stop_site(1);
    cluster.run_for(seed * seed * 150us);
    cluster.add_site();
    const size_t index = cluster.add_site();
    ASSERT_TRUE(cluster.wait_until_stable(30s)) << cluster.get_site(index).describe_wait();
    EXPECT_EQ(get_item(cluster.add_client({index}), "saved"), "value");
  }
}

TEST(GracefulStop, LateSuccessorsNeedOnlyTheReturnOfTheNamedLeavers) {
  for (auto delay = 2000ms; delay < 9s; delay += 70ms) {
    SCOPED_TRACE(delay.count());
    MonitoredCluster cluster(make_cluster_options(3, 1ms, delay.count()));
    cluster.get_client().put_item("saved", "value");
    cluster.stop_site(2);
    cluster.stop_site(1);
    cluster.run_for(delay);
    cluster.add_site();
    const size_t index = cluster.add_site();
    cluster.run_for(1min);
    const std::vector<std::string> addresses = cluster.add_client({0}).get_status().awaited_addresses;
    for (const size_t leaver : {1, 2}) {
      if (std::ranges::count(addresses, cluster.get_host(leaver).get_address()) > 0) {
        cluster.restart_site(leaver);
      }
    }
    ASSERT_TRUE(cluster.wait_until_stable(30s)) << cluster.get_site(index).describe_wait();
    EXPECT_EQ(get_item(cluster.add_client({index}), "saved"), "value");
  }
}

TEST(GracefulStop, LeaverWaitsForABrieflyPausedSuccessor) {
  for (size_t paused_index = 0; paused_index < 2; ++paused_index) {
    MonitoredCluster cluster(make_cluster_options(3, 1ms));
    cluster.get_host(paused_index).pause_process();
    cluster.stop_site(2);
    cluster.run_for(12s);
    cluster.get_host(paused_index).resume_process();
    ASSERT_TRUE(cluster.wait_until_exited(2));
    EXPECT_EQ(cluster.get_simulator().get_fault_point_count("site.replicas_closing"), 0);
  }
}

TEST(GracefulStop, StatusNamesTheMemberThatASoleVoterAwaits) {
  SimulatedCluster cluster({.site_count = 1});
  Simulator& simulator = cluster.get_simulator();
  ASSERT_TRUE(simulator.run_until([&] { return cluster.get_site(0).is_member(); }, 10s));
  const uint64_t proposal_count = simulator.get_fault_point_count("membership.view_proposed");
  cluster.add_site();
  ASSERT_TRUE(simulator.run_until(
      [&] { return simulator.get_fault_point_count("membership.view_proposed") > proposal_count; }, 10s));
  cluster.get_host(1).cut_power();
  simulator.run_for(1min);
  cluster.restart_site(0);
  EXPECT_THAT(cluster.add_client({0}).get_status().awaited_addresses, testing::ElementsAre("site1:7000"));
}

TEST(GracefulStop, LastTwoSitesRestartWithoutAnEarlierLeaver) {
  for (uint64_t seed = 0; seed < 24; ++seed) {
    SCOPED_TRACE(seed);
    MonitoredCluster cluster(make_cluster_options(3, 1ms, seed));
    stop_sites(cluster, {seed % 3});
    cluster.get_client().put_item("saved", "value");
    const std::vector<size_t> indexes{(seed + 1) % 3, (seed + 2) % 3};
    if (seed % 2 == 0) {
      stop_sites(cluster, indexes);
    } else {
      stop_sites(cluster, {indexes[0]});
      stop_sites(cluster, {indexes[1]});
    }
    restart_sites(cluster, indexes);
    ASSERT_TRUE(cluster.wait_until_stable(30s));
    EXPECT_EQ(get_item(cluster.get_client(), "saved"), "value");
  }
}

TEST(GracefulStop, TwoRemainingSitesResumeAfterCrashes) {
  for (size_t leaver = 0; leaver < 3; ++leaver) {
    MonitoredCluster cluster(make_cluster_options(3, 1ms, leaver));
    stop_sites(cluster, {leaver});
    cluster.get_client().put_item("saved", "value");
    const size_t first = (leaver + 1) % 3;
    const size_t second = (leaver + 2) % 3;
    for (const auto& indexes : std::vector<std::vector<size_t>>{{first}, {second}, {first, second}}) {
      restart_sites(cluster, indexes);
      ASSERT_TRUE(cluster.wait_until_stable(30s));
      EXPECT_EQ(get_item(cluster.get_client(), "saved"), "value");
    }
  }
}

TEST(GracefulStop, LeaversWaitForVotersWithSlowDisks) {
  SimulatedClusterOptions options = make_cluster_options(5, 1ms);
  options.configure_site = [](size_t index, MembershipOptions& site) { site.is_always_on = index < 2; };
  MonitoredCluster cluster(options);
  const std::string value(size_t{1} << 20U, 'v');
  for (int index = 0; index < 32; ++index) {
    cluster.get_client().put_item(std::to_string(index), value);
  }
  options.host.disk_bytes_per_s = 1e6;
  for (size_t index = 2; index < 5; ++index) {
    cluster.get_host(index).set_options(options.host);
  }
  stop_sites(cluster, {0, 1});
  EXPECT_EQ(cluster.get_simulator().get_fault_point_count("site.replicas_closing"), 0);
  ASSERT_TRUE(cluster.wait_until_stable());
  EXPECT_TRUE(get_item(cluster.get_client(), "0") == value);
}

TEST(GracefulStop, SitesThatSaveSlowlyAreAwaited) {
  SimulatedClusterOptions options = make_cluster_options(9, 100ms);
  MonitoredCluster cluster(options);
  const ProgramCase program = cluster.start_program("stencil", {"36", "10", "100"});
  cluster.run_for(5s);
  std::vector<size_t> voters;
  std::vector<size_t> slow_sites;
  HostOptions slow_options = options.host;
  slow_options.sync_latency = 30s;
  for (size_t index = 0; index < cluster.get_site_count(); ++index) {
    if (cluster.get_view().is_voter(cluster.get_site(index).get_report().process.site)) {
      voters.push_back(index);
    } else {
      slow_sites.push_back(index);
      cluster.get_host(index).set_options(slow_options);
      cluster.stop_site(index);
    }
  }
  stop_sites(cluster, voters);
  for (const size_t index : slow_sites) {
    ASSERT_TRUE(cluster.wait_until_exited(index, 5min));
    cluster.get_host(index).set_options(options.host);
  }
  restart_sites(cluster, voters);
  cluster.run_for(5min);
  restart_sites(cluster, slow_sites);
  cluster.expect_single_machine_result(program);
}

/// Random sites leave and return, with or without workers and with fast or slow disks, and new sites join.
void run_leaves_and_joins(uint64_t seed, Duration max_return_interval = 5s) {
  RandomSource random(seed);
  bool are_workers_required = true;
  SimulatedClusterOptions options = make_cluster_options(2 + seed % 6, 100ms, seed);
  options.host.limits.flush_run_time_per_byte = 1ms;
  options.configure_site = [&](size_t /*index*/, MembershipOptions& site) {
    site.worker_count = are_workers_required || random.draw_chance(0.3) ? 1 : 0;
  };
  MonitoredCluster cluster(options);
  cluster.get_client().put_item("saved", "value");
  const ProgramCase program = start_ring(cluster, 150);
  are_workers_required = false;
  const auto restart_stopped_sites = [&](double probability) {
    for (size_t index = 0; index < cluster.get_site_count(); ++index) {
      if (!cluster.is_running(index) && random.draw_chance(probability)) {
        cluster.restart_site(index);
        cluster.run_for(random.draw_value<Duration>({0ms, 10ms, max_return_interval}));
      }
    }
  };
  for (int episode = 0; episode < 4; ++episode) {
    cluster.run_for(random.draw_value({200ms, 3000ms, 12'000ms}));
    const double leave_probability = random.draw_value({0.3, 0.7, 1.0});
    const Duration leave_interval = random.draw_value({0ms, 20ms, 1000ms});
    std::vector<size_t> leavers;
    for (size_t index = 0; index < cluster.get_site_count(); ++index) {
      HostOptions host_options = options.host;
      host_options.sync_latency = random.draw_value({1ms, 1ms, 30ms, 700ms});
      cluster.get_host(index).set_options(host_options);
      if (cluster.is_running(index) && random.draw_chance(leave_probability)) {
        cluster.stop_site(leavers.emplace_back(index));
        cluster.run_for(leave_interval);
      }
    }
    if (random.draw_chance(0.3)) {
      cluster.add_site();
    }
    for (const size_t index : leavers) {
      ASSERT_TRUE(cluster.wait_until_exited(index, 5min)) << cluster.get_site(index).describe_wait();
    }
    restart_stopped_sites(random.draw_value({0.5, 1.0}));
  }
  restart_stopped_sites(1.0);
  are_workers_required = true;
  cluster.add_site();
  ASSERT_TRUE(cluster.wait_until_stable(10min));
  for (size_t index = 0; index < cluster.get_site_count(); ++index) {
    cluster.get_host(index).set_options(options.host);
  }
  EXPECT_EQ(cluster.get_client().wait_for_program(program.id, 1h).rollback_count, 0);
  cluster.expect_single_machine_result(program);
  EXPECT_EQ(get_item(cluster.get_client(), "saved"), "value");
}

class LeavesAndJoins : public testing::TestWithParam<uint64_t> {};

TEST_P(LeavesAndJoins, RollNoProgramBack) {
  constexpr uint64_t kSeedCount = 12;
  for (uint64_t seed = GetParam() * kSeedCount; seed < (GetParam() + 1) * kSeedCount; ++seed) {
    SCOPED_TRACE(seed);
    run_leaves_and_joins(seed);
  }
}

// The last sites leave without a quorum, and sites stay away for longer than a suspect one is awaited.
TEST_P(LeavesAndJoins, LongAbsencesRollNoProgramBack) {
  constexpr uint64_t kFirstSeed = 1000;
  constexpr uint64_t kSeedCount = 6;
  for (uint64_t index = GetParam() * kSeedCount; index < (GetParam() + 1) * kSeedCount; ++index) {
    SCOPED_TRACE(kFirstSeed + index);
    run_leaves_and_joins(kFirstSeed + index, 4min);
  }
}

INSTANTIATE_TEST_SUITE_P(GracefulStop, LeavesAndJoins, testing::Range<uint64_t>(0, 10));

}  // namespace
}  // namespace neap::faults
