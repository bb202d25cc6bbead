// Replicas of a program's shard leave while the voters have no quorum, or just before they lose it.
#include <gtest/gtest-spi.h>

#include <ranges>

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

// Each voter has the CPU time per site of one with 5% of a core in a pool of 420, at 120 us a message.
void drain_with_overloaded_voters(uint64_t seed, size_t& unreleased_count) {
  constexpr size_t kSiteCount = 100;
  CheckpointFixture fixture(make_options(kSiteCount, seed));
  const auto set_voter_options = [&](const HostOptions& options) {
    for (size_t index = 0; index < kVoterCount; ++index) {
      fixture.cluster.get_host(index).set_options(options);
    }
  };
  set_voter_options({.message_cpu_time = 10ms});
  for (size_t index = kVoterCount; index < kSiteCount; index += 2) {
    fixture.cluster.stop_site(index);
  }
  for (size_t index = kVoterCount; index < kSiteCount; index += 2) {
    ASSERT_TRUE(fixture.cluster.wait_until_exited(index, 5min));
  }
  set_voter_options({});
  fixture.run_for(30s);
  unreleased_count += fixture.get_view().sites.size() - fixture.list_running_sites().size();
}

TEST(OverloadedVoters, ReleaseEachLeaverOfADrain) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    size_t unreleased_count = 0;
    drain_with_overloaded_voters(seed, unreleased_count);
    EXPECT_EQ(unreleased_count, 0) << "seed " << seed;
  }
}

TEST_P(LeaveWithoutQuorum, KnownBugRollsNothingBack) {
  stop_desktops_without(kVoterCount - 1);
  fixture.cluster.get_simulator().heal_network();
  const uint64_t rollback_count = finish_program();
  // An expected failure: journal/bugs/known-n20-n21-waits.md.
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(rollback_count, 0), "rollback_count");
}

TEST_P(LeaveWithoutQuorum, KnownBugRollsNothingBackIfNoOtherSiteIsReachable) {
  stop_desktops_without(kVoterCount);
  fixture.cluster.get_simulator().heal_network();
  const uint64_t rollback_count = finish_program();
  // An expected failure: journal/bugs/known-n20-n21-waits.md.
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(rollback_count, 0), "rollback_count");
}

INSTANTIATE_TEST_SUITE_P(Seeds, LeaveWithoutQuorum, testing::Range<uint64_t>(1, 4));

/// A desktop that shares a shard of the program with a server leaves, and stays away.
class LeaveAndPowerCut : public LeaveWithoutQuorum {
 protected:
  void SetUp() override {
    LeaveWithoutQuorum::SetUp();
    fixture.run_for(2s);  // The catalog saves the checkpoint's record.
    for (const ShardId shard : fixture.list_used_shards(true)) {
      replicas = fixture.find_replicas(shard);
      if (replicas.front() < kVoterCount && replicas.back() >= kVoterCount) {
        return;
      }
    }
    FAIL() << "no shard has one replica on a server and one on a desktop";
  }

  std::vector<size_t> servers{0, 1, 2, 3, 4};
  std::vector<size_t> replicas;
};

TEST_P(LeaveAndPowerCut, ProgramFinishesIfTheServersFailFirst) {
  for (const size_t index : servers) {
    fixture.cluster.kill_site(index);
  }
  fixture.run_for(2s);
  fixture.cluster.stop_site(replicas.back());
  ASSERT_TRUE(fixture.cluster.wait_until_exited(replicas.back()));
  fixture.restart_sites(servers);
  fixture.expect_undisturbed_result();
}

TEST_P(LeaveAndPowerCut, ProgramFinishesIfTheLeaverIsListedAsOffline) {
  fixture.cut_power({replicas.front()});
  fixture.cluster.get_site(replicas.back()).begin_leave();
  fixture.cluster.get_site(replicas.back()).close_replicas();
  ASSERT_TRUE(fixture.cluster.wait_until_exited(replicas.back()));
  fixture.run_for(100ms);
  ASSERT_EQ(std::ranges::count(std::views::values(fixture.get_view().sites), SiteState::kOffline, &SiteInfo::state), 1);
  std::vector<size_t> indexes = fixture.list_running_sites();
  indexes.push_back(replicas.front());
  fixture.interrupt_power(indexes);
  fixture.expect_undisturbed_result();
}

INSTANTIATE_TEST_SUITE_P(Seeds, LeaveAndPowerCut, testing::Range<uint64_t>(1, 7));

}  // namespace
}  // namespace neap
