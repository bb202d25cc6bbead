// Joins, restarts, leaves and cold starts.
#include <gmock/gmock.h>

#include "membership/view_coordinator.h"
#include "membership_cluster.h"

namespace neap {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

TEST(MembershipLifecycle, FirstSiteHoldsAllShardsWithNoBackup) {
  MembershipCluster cluster(1, 1);
  ASSERT_TRUE(cluster.wait_until_stable());
  const View& view = cluster.get_view(0);
  ASSERT_EQ(view.shards.size(), kCatalogShardCount + 2);
  for (const auto& [shard, config] : view.shards) {
    EXPECT_EQ(config.epoch, 0);
    EXPECT_TRUE(view.has_process(config.primary));
    EXPECT_EQ(config.target_backup, kNoSite);
  }
}

TEST(MembershipLifecycle, NoShardLeavesEpochZeroWithOneVoter) {
  MembershipCluster cluster(12, 1);
  ASSERT_TRUE(cluster.wait_until_stable());
  const size_t index = cluster.add_host();
  cluster.get_host(index).set_options({.sync_latency = 200ms});
  cluster.start_site(index);
  ASSERT_TRUE(cluster.wait_until([&] {
    return std::ranges::any_of(cluster.get_latest_view().shards,
                               [](const auto& entry) { return entry.second.epoch > 0; });
  }));
  EXPECT_EQ(cluster.get_latest_view().voters.size(), 2);
}

TEST(MembershipLifecycle, OldDiskOfTheSoleVoterWaitsForItsSeeds) {
  MembershipCluster cluster(13, 1);
  ASSERT_TRUE(cluster.wait_until_stable());
  cluster.get_simulator().run_for(1s);
  const SimulatedDisk old_disk = cluster.get_host(0).get_disk();
  cluster.add_site();
  cluster.add_site();
  ASSERT_TRUE(cluster.wait_until_stable());
  for (size_t index = 0; index < 3; ++index) {
    cluster.get_host(index).crash_process();
  }
  cluster.get_host(0).get_disk() = old_disk;
  cluster.start_site(0);
  cluster.add_site();
  cluster.get_simulator().run_for(60s);
  EXPECT_FALSE(cluster.get_service(0).is_member());
  EXPECT_THAT(cluster.get_service(0).describe_wait(), HasSubstr("host1:7000, host2:7000"));
  cluster.start_site(1);
  cluster.start_site(2);
  ASSERT_TRUE(cluster.wait_until_stable());
  EXPECT_EQ(cluster.get_latest_view().sites.size(), 4);
}

TEST(MembershipLifecycle, RestartedSoleVoterContinuesOnceAllSeedsConfirm) {
  MembershipCluster cluster(14, 1);
  ASSERT_TRUE(cluster.wait_until_stable());
  cluster.get_host(0).crash_process();
  cluster.start_site(0);
  cluster.add_site();
  cluster.get_simulator().run_for(10s);
  EXPECT_FALSE(cluster.get_service(0).is_member());
  cluster.add_site();
  EXPECT_TRUE(cluster.wait_until_stable(3s));
}

TEST(MembershipLifecycle, LoneJoinWaitsForNoTimer) {
  MembershipCluster cluster(2, 8);
  ASSERT_TRUE(cluster.wait_until_stable());
  EXPECT_EQ(cluster.get_latest_view().voters.size(), kTargetVoterCount);
  const size_t index = cluster.add_site();
  EXPECT_LT(cluster.measure_until([&] { return cluster.get_service(index).is_member(); }), 30ms);
}

TEST(MembershipLifecycle, SiteWithNoReachableSeedSaysSo) {
  MembershipCluster cluster(3, 1);
  cluster.get_host(0).crash_process();
  const size_t index = cluster.add_site();
  cluster.get_simulator().run_for(10s);
  EXPECT_EQ(cluster.get_view(index).number, 0);
  EXPECT_THAT(cluster.get_service(index).describe_wait(), HasSubstr("no answer from host0:7000"));
  cluster.start_site(0);
  EXPECT_TRUE(cluster.wait_until_stable(2s));
}

TEST(MembershipLifecycle, CrashDuringFirstJoinLeavesNoUnknownVoter) {
  for (uint64_t delay_ms = 0; delay_ms < 150; delay_ms += 5) {
    MembershipCluster cluster(delay_ms, 1);
    ASSERT_TRUE(cluster.wait_until_stable());
    const size_t index = cluster.add_host();
    cluster.get_host(index).set_options({.sync_latency = 50ms});
    cluster.start_site(index);
    cluster.get_simulator().run_for(delay_ms * 1ms);
    cluster.get_host(index).crash_process();
    cluster.start_site(index);
    ASSERT_TRUE(cluster.wait_until_stable()) << "crash after " << delay_ms << " ms";
  }
}

TEST(MembershipLifecycle, ClustersWithDifferentIdsNeverMerge) {
  MembershipCluster cluster(4, 2);
  ASSERT_TRUE(cluster.wait_until_stable());
  const size_t index = cluster.add_host();
  cluster.initialize_disk(index);
  cluster.start_site(index);
  cluster.get_simulator().run_for(30s);
  EXPECT_GT(cluster.get_host(index).get_traffic().received_message_count, 0);
  EXPECT_LT(cluster.get_host(index).get_traffic().received_message_count, 100);
  EXPECT_EQ(cluster.get_view(0).sites.size(), 2);
  EXPECT_EQ(cluster.get_view(index).sites.size(), 1);
}

TEST(MembershipLifecycle, ColdStartSurvivesNewAddressesForAllSites) {
  constexpr size_t kSiteCount = 7;
  MembershipCluster cluster(5, kSiteCount);
  ASSERT_TRUE(cluster.wait_until_stable());
  for (size_t index = 0; index < kSiteCount; ++index) {
    cluster.get_host(index).cut_power();
    std::swap(cluster.get_host(index).get_disk(), cluster.get_host(cluster.add_host()).get_disk());
  }
  // One seed address stays in use, by a site that had another one.
  std::swap(cluster.get_host(0).get_disk(), cluster.get_host(2 * kSiteCount - 1).get_disk());
  cluster.start_site(0);
  for (size_t index = kSiteCount; index < 2 * kSiteCount - 1; ++index) {
    cluster.start_site(index);
  }
  ASSERT_TRUE(cluster.wait_until_stable());
  EXPECT_EQ(cluster.get_latest_view().sites.size(), kSiteCount);
}

TEST(MembershipLifecycle, ColdStartWaitsForMajorityPlusOne) {
  MembershipCluster cluster(6, 5);
  ASSERT_TRUE(cluster.wait_until_stable());
  for (size_t index = 0; index < 5; ++index) {
    cluster.get_host(index).cut_power();
  }
  for (const size_t index : {4, 2, 0}) {
    cluster.start_site(index);
  }
  cluster.get_simulator().run_for(30s);
  EXPECT_FALSE(cluster.get_service(0).is_member());
  EXPECT_THAT(cluster.get_service(0).describe_wait(), HasSubstr("host3:7000"));
  cluster.start_site(3);
  EXPECT_TRUE(cluster.wait_until_stable());
}

TEST(MembershipLifecycle, TwoSitesThatStayAdmitOthers) {
  MembershipCluster cluster(7, 12);
  ASSERT_TRUE(cluster.wait_until_stable());
  const size_t shard_count = cluster.get_latest_view().shards.size();
  for (size_t index = 0; index < 11; ++index) {
    if (index != 2) {
      cluster.stop_site(index);
    }
  }
  ASSERT_TRUE(cluster.wait_until_stable(1s));
  EXPECT_EQ(cluster.get_latest_view().voters.size(), 2);
  EXPECT_EQ(cluster.get_latest_view().sites.size(), 2);
  cluster.add_site();
  ASSERT_TRUE(cluster.wait_until_stable(1s));
  EXPECT_EQ(cluster.get_latest_view().shards.size(), shard_count);
}

TEST(MembershipLifecycle, AllSitesLeaveTogetherAndReturnInReverseOrder) {
  for (const size_t site_count : {1, 2, 3, 5, 16}) {
    SCOPED_TRACE(site_count);
    MembershipCluster cluster(site_count, site_count);
    ASSERT_TRUE(cluster.wait_until_stable());
    for (size_t index = 0; index < site_count; ++index) {
      cluster.stop_site(index);
    }
    ASSERT_TRUE(cluster.wait_until([&] { return cluster.get_running_indexes().empty(); }, 1s));
    for (const auto& [site, info] : cluster.get_latest_view().sites) {
      EXPECT_EQ(info.state, SiteState::kOffline);
    }
    if (site_count == 1) {
      // Hosts 1 and 2 do not exist. For a sole voter with further seeds, see sole_voter_test.cpp.
      cluster.set_seed_addresses(0, {cluster.get_host(0).get_address()});
    }
    for (size_t index = site_count; index-- > 0;) {
      cluster.start_site(index);
      cluster.get_simulator().run_for(3s);
    }
    EXPECT_TRUE(cluster.wait_until_stable());
  }
}

TEST(MembershipLifecycle, LeavingVotersRemoveAnUndetectedDeadVoterFirst) {
  for (const size_t site_count : {4, 5}) {
    for (size_t dead_index = 0; dead_index < site_count; ++dead_index) {
      SCOPED_TRACE(testing::Message() << site_count << " sites, dead_index " << dead_index);
      MembershipCluster cluster(dead_index, site_count);
      ASSERT_TRUE(cluster.wait_until_stable());
      cluster.get_host(dead_index).cut_power();
      const std::vector<size_t> indexes = cluster.get_running_indexes();
      std::ranges::for_each(indexes, [&](size_t index) { cluster.stop_site(index); });
      ASSERT_TRUE(cluster.wait_until([&] { return cluster.get_running_indexes().empty(); }));
      EXPECT_FALSE(cluster.get_latest_view().is_voter(cluster.get_site_id(dead_index)));
      std::ranges::for_each(indexes, [&](size_t index) { cluster.start_site(index); });
      EXPECT_TRUE(cluster.wait_until([&] { return cluster.get_service(indexes.front()).is_member(); }));
    }
  }
}

TEST(MembershipLifecycle, LeaveWithNoQuorumEndsAsOffline) {
  MembershipCluster cluster(8, 9);
  ASSERT_TRUE(cluster.wait_until_stable());
  for (const SiteId voter : cluster.get_latest_view().voters) {
    cluster.get_host(cluster.get_index(voter)).cut_power();
  }
  const size_t index = cluster.find_non_voter_index();
  cluster.stop_site(index);
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.get_service(index).is_leave_blocked(); }, 7s));
  EXPECT_THAT(cluster.get_service(index).describe_wait(), HasSubstr("quorum"));
  EXPECT_TRUE(cluster.wait_until([&] { return !cluster.get_host(index).is_running(); }, 3s));
}

TEST(MembershipLifecycle, VotesMoveToAlwaysOnSites) {
  MembershipCluster cluster(9, 6);
  ASSERT_TRUE(cluster.wait_until_stable());
  std::vector<SiteId> always_on_sites(kTargetVoterCount);
  std::ranges::generate(always_on_sites, [&] { return cluster.get_site_id(cluster.add_site({.is_always_on = true})); });
  ASSERT_TRUE(cluster.wait_until_stable());
  EXPECT_THAT(cluster.get_latest_view().voters, testing::UnorderedElementsAreArray(always_on_sites));
}

class MembershipPairFailure : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster.wait_until_stable());
    const auto& [id, config] = *std::ranges::find(cluster.get_latest_view().shards, ShardKind::kRecomputable,
                                                  [](const auto& entry) { return entry.second.kind; });
    shard = id;
    indexes = {cluster.get_index(config.primary.site), cluster.get_index(config.backup.site)};
    for (const size_t index : indexes) {
      cluster.get_host(index).crash_process();
    }
  }

  bool is_lost() const { return cluster.get_latest_view().is_shard_lost(shard); }

  MembershipCluster cluster{10, 8};
  ShardId shard = kNoShard;
  std::vector<size_t> indexes;
};

TEST_F(MembershipPairFailure, ShardIsLostAfterGracePeriod) {
  cluster.get_simulator().run_for(kShardLossGracePeriod - 1s);
  EXPECT_FALSE(is_lost());
  cluster.get_simulator().run_for(15s);
  EXPECT_TRUE(is_lost());
}

TEST_F(MembershipPairFailure, ShardIsLostAtOnceIfAbandonedAndReplaced) {
  cluster.start_site(indexes[0]);
  cluster.get_simulator().run_for(5s);
  EXPECT_FALSE(is_lost());
  cluster.get_host(indexes[1]).get_disk() = {};
  cluster.start_site(indexes[1]);
  EXPECT_TRUE(cluster.wait_until([this] { return is_lost(); }, 1s));
}

TEST_F(MembershipPairFailure, RestartedSiteGetsUsableShardAndCanExitWhilePartnerIsAbsent) {
  cluster.start_site(indexes[0]);
  ASSERT_TRUE(cluster.wait_until_stable(5s));
  const ProcessId process = cluster.get_service(indexes[0]).get_membership().get_local_process();
  EXPECT_TRUE(std::ranges::any_of(cluster.get_latest_view().shards, [&](const auto& entry) {
    return entry.second.kind == ShardKind::kRecomputable && entry.second.primary == process;
  }));
  cluster.stop_site(indexes[0]);
  EXPECT_TRUE(cluster.wait_until([this] { return !cluster.get_host(indexes[0]).is_running(); }, 5s));
  EXPECT_FALSE(is_lost());
}

TEST(MembershipLifecycle, DeadSiteWithNoRoleIsRemoved) {
  MembershipCluster cluster(11, 7);
  ASSERT_TRUE(cluster.wait_until_stable());
  cluster.get_host(4).crash_process();
  cluster.get_simulator().run_for(kSiteRemovalGracePeriod - 1s);
  EXPECT_EQ(cluster.get_latest_view().sites.size(), 7);
  cluster.get_simulator().run_for(15s);
  EXPECT_EQ(cluster.get_latest_view().sites.size(), 6);
}

}  // namespace
}  // namespace neap
