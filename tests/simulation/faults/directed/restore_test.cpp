// Sites and whole clusters that start again from copies of their disks.
#include <gtest/gtest-spi.h>

#include "client/recovery_operations.h"
#include "monitored_cluster.h"

namespace neap::faults {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr size_t kMemberCount = 3;
constexpr size_t kItemCount = 24;

void put_items(SimulatedClient& client, const std::string& value) {
  for (size_t index = 0; index < kItemCount; ++index) {
    client.put_item(std::to_string(index), value);
  }
}

void expect_items(SimulatedClient& client, const std::string& value) {
  for (size_t index = 0; index < kItemCount; ++index) {
    EXPECT_EQ(get_item(client, std::to_string(index)), value);
  }
}

/// With nullopt, it counts the items that are reported as absent.
size_t count_items(SimulatedClient& client, const std::optional<std::string>& value) {
  size_t count = 0;
  for (size_t index = 0; index < kItemCount; ++index) {
    try {
      count += get_item(client, std::to_string(index)) == value ? 1 : 0;
    } catch (const ClientError& error) {
      count += !value && error.get_code() == ClientError::Code::kNotFound ? 1 : 0;
    }
  }
  return count;
}

void restart_with_disk(SimulatedCluster& cluster, size_t index, const SimulatedDisk& disk) {
  cluster.kill_site(index);
  cluster.get_host(index).get_disk() = disk;
  cluster.restart_site(index);
}

void restart_gracefully(SimulatedCluster& cluster, size_t index, int restart_count) {
  for (int count = 0; count < restart_count; ++count) {
    cluster.stop_site(index);
    ASSERT_TRUE(cluster.wait_until_exited(index));
    cluster.restart_site(index);
    cluster.get_simulator().run_for(5s);
  }
}

/// Stops the first kMemberCount sites, and returns their disks.
std::vector<SimulatedDisk> stop_members(SimulatedCluster& cluster) {
  std::vector<SimulatedDisk> disks;
  for (size_t index = 0; index < kMemberCount; ++index) {
    cluster.stop_site(index);
  }
  for (size_t index = 0; index < kMemberCount; ++index) {
    EXPECT_TRUE(cluster.wait_until_exited(index));
    disks.push_back(cluster.get_host(index).get_disk());
  }
  return disks;
}

void restore_members(SimulatedCluster& cluster, const std::vector<SimulatedDisk>& disks) {
  for (size_t index = 0; index < kMemberCount; ++index) {
    cluster.kill_site(index);
  }
  for (size_t index = 0; index < kMemberCount; ++index) {
    restart_with_disk(cluster, index, disks.at(index));
  }
}

/// Returns a backup. The cluster then has a further site, and overwrites the backup's items.
std::vector<SimulatedDisk> outgrow_backup(SimulatedCluster& cluster, int cold_start_count, int leave_count) {
  EXPECT_TRUE(cluster.wait_until_stable());
  put_items(cluster.add_client(), "backup");
  std::vector<SimulatedDisk> backup = stop_members(cluster);
  restore_members(cluster, backup);
  for (int count = 0; count < cold_start_count; ++count) {
    EXPECT_TRUE(cluster.wait_until_stable());
    restore_members(cluster, stop_members(cluster));
  }
  cluster.add_site();
  EXPECT_TRUE(cluster.wait_until_stable());
  restart_gracefully(cluster, kMemberCount, leave_count);
  put_items(cluster.add_client(), "abandoned");
  return backup;
}

// The bits of the seed choose which history is longer, has more branches, and whether the other site has kept running.
TEST(RestoredCluster, IgnoresASiteOfTheAbandonedHistory) {
  for (uint64_t seed = 0; seed < 16; ++seed) {
    SCOPED_TRACE(seed);
    const auto select_count = [seed](unsigned bit, int count) { return (seed >> bit) % 2 == 1 ? count : 0; };
    SimulatedCluster cluster({.seed = seed, .site_count = kMemberCount});
    Simulator& simulator = cluster.get_simulator();
    const std::vector<SimulatedDisk> backup = outgrow_backup(cluster, select_count(0, 2), 4);
    simulator.isolate_host(cluster.get_host(kMemberCount));
    restore_members(cluster, backup);
    for (int count = 0; count < select_count(1, 3); ++count) {
      simulator.run_for(10s);
      restore_members(cluster, stop_members(cluster));
    }
    simulator.run_for(10s);
    restart_gracefully(cluster, 1, select_count(2, 20));
    SimulatedClient& client = cluster.add_client({0, 1, 2});
    expect_items(client, "backup");
    put_items(client, "restored");
    simulator.heal_network();
    if (select_count(3, 1) > 0) {
      cluster.restart_site(kMemberCount);
    }
    simulator.run_for(1min);
    expect_items(client, "restored");
    EXPECT_EQ(client.get_status().sites.size(), kMemberCount);
    if (select_count(3, 1) > 0) {
      EXPECT_THAT(cluster.get_site(kMemberCount).describe_wait(), HasSubstr("different histories"));
    }
    restart_with_disk(cluster, kMemberCount, {});
    EXPECT_TRUE(cluster.wait_until_stable());
  }
}

TEST(RestoredCluster, TwoOldDisksOfAShardWaitForARecovery) {
  SimulatedCluster cluster({.site_count = kMemberCount});
  const std::vector<SimulatedDisk> backup = outgrow_backup(cluster, 0, 0);
  cluster.get_simulator().run_for(15s);
  cluster.restart_site(kMemberCount);
  restore_members(cluster, backup);
  SimulatedClient& client = cluster.add_client({0}, 20s);
  size_t unavailable_count = 0;
  for (size_t index = 0; index < kItemCount; ++index) {
    try {
      EXPECT_EQ(get_item(client, std::to_string(index)), "abandoned");
    } catch (const ClientError& error) {
      EXPECT_EQ(error.get_code(), ClientError::Code::kUnavailable);
      ++unavailable_count;
    }
  }
  EXPECT_GT(unavailable_count, 0);
  const RecoveryPlan plan = plan_recovery(client);
  EXPECT_GT(plan.unverified_shard_count, 0);
  EXPECT_THAT(plan.excluded_addresses, testing::IsEmpty());
  recover_cluster(client, plan);
  ASSERT_TRUE(cluster.wait_until_stable());
  put_items(client, "recovered");
  expect_items(client, "recovered");
}

// An expected failure: journal/bugs/known-n13-latent-disk-damage.md.
TEST(RestoreKnownBug, SnapshotsOfBothRunningReplicasServeNoOldValue) {
  SimulatedCluster cluster({.site_count = kMemberCount});
  ASSERT_TRUE(cluster.wait_until_stable());
  SimulatedClient& client = cluster.add_client({}, 20s);
  put_items(client, "old");
  const std::array snapshots{cluster.get_host(0).get_disk(), cluster.get_host(1).get_disk()};
  put_items(client, "new");
  restart_with_disk(cluster, 0, snapshots[0]);
  restart_with_disk(cluster, 1, snapshots[1]);
  const size_t stale_count = count_items(client, "old");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(stale_count, 0), "stale_count");
}

/// Returns the first site's disk from before any other site joined. The cluster then holds items.
SimulatedDisk form_cluster(SimulatedCluster& cluster) {
  EXPECT_TRUE(cluster.get_simulator().run_until([&] { return cluster.get_site(0).is_member(); }, 10s));
  SimulatedDisk disk = cluster.get_host(0).get_disk();
  EXPECT_TRUE(cluster.wait_until_stable());
  put_items(cluster.add_client(), "saved");
  for (size_t index = 0; index < cluster.get_site_count(); ++index) {
    cluster.get_host(index).cut_power();
  }
  return disk;
}

TEST(OldFirstDisk, CopiedStoreBesideEmptyDisksWaitsForARecovery) {
  SimulatedCluster cluster({.site_count = kMemberCount});
  SimulatedDisk copy = form_cluster(cluster);
  ++copy.file_id;
  restore_members(cluster, {copy, {}, {}});
  cluster.get_simulator().run_for(1min);
  EXPECT_THAT(cluster.get_site(0).describe_wait(), HasSubstr("the data directory is a copy"));
  SimulatedClient& client = cluster.add_client({0});
  const RecoveryPlan plan = plan_recovery(client);
  EXPECT_GE(plan.unverified_shard_count, kCatalogShardCount);
  recover_cluster(client, plan);
  ASSERT_TRUE(cluster.wait_until_stable());
  put_items(client, "new");
}

// An expected failure: journal/bugs/known-n5-erased-cluster.md.
TEST(RestoreKnownBug, SnapshotOfTheFirstDiskBesideEmptyDisksReportsNoItemAsAbsent) {
  SimulatedCluster cluster({.site_count = kMemberCount});
  restore_members(cluster, {form_cluster(cluster), {}, {}});
  const size_t absent_count = count_items(cluster.add_client({}, 20s), std::nullopt);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(absent_count, 0), "absent_count");
}

TEST(OldFirstDisk, RejoinsWithAHigherViewNumberThanTheCluster) {
  SimulatedCluster cluster({.site_count = kMemberCount, .configure_site = [](size_t, MembershipOptions& options) {
                              options.seed_addresses.resize(1);
                            }});
  restart_with_disk(cluster, 0, form_cluster(cluster));
  restart_gracefully(cluster, 0, 30);
  ASSERT_TRUE(cluster.get_site(0).is_member());
  cluster.restart_site(1);
  ASSERT_GT(cluster.get_site(0).get_view().number, cluster.get_site(1).get_last_known_view().number);
  cluster.restart_site(2);
  ASSERT_TRUE(cluster.wait_until_stable());
  expect_items(cluster.add_client({0}), "saved");
}

TEST(ClonedDisk, WaitsForItsPausedOriginal) {
  SimulatedCluster cluster({.site_count = 4});
  ASSERT_TRUE(cluster.wait_until_stable());
  const SimulatedDisk image = cluster.get_host(3).get_disk();
  restart_gracefully(cluster, 3, 1);
  cluster.get_host(3).pause_process();
  const size_t clone_index = cluster.add_site();
  restart_with_disk(cluster, clone_index, image);
  cluster.get_simulator().run_for(1min);
  EXPECT_THAT(cluster.get_site(clone_index).describe_wait(), HasSubstr("an old copy of that of site3:7000"));
  cluster.get_host(3).resume_process();
  ASSERT_TRUE(cluster.wait_until_exited(clone_index));
  EXPECT_TRUE(cluster.wait_until_stable());
  EXPECT_TRUE(cluster.is_running(3));
}

// An expected failure: journal/bugs/known-n45-cloned-directory.md.
TEST(RestoreKnownBug, FreshCloneLosesNothingAndYieldsToItsPausedOriginal) {
  SimulatedCluster cluster({.site_count = 4});
  ASSERT_TRUE(cluster.wait_until_stable());
  SimulatedClient& client = cluster.add_client();
  put_items(client, "old");
  SimulatedDisk image = cluster.get_host(3).get_disk();
  ++image.file_id;
  put_items(client, "new");
  cluster.get_host(3).pause_process();
  const size_t clone_index = cluster.add_site();
  restart_with_disk(cluster, clone_index, image);
  cluster.get_simulator().run_for(1min);
  expect_items(cluster.add_client({clone_index, 0}), "new");
  cluster.get_host(3).resume_process();
  ASSERT_TRUE(cluster.wait_until_stable());
  expect_items(client, "new");
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(cluster.is_running(3)), "is_running");
}

TEST(ForcedRecovery, ExcludesASiteThatJoinedInTheAbandonedViews) {
  SimulatedCluster cluster({.site_count = kMemberCount});
  ASSERT_TRUE(cluster.wait_until_stable());
  cluster.kill_site(2);
  const size_t late_index = cluster.add_site();
  ASSERT_TRUE(cluster.wait_until_stable());
  for (const size_t index : {size_t{0}, size_t{1}, late_index}) {
    cluster.kill_site(index);
  }
  cluster.restart_site(2);
  SimulatedClient& client = cluster.add_client({2});
  recover_cluster(client, plan_recovery(client));
  for (const size_t index : {late_index, size_t{0}}) {
    cluster.restart_site(index);
    ASSERT_TRUE(cluster.wait_until_exited(index));
    cluster.get_simulator().isolate_host(cluster.get_host(index));
    cluster.restart_site(index);
    EXPECT_TRUE(cluster.wait_until_exited(index)) << "the exclusion is not on the disk";
  }
}

/// Site 2 and a new site overwrite all items after a recovery, while they are cut off from sites 0 and 1.
void exclude_quorum(SimulatedCluster& cluster, bool is_quorum_paused) {
  ASSERT_TRUE(cluster.wait_until_stable());
  put_items(cluster.add_client(), "old");
  const size_t new_index = cluster.add_site();
  cluster.kill_site(new_index);
  for (const size_t excluded_index : {0, 1}) {
    for (const size_t index : {size_t{2}, new_index}) {
      cluster.get_simulator().block_link(cluster.get_host(excluded_index), cluster.get_host(index));
      cluster.get_simulator().block_link(cluster.get_host(index), cluster.get_host(excluded_index));
    }
  }
  cluster.get_simulator().run_for(10s);
  SimulatedClient& client = cluster.add_client({2});
  for (const size_t index : {0, 1}) {
    // The client must not move to the quorum, which has nothing to recover.
    is_quorum_paused ? cluster.get_host(index).pause_process()
                     : cluster.get_simulator().block_link(client.get_host(), cluster.get_host(index));
  }
  recover_cluster(client, plan_recovery(client));
  cluster.restart_site(new_index);
  put_items(client, "new");
  if (is_quorum_paused) {
    cluster.get_host(0).resume_process();
    cluster.get_host(1).resume_process();
    cluster.get_simulator().run_for(10s);
  }
}

TEST(ForcedRecovery, NewClientPrefersTheRecoveredSitesToAnExcludedQuorum) {
  for (const bool is_quorum_paused : {false, true}) {
    SCOPED_TRACE(is_quorum_paused);
    SimulatedCluster cluster({.site_count = kMemberCount});
    exclude_quorum(cluster, is_quorum_paused);
    ASSERT_EQ(cluster.get_site(2).get_view().recovery.excluded_sites.size(), 2);
    ASSERT_TRUE(cluster.is_running(0) && cluster.is_running(1));
    expect_items(cluster.add_client(), "new");
    expect_items(cluster.add_client({0, 1, 2}), "new");
  }
}

// An expected failure: journal/bugs/known-n7-excluded-quorum.md.
TEST(RestoreKnownBug, ClientOfOnlyTheExcludedQuorumReadsNoOldValue) {
  SimulatedCluster cluster({.site_count = kMemberCount});
  exclude_quorum(cluster, false);
  const size_t stale_count = count_items(cluster.add_client({0, 1}, 20s), "old");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(stale_count, 0), "stale_count");
}

}  // namespace
}  // namespace neap::faults
