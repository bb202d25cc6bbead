// Voters whose disks are old or lost, with the saved data that depends on them.
#include "client/recovery_operations.h"
#include "monitored_cluster.h"

namespace neap::faults {
namespace {

using namespace std::chrono_literals;

/// Returns the first site's disk from before any other site joined. The cluster then holds a saved item.
SimulatedDisk form_cluster(SimulatedCluster& cluster) {
  EXPECT_TRUE(cluster.get_simulator().run_until([&] { return cluster.get_site(0).is_member(); }, 10s));
  SimulatedDisk old_disk{cluster.get_host(0).get_disk().records};
  EXPECT_TRUE(cluster.wait_until_stable());
  cluster.add_client().put_item("saved", "value");
  cluster.get_simulator().run_for(1s);
  return old_disk;
}

void expect_saved_item(SimulatedCluster& cluster, size_t site_index) {
  EXPECT_EQ(get_item(cluster.add_client({site_index}), "saved"), "value");
}

void cut_all_power(SimulatedCluster& cluster) {
  for (size_t index = 0; index < cluster.get_site_count(); ++index) {
    cluster.get_host(index).cut_power();
  }
}

void restart_with_disk(SimulatedCluster& cluster, size_t index, const SimulatedDisk& disk) {
  cluster.kill_site(index);
  cluster.get_host(index).get_disk() = disk;
  cluster.restart_site(index);
}

void use_first_site_as_only_seed(size_t /*index*/, MembershipOptions& options) { options.seed_addresses.resize(1); }

TEST(OldFirstDisk, OneRemainingDiskAtASeedPreventsASecondHistory) {
  SimulatedCluster cluster({.site_count = 3});
  const SimulatedDisk old_disk = form_cluster(cluster);
  cut_all_power(cluster);
  restart_with_disk(cluster, 0, old_disk);
  restart_with_disk(cluster, 1, {});
  cluster.get_simulator().run_for(1min);
  EXPECT_THAT(cluster.get_site(0).describe_wait(), testing::HasSubstr("waits for site2:7000 to confirm"));
  cluster.restart_site(2);
  cluster.get_simulator().run_for(1min);
  EXPECT_THAT(cluster.get_site(0).describe_wait(), testing::HasSubstr("a quorum of the voters"));
}

TEST(OldFirstDisk, OneEmptyDiskDoesNotConfirmAtTwoAddresses) {
  SimulatedCluster cluster({.site_count = 3});
  const SimulatedDisk old_disk = form_cluster(cluster);
  cut_all_power(cluster);
  restart_with_disk(cluster, 0, old_disk);
  restart_with_disk(cluster, 1, {});
  cluster.get_simulator().run_for(15s);
  cluster.kill_site(1);
  std::swap(cluster.get_host(1).get_disk().records, cluster.get_host(2).get_disk().records);
  cluster.restart_site(2);
  cluster.get_simulator().run_for(1min);
  EXPECT_THAT(cluster.get_site(0).describe_wait(), testing::HasSubstr("waits for site1:7000 to confirm"));
}

TEST(OldFirstDisk, ConfirmationIsVoidOnceItsSenderLearnsANewerView) {
  SimulatedCluster cluster({.site_count = 3});
  Simulator& simulator = cluster.get_simulator();
  const SimulatedDisk old_disk = form_cluster(cluster);
  cut_all_power(cluster);
  restart_with_disk(cluster, 0, old_disk);
  restart_with_disk(cluster, 1, {});
  simulator.run_for(15s);
  simulator.isolate_host(cluster.get_host(0));
  cluster.restart_site(2);
  ASSERT_TRUE(simulator.run_until([&] { return cluster.get_site(1).get_last_known_view().voters.size() == 3; }, 1min));
  cluster.get_host(2).cut_power();
  simulator.run_for(1min);
  simulator.heal_network();
  simulator.isolate_host(cluster.get_host(1));
  restart_with_disk(cluster, 2, {});
  simulator.run_for(1min);
  EXPECT_THAT(cluster.get_site(0).describe_wait(), testing::HasSubstr("waits for site1:7000 to confirm"));
}

TEST(OldFirstDisk, ClusterIsErasedIfNoSeedHasItsDisk) {
  SimulatedCluster cluster({.site_count = 3});
  Counters counters;
  InvariantMonitor monitor(cluster, counters);
  bool is_erased = false;
  monitor.set_erasure_handler([&] { is_erased = true; });
  cluster.get_simulator().set_fault_point_hook(std::bind_front(&InvariantMonitor::handle_fault_point, &monitor));
  const SimulatedDisk old_disk = form_cluster(cluster);
  cut_all_power(cluster);
  restart_with_disk(cluster, 0, old_disk);
  restart_with_disk(cluster, 1, {});
  restart_with_disk(cluster, 2, {});
  EXPECT_TRUE(cluster.get_simulator().run_until([&] { return is_erased; }, 1min));
}

TEST(OldFirstDisk, SiteWithNoOtherSeedDiscardsItsOwnViews) {
  for (const size_t site_count : {2, 3, 7}) {
    SCOPED_TRACE(site_count);
    SimulatedCluster cluster({.site_count = site_count, .configure_site = use_first_site_as_only_seed});
    const SimulatedDisk old_disk = form_cluster(cluster);
    cluster.get_simulator().isolate_host(cluster.get_host(0));
    restart_with_disk(cluster, 0, old_disk);
    cluster.get_simulator().run_for(1s);
    ASSERT_TRUE(cluster.get_site(0).is_member());
    cluster.get_simulator().heal_network();
    ASSERT_TRUE(cluster.wait_until_stable());
    EXPECT_TRUE(cluster.get_site(0).get_view() == cluster.get_site(1).get_view());
    expect_saved_item(cluster, 0);
  }
}

/// Starts a second history from `old_disk`, and expects the first, which holds the saved item, to ignore it.
void expect_separate_histories(SimulatedCluster& cluster, const SimulatedDisk& old_disk,
                               bool recovers_second_history = false) {
  cluster.kill_site(0);
  ASSERT_TRUE(cluster.wait_until_stable());
  const size_t new_index = cluster.add_site();
  const size_t old_index = new_index - 1;
  cluster.get_simulator().partition_hosts({&cluster.get_host(0), &cluster.get_host(new_index)});
  restart_with_disk(cluster, 0, old_disk);
  for (int count = 0; count < 30; ++count) {
    cluster.get_simulator().run_for(2s);
    cluster.restart_site(new_index);
  }
  if (recovers_second_history) {
    cluster.get_host(new_index).cut_power();
    cluster.get_simulator().run_for(10s);
    SimulatedClient& client = cluster.add_client({0});
    recover_cluster(client, plan_recovery(client));
    ASSERT_FALSE(cluster.get_site(0).get_view().recovery.excluded_sites.empty());
  }
  const View first_view = cluster.get_site(old_index).get_view();
  ASSERT_GT(cluster.get_site(0).get_view().number, first_view.number);
  cluster.get_simulator().heal_network();
  cluster.get_simulator().run_for(1min);
  EXPECT_TRUE(cluster.get_site(old_index).get_view() == first_view);
  expect_saved_item(cluster, old_index);
  cluster.restart_site(old_index);  // It dials its seed, which is in the second history.
  cluster.get_simulator().run_for(1min);
  EXPECT_EQ(cluster.get_site(old_index).get_last_known_view().history_id, first_view.history_id);
}

TEST(OldFirstDisk, SecondHistoryNeverReplacesTheFirst) {
  SimulatedCluster cluster({.site_count = 3, .configure_site = use_first_site_as_only_seed});
  expect_separate_histories(cluster, form_cluster(cluster));
}

TEST(OldFirstDisk, RecoveryOfASecondHistoryNeverReplacesTheFirst) {
  SimulatedCluster cluster({.site_count = 3, .configure_site = use_first_site_as_only_seed});
  expect_separate_histories(cluster, form_cluster(cluster), true);
}

TEST(OldFirstDisk, SecondHistoryAfterARecoveryNeverReplacesTheFirst) {
  SimulatedCluster cluster({.site_count = 2});
  ASSERT_TRUE(cluster.wait_until_stable());
  cluster.get_host(1).cut_power();
  cluster.get_simulator().run_for(10s);
  SimulatedClient& client = cluster.add_client({0});
  recover_cluster(client, plan_recovery(client));
  cluster.get_simulator().run_for(10s);
  const SimulatedDisk old_disk{cluster.get_host(0).get_disk().records};
  cluster.add_site();
  cluster.add_site();
  ASSERT_TRUE(cluster.wait_until_stable());
  client.put_item("saved", "value");
  expect_separate_histories(cluster, old_disk);
}

/// Destroys the disk of one of three voters. The others leave `leave_interval` apart, and all three return.
void restart_after_disk_loss(size_t lost_index, Duration first_leave_delay, Duration leave_interval, uint64_t seed) {
  MonitoredCluster cluster(make_cluster_options(3, 1ms, seed));
  cluster.get_client().put_item("saved", "value");
  cluster.get_host(lost_index).cut_power();
  cluster.get_host(lost_index).get_disk() = {};
  const size_t first_index = (lost_index + 1 + seed % 2) % 3;
  const size_t second_index = 3 - lost_index - first_index;
  cluster.run_for(first_leave_delay);
  cluster.stop_site(first_index);
  cluster.run_for(leave_interval);
  cluster.stop_site(second_index);
  ASSERT_TRUE(cluster.wait_until_exited(first_index) && cluster.wait_until_exited(second_index));
  for (size_t index = 0; index < 3; ++index) {
    cluster.restart_site(index);
  }
  ASSERT_TRUE(cluster.wait_until_stable()) << cluster.get_site(first_index).describe_wait();
  expect_saved_item(cluster, lost_index);
}

TEST(LostVoter, OtherTwoLeaveAndReturn) {
  for (uint64_t seed = 0; seed < 6; ++seed) {
    for (const auto delay : {0ms, 1000ms, 10'000ms}) {
      for (const auto interval : {0ms, 1000ms, 20'000ms}) {
        SCOPED_TRACE(fmt::format("seed {}, delay {} ms, interval {} ms", seed, delay.count(), interval.count()));
        restart_after_disk_loss(seed % 3, delay, interval, seed);
      }
    }
  }
}

TEST(LostVoter, OtherTwoLeaveWhileItsReplacementJoins) {
  for (uint64_t seed = 0; seed < 24; ++seed) {
    SCOPED_TRACE(seed);
    MonitoredCluster cluster(make_cluster_options(3, 1ms, seed));
    cluster.get_client().put_item("saved", "value");
    cluster.get_host(2).cut_power();
    cluster.stop_site(0);
    cluster.stop_site(1);
    cluster.run_for(seed * 5ms);
    restart_with_disk(cluster, 2, {});
    ASSERT_TRUE(cluster.wait_until_exited(0) && cluster.wait_until_exited(1));
    cluster.restart_site(0);
    cluster.restart_site(1);
    ASSERT_TRUE(cluster.wait_until_stable()) << cluster.get_site(0).describe_wait();
    expect_saved_item(cluster, 2);
  }
}

TEST(LostVoter, AQuorumReturnsAsALeaverStopsWaitingForIt) {
  for (auto delay = 1500ms; delay < 3200ms; delay += 3ms) {
    SCOPED_TRACE(delay.count());
    MonitoredCluster cluster(make_cluster_options(3, 1ms));
    cluster.get_host(2).cut_power();
    cluster.stop_site(0);
    cluster.stop_site(1);
    ASSERT_TRUE(cluster.wait_until_exited(0) && cluster.wait_until_exited(1));
    cluster.restart_site(0);
    cluster.run_for(5s);
    cluster.stop_site(0);
    cluster.run_for(delay);
    cluster.restart_site(1);
    ASSERT_TRUE(cluster.wait_until_exited(0));
    cluster.restart_site(0);
    restart_with_disk(cluster, 2, {});
    EXPECT_TRUE(cluster.wait_until_stable(30s)) << cluster.get_site(0).describe_wait();
  }
}

/// Pauses the leader of three voters at `fault_point` while it promotes a fourth site. That site then crashes, and a
/// voter loses power. The fourth site restarts `downtime` after the leader has resumed.
void crash_during_promotion(std::string_view fault_point, Duration downtime, uint64_t seed) {
  MonitoredCluster cluster(make_cluster_options(3, 1ms, seed));
  cluster.get_client().put_item("saved", "value");
  const size_t new_index = cluster.add_site();
  const size_t leader_index = cluster.run_to_fault_point(fault_point);
  cluster.get_host(leader_index).pause_process();
  cluster.run_for(1s);
  cluster.get_host(new_index).cut_power();
  const size_t lost_index = (leader_index + 1 + seed % 2) % 3;
  cluster.get_host(lost_index).cut_power();
  cluster.get_host(leader_index).resume_process();
  cluster.run_for(downtime);
  cluster.restart_site(new_index);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_site(new_index).is_member(); }));
  if (fault_point == "membership.voters_proposed") {
    cluster.restart_site(lost_index);  // By then, some durable shards have both replicas on the two failed sites.
  }
  ASSERT_TRUE(cluster.wait_until_stable());
  expect_saved_item(cluster, new_index);
}

TEST(LostVoter, FourthVoterCrashesDuringItsPromotion) {
  for (uint64_t seed = 0; seed < 4; ++seed) {
    for (const char* fault_point : {"membership.learner_awaited", "membership.voters_proposed"}) {
      for (const auto downtime : {0s, 1s, 30s}) {
        SCOPED_TRACE(fmt::format("seed {}, {}, downtime {} s", seed, fault_point, downtime.count()));
        crash_during_promotion(fault_point, downtime, seed);
      }
    }
  }
}

TEST(LostVoter, OtherTwoRestartInTurn) {
  MonitoredCluster cluster(make_cluster_options(3, 1ms));
  cluster.get_client().put_item("saved", "value");
  cluster.get_host(0).cut_power();
  for (const size_t index : {1, 2, 2, 1}) {
    cluster.stop_site(index);
    ASSERT_TRUE(cluster.wait_until_exited(index));
    cluster.restart_site(index);
    ASSERT_TRUE(cluster.wait_until_stable());
    expect_saved_item(cluster, index);
  }
}

TEST(LostVoter, OldDiskWithAClosureFormsNoQuorumWithItsWitness) {
  MonitoredCluster cluster(make_cluster_options(3, 1ms));
  Simulator& simulator = cluster.get_simulator();
  cluster.kill_site(2);  // Otherwise the leaver would give up its vote.
  cluster.stop_site(1);
  ASSERT_TRUE(cluster.wait_until_exited(1));
  const SimulatedDisk closed_disk{cluster.get_host(1).get_disk().records};
  cluster.restart_site(1);
  cluster.restart_site(2);
  ASSERT_TRUE(cluster.wait_until_stable());
  const uint64_t view_number = cluster.get_view().number;
  simulator.isolate_host(cluster.get_host(0));  // The leader is the witness.
  cluster.add_client({2}).put_item("saved", "value");
  cluster.run_for(1min);
  ASSERT_GT(cluster.get_view().number, view_number);
  cluster.get_host(2).cut_power();
  restart_with_disk(cluster, 1, closed_disk);
  cluster.run_for(1min);
  simulator.heal_network();
  cluster.run_for(1min);
  EXPECT_EQ(cluster.get_site(0).get_view().number, view_number);
  EXPECT_GT(simulator.get_fault_point_count("membership.closure_rejected"), 0);
  cluster.restart_site(2);
  ASSERT_TRUE(cluster.wait_until_stable());
  expect_saved_item(cluster, 0);
}

TEST(SimulatedCluster, ScheduledLeaveIsNotStable) {
  MonitoredCluster cluster(make_cluster_options(3, 1ms));
  cluster.stop_site(1);
  EXPECT_FALSE(cluster.is_stable());
}

}  // namespace
}  // namespace neap::faults
