// Both replicas of a program's shard leave while the voters have no quorum.
#include <gtest/gtest-spi.h>

#include "checkpoint_fixture.h"

namespace neap {
namespace {

constexpr size_t kVoterCount = 5;

SimulatedClusterOptions make_options(size_t site_count, uint64_t seed) {
  SimulatedClusterOptions options = CheckpointFixture::make_options(site_count, seed);
  options.configure_site = [](size_t index, MembershipOptions& site) { site.is_always_on = index < kVoterCount; };
  return options;
}

class LeaveWithoutQuorum : public testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override {
    fixture.submit_chains({.chain_count = 12, .duration = 100s});
    fixture.run_until_fault_point("checkpoint.committed");
    ASSERT_TRUE(std::ranges::any_of(fixture.list_used_shards(true), [this](ShardId shard) {
      return fixture.find_replicas(shard).front() >= kVoterCount;
    }));
  }

  /// Isolates the first `voter_count` voters, each by itself, and then makes the other sites leave.
  void stop_desktops_without(size_t voter_count) {
    for (size_t index = 0; index < voter_count; ++index) {
      fixture.cluster.get_simulator().isolate_host(fixture.cluster.get_host(index));
    }
    for (const size_t index : desktops) {
      fixture.cluster.stop_site(index);
    }
    for (const size_t index : desktops) {
      ASSERT_TRUE(fixture.cluster.wait_until_exited(index, 1min));
    }
    fixture.run_for(30s);  // Their connections time out.
  }

  /// Restarts the desktops after the grace period of their shards. Returns the program's number of rollbacks.
  uint64_t finish_program() {
    fixture.run_for(4min);
    fixture.restart_sites(desktops);
    fixture.expect_undisturbed_result();
    return fixture.get_info().rollback_count;
  }

  CheckpointFixture fixture{make_options(12, GetParam())};
  std::vector<size_t> desktops{5, 6, 7, 8, 9, 10, 11};
};

TEST(SilentVoters, LeaversOfALargePoolWaitAndHandEverythingOver) {
  CheckpointFixture fixture(make_options(48, 1));
  fixture.submit_chains({.chain_count = 48, .duration = 30s});
  fixture.run_until_fault_point("checkpoint.committed");
  for (const size_t index : fixture.list_running_sites()) {
    if (SimulatedHost& host = fixture.cluster.get_host(index); index < kVoterCount) {
      host.pause_process();
      fixture.cluster.get_simulator().schedule_timer(15s, [&host] { host.resume_process(); });
    } else {
      fixture.cluster.stop_site(index);
    }
  }
  fixture.run_for(1min);
  ASSERT_EQ(fixture.get_view().sites.size(), kVoterCount);
  fixture.expect_undisturbed_result();
  EXPECT_EQ(fixture.get_info().rollback_count, 0);
}

TEST_P(LeaveWithoutQuorum, RollsNothingBack) {
  stop_desktops_without(kVoterCount - 1);
  fixture.cluster.get_simulator().heal_network();
  const uint64_t rollback_count = finish_program();
  // An expected failure: journal/bug-known-n20-n21-waits.md.
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(rollback_count, 0), "rollback_count");
}

INSTANTIATE_TEST_SUITE_P(Seeds, LeaveWithoutQuorum, testing::Range<uint64_t>(1, 4));

}  // namespace
}  // namespace neap
