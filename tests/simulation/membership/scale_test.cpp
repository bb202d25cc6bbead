// Join storms, drains and idle traffic with hundreds of sites. The times are simulated.
#include <fmt/format.h>

#include "membership_cluster.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

struct PhaseResult {
  Duration duration{};
  uint64_t view_count = 0;
  uint64_t median_message_count = 0;  ///< Sent and received by one site.
  uint64_t max_message_count = 0;
  uint64_t max_sent_bytes = 0;
};

PhaseResult measure_phase(MembershipCluster& cluster, std::string_view name, const std::function<void()>& run_phase) {
  std::vector<TrafficCounters> initial_traffic(cluster.get_site_count());
  for (size_t index = 0; index < cluster.get_site_count(); ++index) {
    initial_traffic[index] = cluster.get_host(index).get_traffic();
  }
  const TimePoint start_time = cluster.get_simulator().get_time();
  const uint64_t initial_view_number = cluster.get_latest_view().number;
  run_phase();
  EXPECT_TRUE(cluster.wait_until_stable());

  PhaseResult result{.duration = cluster.get_simulator().get_time() - start_time,
                     .view_count = cluster.get_latest_view().number - initial_view_number};
  initial_traffic.resize(cluster.get_site_count());
  std::vector<uint64_t> message_counts;
  for (size_t index = 0; index < cluster.get_site_count(); ++index) {
    const TrafficCounters& traffic = cluster.get_host(index).get_traffic();
    const TrafficCounters& initial = initial_traffic[index];
    message_counts.push_back(traffic.sent_message_count + traffic.received_message_count - initial.sent_message_count -
                             initial.received_message_count);
    result.max_sent_bytes = std::max(result.max_sent_bytes, traffic.sent_byte_count - initial.sent_byte_count);
  }
  std::erase(message_counts, 0);
  std::ranges::sort(message_counts);
  result.median_message_count = message_counts.at(message_counts.size() / 2);
  result.max_message_count = message_counts.back();
  fmt::print("{}: {} ms, {} views, messages per site: median {}, max {}; max bytes sent {}\n", name,
             result.duration / 1ms, result.view_count, result.median_message_count, result.max_message_count,
             result.max_sent_bytes);
  return result;
}

PhaseResult measure_joins(MembershipCluster& cluster, size_t count, Duration interval) {
  return measure_phase(cluster, "joins", [&] {
    for (size_t index = 0; index < count; ++index) {
      cluster.add_site();
      cluster.get_simulator().run_for(interval);
    }
  });
}

/// The oldest sites leave, so all voters and catalog shards move.
PhaseResult measure_leaves(MembershipCluster& cluster, size_t count, Duration interval) {
  return measure_phase(cluster, "leaves", [&] {
    for (size_t index = 0; index < count; ++index) {
      cluster.stop_site(index);
      cluster.get_simulator().run_for(interval);
    }
  });
}

TEST(MembershipScale, GradualJoinStormAndDrainAt420Sites) {
  MembershipCluster cluster(1, 20);
  ASSERT_TRUE(cluster.wait_until_stable());
  const PhaseResult joins = measure_joins(cluster, 400, 25ms);
  EXPECT_LT(joins.duration, 11s);
  EXPECT_LT(joins.max_message_count, 50 * joins.view_count);
  const PhaseResult leaves = measure_leaves(cluster, 200, 25ms);
  EXPECT_LT(leaves.duration, 7s);
  EXPECT_LT(leaves.max_message_count, 50 * leaves.view_count);
  EXPECT_EQ(cluster.get_latest_view().sites.size(), 220);
  EXPECT_EQ(cluster.get_latest_view().shards.size(), kCatalogShardCount + 2 * 420);
}

TEST(MembershipScale, SimultaneousJoinsIdlenessAndLeavesAt1000Sites) {
  MembershipCluster cluster(2, 20);
  ASSERT_TRUE(cluster.wait_until_stable());
  const PhaseResult joins = measure_joins(cluster, 980, 0s);
  EXPECT_LT(joins.duration, 1s);
  EXPECT_LT(joins.view_count, 30);
  cluster.get_simulator().run_for(15s);
  const PhaseResult idle = measure_phase(cluster, "idle", [&] { cluster.get_simulator().run_for(20s); });
  EXPECT_EQ(idle.view_count, 0);
  EXPECT_LT(idle.max_sent_bytes / 20, 2000);
  EXPECT_LT(idle.max_message_count, 10 * idle.median_message_count);
  const PhaseResult leaves = measure_leaves(cluster, 500, 0s);
  EXPECT_LT(leaves.duration, 3s);
  EXPECT_LT(leaves.view_count, 40);
  EXPECT_EQ(cluster.get_latest_view().sites.size(), 500);
}

TEST(MembershipScale, PowerLossOfMostSitesIsDetectedInFewRounds) {
  MembershipCluster cluster(3, 20);
  ASSERT_TRUE(cluster.wait_until_stable());
  measure_joins(cluster, 400, 0s);
  const PhaseResult outage = measure_phase(cluster, "power loss", [&] {
    for (size_t index = 20; index < 420; ++index) {
      cluster.get_host(index).cut_power();
    }
  });
  EXPECT_LT(outage.duration, 15s);
}

}  // namespace
}  // namespace neap
