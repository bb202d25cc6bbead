#include "site/cluster_status.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

namespace neap {
namespace {

using testing::ElementsAre;

/// Five sites that all report. Sites 1 to 3 vote, and sites 4 and 5 hold all shards.
class ClusterStatusTest : public testing::Test {
 public:
  ClusterStatusTest() {
    for (SiteId site = 1; site <= 5; ++site) {
      add_site(site, fmt::format("host{}:1", site));
    }
    for (ShardId shard = 1; shard <= kCatalogShardCount; ++shard) {
      view.shards[shard] = {.kind = ShardKind::kCatalog, .epoch = 1, .primary = {4, 1}, .backup = {5, 1}};
    }
  }

  void add_site(SiteId site, const Address& address) {
    view.sites[site] = {.process = {site, 1}, .address = address, .join_view_number = site};
    evidence.reports[site] = {.process = {site, 1}};
  }

  ClusterStatus get_status() const { return build_cluster_status(view, evidence); }

  View view{.number = 9, .voters = {1, 2, 3}};
  StatusEvidence evidence{.local_process = {1, 1}, .local_address = "host1:1", .has_quorum = true};
};

TEST_F(ClusterStatusTest, SilentReplicaIsUnderReplicatedBeforeTheViewShowsIt) {
  EXPECT_EQ(get_status().under_replicated_shard_count, 0);
  evidence.reports.erase(4);
  EXPECT_EQ(get_status().under_replicated_shard_count, kCatalogShardCount);
  EXPECT_EQ(get_status().unavailable_shard_count, 0);
}

TEST_F(ClusterStatusTest, QuorumWithNoSpareVoterPutsAllShardsAtRisk) {
  view.sites[3].state = SiteState::kOffline;
  EXPECT_EQ(get_status().under_replicated_shard_count, kCatalogShardCount);
}

TEST_F(ClusterStatusTest, OnlyRelayBetweenTwoVotersPutsAllShardsAtRisk) {
  evidence.reports[1].relayed_peers = {2};
  EXPECT_EQ(get_status().under_replicated_shard_count, 0);
  evidence.reports[1].relayed_peers = {2, 4, 5};
  EXPECT_EQ(get_status().under_replicated_shard_count, kCatalogShardCount);
}

TEST_F(ClusterStatusTest, StalledDiskMakesItsDurableShardsUnavailable) {
  evidence.reports[5].is_disk_stalled = true;
  EXPECT_EQ(get_status().under_replicated_shard_count, kCatalogShardCount);
  EXPECT_EQ(get_status().unavailable_shard_count, kCatalogShardCount);
  EXPECT_THAT(get_status().awaited_addresses, ElementsAre("host5:1"));
}

TEST_F(ClusterStatusTest, RestartedSiteIsJoiningAndNoLongerAwaited) {
  evidence.reports.erase(4);
  evidence.reports[5].process.incarnation = 2;
  const ClusterStatus status = get_status();
  EXPECT_EQ(status.unavailable_shard_count, kCatalogShardCount);
  EXPECT_THAT(status.awaited_addresses, ElementsAre("host4:1"));
  EXPECT_EQ(status.sites.at(4).state, SiteStatus::State::kJoining);
  EXPECT_TRUE(status.sites.at(4).counters.empty());
}

TEST_F(ClusterStatusTest, NewSiteHidesTheOldSiteAtItsAddress) {
  view.sites[5].state = SiteState::kSuspect;
  add_site(6, "host5:1");
  ASSERT_EQ(get_status().sites.size(), 5);
  EXPECT_EQ(get_status().sites.back().state, SiteStatus::State::kActive);
}

TEST_F(ClusterStatusTest, SiteWithNoViewReportsItselfAsJoining) {
  view = {};
  evidence.has_quorum = false;
  ASSERT_EQ(get_status().sites.size(), 1);
  EXPECT_EQ(get_status().sites.front().state, SiteStatus::State::kJoining);
  EXPECT_GT(get_status().under_replicated_shard_count, 0);
}

}  // namespace
}  // namespace neap
