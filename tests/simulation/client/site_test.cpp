// The status and the leave sequence of whole sites.
#include "cluster_fixture.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

constexpr int kItemCount = 100;

class SiteTest : public ClusterFixture {
 public:
  void put_items() {
    for (int index = 0; index < kItemCount; ++index) {
      client.put_item(fmt::format("item {}", index), std::to_string(index));
    }
  }

  void expect_items() {
    for (int index = 0; index < kItemCount; ++index) {
      EXPECT_EQ(get_item(client, fmt::format("item {}", index)), std::to_string(index));
    }
  }

  /// Returns whether the status says that any site may die, and if so checks that against the hosts that really run.
  bool verify_safety_report() {
    if (client.get_status().under_replicated_shard_count > 0) {
      return false;
    }
    std::set<SiteId> running_sites;
    View newest_view;
    for (size_t index = 0; index < cluster.get_site_count(); ++index) {
      if (cluster.is_running(index)) {
        running_sites.insert(cluster.get_site(index).get_report().process.site);
        newest_view = std::ranges::max(newest_view, cluster.get_site(index).get_view(), {}, &View::number);
      }
    }
    const auto is_running = [&](SiteId site) { return running_sites.contains(site); };
    for (const auto& [shard, config] : newest_view.shards) {
      // A shard in epoch 0 is empty, and may be newer than the status.
      EXPECT_TRUE(config.epoch == 0 || (is_running(config.primary.site) && is_running(config.backup.site))) << shard;
    }
    EXPECT_GT(2 * (std::ranges::count_if(newest_view.voters, is_running) - 1), std::ssize(newest_view.voters));
    return true;
  }
};

TEST_P(SiteTest, StatusSumsToTheTasksOfAProgram) {
  const ProgramInfo program = client.wait_for_program(submit_fibonacci());
  const ClusterStatus status = client.get_status();
  EXPECT_TRUE(status.has_quorum);
  EXPECT_EQ(status.under_replicated_shard_count, 0);
  ASSERT_EQ(status.sites.size(), kSiteCount);
  uint64_t frame_count = 0;
  for (const SiteStatus& site : status.sites) {
    EXPECT_EQ(site.state, SiteStatus::State::kActive);
    frame_count += site.counters.at("committed_frame_count");
  }
  EXPECT_EQ(frame_count, program.task_count);
}

TEST_P(SiteTest, AnySiteMayDieWheneverNoShardIsUnderReplicated) {
  put_items();
  for (size_t victim = 0; victim < kSiteCount; ++victim) {
    cluster.get_host(victim).cut_power();
    verify_safety_report();
    cluster.add_site();
    const TimePoint deadline = client.get_time() + 2min;
    while (!verify_safety_report()) {
      ASSERT_LT(client.get_time(), deadline);
    }
  }
  expect_items();
}

TEST_P(SiteTest, LastLiveSiteNamesTheMachinesThatItWaitsFor) {
  for (size_t index = 1; index < kSiteCount; ++index) {
    cluster.kill_site(index);
  }
  const ClusterStatus status = client.get_status();
  EXPECT_FALSE(status.has_quorum);
  EXPECT_EQ(status.unavailable_shard_count, status.shard_count);
  EXPECT_THAT(status.awaited_addresses, testing::ElementsAre("site1:7000", "site2:7000", "site3:7000", "site4:7000"));
  EXPECT_THAT([&] { client.put_item("name", "value"); },
              throws_client_error(ClientError::Code::kOutcomeUnknown, "quorum"));
}

TEST_P(SiteTest, EarlyArrivalsAfterAPowerLossNameTheOtherMachines) {
  cluster.get_simulator().run_for(30s);
  for (size_t index = 0; index < kSiteCount; ++index) {
    cluster.get_host(index).cut_power();
  }
  cluster.restart_site(0);
  cluster.restart_site(1);
  const ClusterStatus status = client.get_status();
  EXPECT_EQ(status.sites.at(0).state, SiteStatus::State::kJoining);
  EXPECT_EQ(status.sites.at(1).state, SiteStatus::State::kJoining);
  EXPECT_THAT(status.awaited_addresses, testing::ElementsAre("site2:7000", "site3:7000", "site4:7000"));
  EXPECT_THAT([&] { client.put_item("name", "value"); },
              throws_client_error(ClientError::Code::kUnavailable, "quorum"));
}

TEST_P(SiteTest, LeavesLoseNoItemsOrFrames) {
  put_items();
  const ProgramUid program = submit_fibonacci();
  const uint32_t attempt_number = get_program(client, program).attempt_number;
  cluster.get_simulator().run_for(100ms);
  cluster.stop_site(0);
  cluster.stop_site(1);
  ASSERT_TRUE(cluster.wait_until_exited(0, 10s));
  ASSERT_TRUE(cluster.wait_until_exited(1, 10s));
  expect_items();
  expect_fibonacci_output(program);
  EXPECT_EQ(get_program(client, program).attempt_number, attempt_number);
  EXPECT_EQ(client.get_status().sites.size(), kSiteCount - 2);

  cluster.restart_site(0);
  ASSERT_TRUE(cluster.wait_until_stable());
  EXPECT_EQ(client.get_status().sites.size(), kSiteCount - 1);
}

TEST_P(SiteTest, AllSitesLeaveAtOnceAndReturnInAnotherOrder) {
  put_items();
  const ProgramUid program = submit_fibonacci();
  cluster.get_simulator().run_for(100ms);
  for (size_t index = 0; index < kSiteCount; ++index) {
    cluster.stop_site(index);
    cluster.get_simulator().run_for(cluster.get_simulator().generate_duration(GetParam() % 4 * 20ms));
  }
  for (size_t index = 0; index < kSiteCount; ++index) {
    ASSERT_TRUE(cluster.wait_until_exited(index, 10s));
  }
  for (size_t index = kSiteCount; index-- > 0;) {
    cluster.restart_site(index);
    cluster.get_simulator().run_for(5s);
    EXPECT_FALSE(client.get_status().sites.empty());
  }
  ASSERT_TRUE(cluster.wait_until_stable());
  expect_items();
  expect_fibonacci_output(program);
}

TEST_P(SiteTest, AllSitesLeaveInTurnAndReturn) {
  put_items();
  for (size_t index = 0; index < kSiteCount; ++index) {
    cluster.stop_site(index);
    ASSERT_TRUE(cluster.wait_until_exited(index, 10s));
  }
  for (size_t index = 0; index < kSiteCount; ++index) {
    cluster.restart_site(index);
  }
  expect_items();
  EXPECT_TRUE(cluster.wait_until_stable());
}

INSTANTIATE_TEST_SUITE_P(Seeds, SiteTest, generate_seeds());

TEST(LargeClusterTest, StatusReachesAllSitesThroughTheTree) {
  constexpr size_t kSiteCount = 100;
  SimulatedCluster cluster({.site_count = kSiteCount});
  ASSERT_TRUE(cluster.wait_until_stable());
  cluster.get_simulator().run_for(5s);
  const TrafficCounters& traffic = cluster.get_host(kSiteCount - 1).get_traffic();
  const uint64_t initial_message_count = traffic.sent_message_count;
  const ClusterStatus status = cluster.add_client({kSiteCount - 1}).get_status();
  EXPECT_LT(traffic.sent_message_count - initial_message_count, 2 * ReportCollector::kFanOut);
  EXPECT_EQ(status.under_replicated_shard_count, 0);
  EXPECT_EQ(std::ranges::count_if(status.sites, [](const SiteStatus& site) { return !site.counters.empty(); }),
            kSiteCount);
}

TEST(LargeClusterTest, StatusOmitsOnlyTheCountersOfASiteThatAnswersLate) {
  constexpr size_t kSiteCount = 100;
  SimulatedCluster cluster({.site_count = kSiteCount});
  ASSERT_TRUE(cluster.wait_until_stable());
  cluster.get_simulator().run_for(5s);
  for (size_t index = 0; index < kSiteCount - 1; ++index) {
    const View& view = cluster.get_site(index).get_view();
    if (const SiteId site = cluster.get_site(index).get_report().process.site;
        view.is_voter(site) && site != view.leader) {
      cluster.get_host(index).pause_process();  // Each voter has descendants in the tree.
      break;
    }
  }
  const ClusterStatus status = cluster.add_client({kSiteCount - 1}).get_status();
  EXPECT_EQ(std::ranges::count_if(status.sites, [](const SiteStatus& site) { return site.counters.empty(); }), 1);
}

}  // namespace
}  // namespace neap
