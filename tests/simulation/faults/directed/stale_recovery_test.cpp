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
