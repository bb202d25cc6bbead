#include <gmock/gmock.h>

#include "base/codec.h"
#include "membership/site_record.h"
#include "membership/view_coordinator.h"
#include "membership_cluster.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

void add_site_that_fails_as_learner(MembershipCluster& cluster) {
  cluster.add_site();
  // The joiner stops before it can catch up as a learner, so that no log entry makes it a voter.
  const auto count_proposals = [&] {
    return cluster.get_simulator().get_fault_point_counts().at("membership.view_proposed");
  };
  const auto proposal_count = count_proposals();
  ASSERT_TRUE(cluster.get_simulator().run_until([&] { return count_proposals() > proposal_count; }, 10s));
  cluster.get_host(1).cut_power();
}

TEST(SoleVoter, EmptyDiskDoesNotConfirmForAStoredMember) {
  MembershipCluster cluster(13, 1);
  ASSERT_TRUE(cluster.wait_until_stable());
  add_site_that_fails_as_learner(cluster);
  const auto read_stored_view = [&] {
    return decode<SiteRecord>(cluster.get_host(0).get_disk().records.at("membership/site")).view;
  };
  ASSERT_TRUE(cluster.get_simulator().run_until([&] { return read_stored_view().sites.size() == 2; }, 10s));
  ASSERT_EQ(read_stored_view().voters.size(), 1);
  cluster.get_host(0).cut_power();
  cluster.get_host(1).get_disk() = {};
  cluster.start_site(0);
  cluster.start_site(1);
  cluster.add_site();
  cluster.get_simulator().run_for(60s);
  EXPECT_FALSE(cluster.get_service(0).is_member());
  EXPECT_THAT(cluster.get_service(0).describe_wait(), ::testing::HasSubstr("waits for host1:7000 to confirm"));
}

TEST(SoleVoter, SecondSiteJoinsWithoutWaitingForATimer) {
  MembershipCluster cluster(1, 1);
  ASSERT_TRUE(cluster.wait_until_stable());
  cluster.add_site();
  EXPECT_TRUE(cluster.wait_until_stable(100ms));
}

TEST(SoleVoter, LeavesAndReturnsWithItsSeedsInAnyOrder) {
  std::array<size_t, 3> order{0, 1, 2};
  do {
    MembershipCluster cluster(1, 1);
    ASSERT_TRUE(cluster.wait_until_stable());
    cluster.stop_site(0);
    ASSERT_TRUE(cluster.wait_until([&] { return cluster.get_running_indexes().empty(); }, 1s));
    cluster.add_host();
    cluster.add_host();
    for (const size_t index : order) {
      cluster.get_simulator().run_for(3s);
      cluster.start_site(index);
    }
    EXPECT_TRUE(cluster.wait_until_stable(2s));
  } while (std::ranges::next_permutation(order).found);
}

TEST(SoleVoter, KeepsAndAwaitsAnAbsentMember) {
  MembershipCluster cluster(13, 1);
  ASSERT_TRUE(cluster.wait_until_stable());
  cluster.set_seed_addresses(0, {});
  add_site_that_fails_as_learner(cluster);
  cluster.get_simulator().run_for(2 * kSiteRemovalGracePeriod);
  ASSERT_EQ(cluster.get_latest_view().voters.size(), 1);
  EXPECT_EQ(cluster.get_latest_view().sites.at(cluster.get_site_id(1)).state, SiteState::kSuspect);
  cluster.get_host(0).crash_process();
  cluster.start_site(0);
  cluster.get_simulator().run_for(20s);
  EXPECT_THAT(cluster.get_service(0).describe_wait(), ::testing::HasSubstr("waits for host1:7000 to confirm"));
  cluster.start_site(1);
  EXPECT_TRUE(cluster.wait_until_stable());
}

}  // namespace
}  // namespace neap
