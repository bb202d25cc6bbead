#include <gmock/gmock.h>

#include "base/codec.h"
#include "membership/site_record.h"
#include "membership_cluster.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

TEST(SoleVoter, EmptyDiskDoesNotConfirmForAStoredMember) {
  MembershipCluster cluster(13, 1);
  ASSERT_TRUE(cluster.wait_until_stable());
  cluster.add_site();
  // The joiner stops before it can catch up as a learner, so that no log entry makes it a voter.
  const auto count_proposals = [&] {
    return cluster.get_simulator().get_fault_point_counts().at("membership.view_proposed");
  };
  const auto proposal_count = count_proposals();
  ASSERT_TRUE(cluster.get_simulator().run_until([&] { return count_proposals() > proposal_count; }, 10s));
  cluster.get_host(1).cut_power();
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

}  // namespace
}  // namespace neap
