// A recovery plan counts the shards whose remaining copies may lack confirmed writes.
#include "client/recovery_operations.h"
#include "monitored_cluster.h"

namespace neap::faults {
namespace {

using namespace std::chrono_literals;

TEST(StaleRecovery, SurvivorThatCrashedOrWasCutOffIsUnverified) {
  for (const bool is_restarted : {false, true}) {
    MonitoredCluster cluster(make_cluster_options(3, 1ms));
    cluster.get_client().put_item("level", "old");
    cluster.get_simulator().isolate_host(cluster.get_host(2));
    cluster.run_for(1min);
    const ProgramCase program = cluster.start_program("fibonacci", {"3"}, false, &cluster.add_client({0}));
    const int64_t write_unix_ms = get_program(cluster.add_client({0}), program.id).submit_unix_ms;
    cluster.kill_site(0);
    cluster.kill_site(1);
    cluster.run_for(1min);
    cluster.get_simulator().heal_network();
    if (is_restarted) {
      cluster.restart_site(2);
    }
    const RecoveryPlan plan = plan_recovery(cluster.add_client({2}));
    EXPECT_GT(plan.single_copy_shard_count, 0);
    EXPECT_EQ(plan.unverified_shard_count, plan.single_copy_shard_count);
    EXPECT_LT(plan.unverified_since_unix_ms, write_unix_ms);
    EXPECT_GT(plan.unverified_since_unix_ms, write_unix_ms - 2min / 1ms);
  }
}

TEST(StaleRecovery, MinorityWithTheLeaderIsUnverified) {
  for (const size_t site_count : {4, 5}) {
    MonitoredCluster cluster(make_cluster_options(site_count, 1ms));
    std::vector<size_t> others;
    size_t leader_index = 0;
    for (size_t index = 0; index < site_count; ++index) {
      if (cluster.get_site(index).get_report().process.site == cluster.get_view().leader) {
        leader_index = index;
      } else {
        others.push_back(index);
      }
    }
    // Of four voters, the leader and one other can continue. Of five, the other three can.
    const std::vector<size_t> remaining =
        site_count == 4 ? std::vector{others[0], others[1]} : std::vector{leader_index, others[0]};
    cluster.get_simulator().partition_hosts({&cluster.get_host(remaining[0]), &cluster.get_host(remaining[1])});
    cluster.run_for(1min);
    for (size_t index = 0; index < site_count; ++index) {
      if (std::ranges::count(remaining, index) == 0) {
        cluster.kill_site(index);
      }
    }
    cluster.get_simulator().heal_network();
    const RecoveryPlan plan = plan_recovery(cluster.add_client({remaining[0]}));
    EXPECT_GT(plan.single_copy_shard_count, 0);
    EXPECT_GE(plan.unverified_shard_count, plan.single_copy_shard_count) << site_count << " sites";
  }
}

TEST(StaleRecovery, PausedSurvivorIsDatedBeforeItsPause) {
  for (size_t survivor = 0; survivor < 6; ++survivor) {
    MonitoredCluster cluster(make_cluster_options(6, 1ms));
    cluster.run_for(1min);
    cluster.get_host(survivor).pause_process();
    cluster.add_site();  // Its first views wait in the survivor's buffers.
    SimulatedClient& client = cluster.add_client({(survivor + 1) % 6});
    cluster.run_for(5s);
    const int64_t write_unix_ms =
        get_program(client, cluster.start_program("fibonacci", {"3"}, false, &client).id).submit_unix_ms;
    cluster.run_for(2s);
    for (size_t index = 0; index < cluster.get_site_count(); ++index) {
      if (index != survivor) {
        cluster.get_host(index).cut_power();
      }
    }
    cluster.get_host(survivor).resume_process();
    EXPECT_LT(plan_recovery(cluster.add_client({survivor})).unverified_since_unix_ms, write_unix_ms);
  }
}

TEST(StaleRecovery, ContinuesFromCopiesThatAreNewerThanEveryView) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(seed);
    SimulatedCluster cluster({.seed = seed, .site_count = 7});
    ASSERT_TRUE(cluster.wait_until_stable());
    const std::vector<size_t> survivors{cluster.add_site(), cluster.add_site()};
    ASSERT_TRUE(cluster.wait_until_stable());
    cluster.get_simulator().run_for(seed % 2 * 15s);
    // The survivors are no voters, so they have not stored the views of these failovers.
    for (const size_t index : {seed % 7, (seed + 3) % 7}) {
      cluster.kill_site(index);
      ASSERT_TRUE(cluster.wait_until_stable());
    }
    SimulatedClient& writer = cluster.add_client({survivors[0]});
    constexpr int kItemCount = 64;
    for (int index = 0; index < kItemCount; ++index) {
      writer.put_item(std::to_string(index), "saved");
    }
    for (size_t index = 0; index < cluster.get_site_count(); ++index) {
      cluster.get_host(index).cut_power();
    }
    for (const size_t index : survivors) {
      cluster.restart_site(index);
    }
    SimulatedClient& client = cluster.add_client(survivors);
    const RecoveryPlan plan = plan_recovery(client);
    EXPECT_GT(plan.unverified_shard_count, 0);
    recover_cluster(client, plan);
    ASSERT_TRUE(cluster.wait_until_stable());
    int saved_count = 0;
    for (int index = 0; index < kItemCount; ++index) {
      try {
        EXPECT_EQ(get_item(client, std::to_string(index)), "saved");
        ++saved_count;
      } catch (const ClientError& error) {
        EXPECT_EQ(error.get_code(), ClientError::Code::kLost);
      }
      client.put_item(std::to_string(index), "new");
    }
    EXPECT_GT(saved_count, 0);
  }
}

TEST(StaleRecovery, OnlyCopyIsVerifiedOnlyWhileItsProcessRuns) {
  MonitoredCluster cluster(make_cluster_options(2, 1ms));
  cluster.get_client().put_item("level", "value");
  cluster.kill_site(1);
  const RecoveryPlan plan = plan_recovery(cluster.add_client({0}));
  EXPECT_GT(plan.single_copy_shard_count, 0);
  EXPECT_EQ(plan.unverified_shard_count, 0);
  cluster.restart_site(0);
  EXPECT_EQ(plan_recovery(cluster.add_client({0})).unverified_shard_count, plan.single_copy_shard_count);
}

TEST(StaleRecovery, StatusAwaitsNoExcludedSite) {
  SimulatedCluster cluster({.site_count = 2});
  ASSERT_TRUE(cluster.wait_until_stable());
  cluster.kill_site(1);
  SimulatedClient& client = cluster.add_client({0});
  recover_cluster(client, plan_recovery(client));
  EXPECT_THAT(client.get_status().awaited_addresses, testing::IsEmpty());
}

}  // namespace
}  // namespace neap::faults
