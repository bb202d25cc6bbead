// Both replicas of a durable work shard are destroyed, and the voters keep their quorum.
#include "client/recovery_operations.h"
#include "dataflow_fixture.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

class LostPair : public testing::Test, public DataflowFixture {
 protected:
  static constexpr size_t kServerCount = 3;
  static constexpr size_t kSiteCount = 9;

  LostPair()
      : DataflowFixture({.site_count = kSiteCount, .configure_site = [](size_t index, MembershipOptions& site) {
                           site.is_always_on = index < kServerCount;
                           site.worker_count = index == kSiteCount - 1 ? 1 : 0;
                         }}) {}

  /// Destroys the replicas of the durable shard of the only site with a worker.
  void destroy_pair() {
    const View view = cluster.get_site(0).get_view();
    const ProcessId worker = cluster.get_site(kSiteCount - 1).get_report().process;
    for (const auto& [shard, config] : view.shards) {
      for (size_t index = 0; index < kSiteCount; ++index) {
        if (config.kind == ShardKind::kDurable && config.primary == worker && cluster.is_running(index) &&
            config.has_holder(cluster.get_site(index).get_report().process.site)) {
          cluster.kill_site(index);
        }
      }
    }
    cluster.get_simulator().run_for(2s);
  }
};

TEST_F(LostPair, RecoveryKeepsAnItemThatIsStillReadable) {
  submit_module("named_item_programs", {"store_and_await", "level"}, true);
  cluster.get_simulator().run_for(1s);
  ASSERT_EQ(get_item(client, "level"), "level");
  destroy_pair();
  ASSERT_EQ(get_item(client, "level"), "level");
  const RecoveryPlan plan = plan_recovery(client);
  ASSERT_GT(plan.lost_work_shard_count, 0);
  recover_cluster(client, plan);
  ASSERT_TRUE(cluster.wait_until_stable());
  EXPECT_EQ(get_item(client, "level"), "level");
  EXPECT_THAT(list_items(client), testing::ElementsAre(testing::Field(&NamedItemInfo::name, "level")));
  EXPECT_TRUE(delete_item(client, "level"));
}

TEST_F(LostPair, RecoveryReportsAnItemWithoutAReadCopyAsLost) {
  client.put_item("level", "old");
  ASSERT_EQ(get_item(client, "level"), "old");
  submit_module("named_item_programs", {"store_and_await", "level"}, true);
  cluster.get_simulator().run_for(1s);
  destroy_pair();
  recover_cluster(client, plan_recovery(client));
  EXPECT_THAT([&] { get_item(client, "level"); },
              testing::ThrowsMessage<ClientError>(testing::HasSubstr("was lost in a recovery")));
}

TEST(RecoveryDuringRepairs, AcceptsAPlanWhoseLossesAreUnchanged) {
  DataflowFixture fixture({.site_count = 7});
  SimulatedCluster& cluster = fixture.cluster;
  for (int index = 0; index < 96; ++index) {
    fixture.client.put_item(std::to_string(index), std::string(500'000, 'x'));
  }
  const ShardConfig config = cluster.get_site(0).get_view().shards.at(1);
  for (size_t index = 0; index < cluster.get_site_count(); ++index) {
    cluster.get_host(index).set_options({.link_mbit = 2});
    if (config.has_holder(cluster.get_site(index).get_report().process.site)) {
      cluster.kill_site(index);
    }
  }
  cluster.get_simulator().run_for(2s);
  const RecoveryPlan plan = plan_recovery(fixture.client);
  cluster.get_simulator().run_for(1min);
  ASSERT_LT(plan_recovery(fixture.client).single_copy_shard_count, plan.single_copy_shard_count);
  recover_cluster(fixture.client, plan);
  EXPECT_TRUE(cluster.wait_until_stable());
}

}  // namespace
}  // namespace neap
