// Most voters fail, and all but one return. No removal of a voter may keep them from regaining their quorum.
#include "membership_cluster.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

class VoterRemoval : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr size_t kVoterCount = 5;

  void SetUp() override {
    ASSERT_TRUE(cluster.wait_until_stable());
    simulator.run_for(2s);
    leader = cluster.get_leader_index();
    followers = cluster.get_running_indexes();
    std::erase(followers, leader);
    std::ranges::rotate(followers, followers.begin() + static_cast<ptrdiff_t>(GetParam() % followers.size()));
  }

  /// Starts each stopped site except the last of `followers`.
  void expect_quorum_after_restart() {
    for (size_t index = 0; index < kVoterCount; ++index) {
      if (index != followers.back() && !cluster.get_host(index).is_running()) {
        cluster.start_site(index);
        simulator.run_for(simulator.generate_duration(500ms));
      }
    }
    EXPECT_TRUE(cluster.wait_until_stable());
  }

  void cut_follower_power() {
    for (const size_t index : followers) {
      cluster.get_host(index).cut_power();
    }
    simulator.run_for(20s);
  }

  MembershipCluster cluster{GetParam(), kVoterCount};
  Simulator& simulator = cluster.get_simulator();
  size_t leader = 0;
  std::vector<size_t> followers;
};

TEST_P(VoterRemoval, KeepsTheQuorumIfOnlyTheLeaderSurvives) {
  cut_follower_power();
  expect_quorum_after_restart();
}

TEST_P(VoterRemoval, KeepsTheQuorumIfTheLeaderFailsLast) {
  cut_follower_power();
  cluster.get_host(leader).cut_power();
  expect_quorum_after_restart();
}

TEST_P(VoterRemoval, KeepsTheQuorumIfAllFailAtOnce) {
  cluster.get_host(leader).cut_power();
  cut_follower_power();
  expect_quorum_after_restart();
}

TEST_P(VoterRemoval, KeepsTheQuorumIfTheFollowersFailBeforeItCommits) {
  const uint64_t proposal_count = simulator.get_fault_point_count("membership.voters_proposed");
  cluster.get_host(followers.front()).crash_process();
  ASSERT_TRUE(simulator.run_until(
      [&] { return simulator.get_fault_point_count("membership.voters_proposed") > proposal_count; }, 10s));
  cut_follower_power();
  expect_quorum_after_restart();
}

TEST_P(VoterRemoval, KeepsTheQuorumIfAVoterLeavesDuringTheOutage) {
  for (const size_t index : {leader, followers[0], followers[1]}) {
    cluster.get_host(index).crash_process();
  }
  simulator.run_for(2s);
  cluster.stop_site(followers.back());
  ASSERT_TRUE(cluster.wait_until([this] { return !cluster.get_host(followers.back()).is_running(); }));
  expect_quorum_after_restart();
}

INSTANTIATE_TEST_SUITE_P(Seeds, VoterRemoval, testing::Range<uint64_t>(1, 41));

}  // namespace
}  // namespace neap
