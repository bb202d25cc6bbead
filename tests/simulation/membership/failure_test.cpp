// Failure detection and relaying.
#include <fmt/format.h>

#include <set>

#include "membership_cluster.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

constexpr size_t kSiteCount = 16;

/// Returns the longest time, over many seeds, from a fault until every running site knows of it.
Duration measure_detection(bool targets_leader, void (SimulatedHost::*inject_fault)()) {
  Duration longest{};
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    MembershipCluster cluster(seed, kSiteCount);
    EXPECT_TRUE(cluster.wait_until_stable());
    cluster.get_simulator().run_for(1s + cluster.get_simulator().generate_duration(2s));
    const size_t target = targets_leader ? cluster.get_leader_index() : cluster.find_non_voter_index();
    (cluster.get_host(target).*inject_fault)();
    longest = std::max(longest, cluster.measure_until([&] {
      return std::ranges::none_of(cluster.get_running_indexes(), [&](size_t index) {
        return cluster.get_view(index).is_site_live(cluster.get_site_id(target));
      });
    }));
  }
  fmt::print("longest detection: {} ms\n", longest / 1ms);
  return longest;
}

TEST(MembershipFailure, KilledSiteIsSuspectWithin100Ms) {
  EXPECT_LT(measure_detection(false, &SimulatedHost::crash_process), 100ms);
}

TEST(MembershipFailure, KilledLeaderIsSuspectWithin100Ms) {
  EXPECT_LT(measure_detection(true, &SimulatedHost::crash_process), 100ms);
}

TEST(MembershipFailure, SilentSiteIsSuspectWithin3S) {
  EXPECT_LT(measure_detection(false, &SimulatedHost::cut_power), 3s);
}

TEST(MembershipFailure, SilentLeaderIsSuspectWithin3S) {
  EXPECT_LT(measure_detection(true, &SimulatedHost::cut_power), 3s);
}

TEST(MembershipFailure, PausedSiteBecomesActiveAgainAndReportsNobody) {
  MembershipCluster cluster(1, kSiteCount);
  ASSERT_TRUE(cluster.wait_until_stable());
  const uint64_t view_number = cluster.get_latest_view().number;
  const size_t index = cluster.get_leader_index();
  cluster.get_host(index).pause_process();
  cluster.get_simulator().run_for(20s);
  EXPECT_FALSE(cluster.get_latest_view().is_site_live(cluster.get_site_id(index)));
  cluster.get_host(index).resume_process();
  ASSERT_TRUE(cluster.wait_until_stable(2s));
  cluster.get_simulator().run_for(10s);
  for (const auto& [site, info] : cluster.get_latest_view().sites) {
    EXPECT_EQ(info.state_view_number > view_number, site == cluster.get_site_id(index));
  }
}

TEST(MembershipFailure, SiteThatCannotReceiveIsTheOnlySuspect) {
  MembershipCluster cluster(2, kSiteCount);
  ASSERT_TRUE(cluster.wait_until_stable());
  const size_t target = cluster.find_non_voter_index();
  for (size_t index = 0; index < kSiteCount; ++index) {
    cluster.get_simulator().block_link(cluster.get_host(index), cluster.get_host(target));
  }
  cluster.get_simulator().run_for(5s);
  const View view = cluster.get_latest_view();
  for (const auto& [site, info] : view.sites) {
    EXPECT_EQ(info.is_live(), site != cluster.get_site_id(target));
  }
  cluster.get_simulator().run_for(60s);
  EXPECT_EQ(cluster.get_latest_view().number, view.number);
}

/// Sends a message between every two sites, and returns how many arrive.
size_t count_delivered_pairs(MembershipCluster& cluster) {
  auto delivered_count = std::make_shared<size_t>(0);
  for (const size_t sender : cluster.get_running_indexes()) {
    Messenger& messenger = cluster.get_service(sender).get_messenger();
    messenger.set_message_handler(
        Service::kStatus,
        [delivered_count](const ProcessId& /*sender*/, const Message& /*message*/) { ++*delivered_count; });
    for (const size_t receiver : cluster.get_running_indexes()) {
      messenger.send_message(cluster.get_site_id(receiver), Service::kStatus, Priority::kBulk, {});
    }
  }
  cluster.get_simulator().run_for(1s);
  return *delivered_count;
}

void expect_full_connectivity(MembershipCluster& cluster) {
  for (int round = 0; round < 30; ++round) {
    count_delivered_pairs(cluster);
  }
  ASSERT_TRUE(cluster.wait_until_stable(0s));
  const uint64_t view_number = cluster.get_latest_view().number;
  for (int round = 0; round < 20; ++round) {
    ASSERT_EQ(count_delivered_pairs(cluster), kSiteCount * kSiteCount);
  }
  EXPECT_EQ(cluster.get_latest_view().number, view_number);
}

TEST(MembershipRelay, RandomOneWayFaultsAreRelayedAround) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    MembershipCluster cluster(seed, kSiteCount);
    ASSERT_TRUE(cluster.wait_until_stable());
    Simulator& simulator = cluster.get_simulator();
    for (int count = 0; count < 50; ++count) {
      const SimulatedHost& sender = cluster.get_host(simulator.generate_random() % kSiteCount);
      simulator.block_link(sender, cluster.get_host(simulator.generate_random() % kSiteCount));
    }
    expect_full_connectivity(cluster);
  }
}

TEST(MembershipRelay, SiteWithOneWorkingLinkStaysActive) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    MembershipCluster cluster(seed, kSiteCount);
    ASSERT_TRUE(cluster.wait_until_stable());
    const SimulatedHost& target = cluster.get_host(seed);
    for (size_t index = 0; index < kSiteCount - 1; ++index) {
      cluster.get_simulator().block_link(target, cluster.get_host(index));
      cluster.get_simulator().block_link(cluster.get_host(index), target);
    }
    expect_full_connectivity(cluster);
  }
}

TEST(MembershipRelay, MessageForReplacedSiteNeverReachesNewSiteAtItsAddress) {
  MembershipCluster cluster(3, 2);
  ASSERT_TRUE(cluster.wait_until_stable());
  const SiteId previous_site = cluster.get_site_id(1);
  cluster.get_host(1).crash_process();
  cluster.get_host(1).get_disk() = {};
  cluster.start_site(1);
  std::vector<std::string> texts;
  cluster.get_service(1).get_messenger().set_message_handler(Service::kStatus,
                                                             [&](const ProcessId& /*sender*/, const Message& message) {
                                                               texts.emplace_back(message.header.as_string_view());
                                                             });
  cluster.get_simulator().run_for(1s);
  Messenger& messenger = cluster.get_service(0).get_messenger();
  messenger.send_message(previous_site, Service::kStatus, Priority::kControl,
                         {.header = Buffer::copy_from("previous")});
  messenger.send_message(cluster.get_site_id(1), Service::kStatus, Priority::kControl,
                         {.header = Buffer::copy_from("current")});
  cluster.get_simulator().run_for(1s);
  EXPECT_EQ(texts, std::vector<std::string>{"current"});
}

TEST(MembershipRelay, ConnectionResetIsAnInterruptionButNoFailure) {
  MembershipCluster cluster(4, 3);
  ASSERT_TRUE(cluster.wait_until_stable());
  cluster.get_simulator().run_for(1s);
  const uint64_t view_number = cluster.get_latest_view().number;
  std::set<SiteId> peers;
  cluster.get_service(0).get_messenger().add_interruption_handler([&](SiteId peer) { peers.insert(peer); });
  cluster.get_host(0).reset_connections(cluster.get_host(1));
  cluster.get_simulator().run_for(10s);
  EXPECT_EQ(peers, std::set{cluster.get_site_id(1)});
  EXPECT_EQ(cluster.get_latest_view().number, view_number);
}

}  // namespace
}  // namespace neap
