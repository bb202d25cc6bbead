// Each side of a partition is recovered, against the instructions, and then the partition heals.
#include "client/recovery_operations.h"
#include "dataflow_fixture.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

/// The parameter is the number of sites on the first side.
using DisjointRecoveries = testing::TestWithParam<size_t>;

TEST_P(DisjointRecoveries, NeverMergeAndKeepTheirWrites) {
  DataflowFixture fixture({.site_count = 4});
  SimulatedCluster& cluster = fixture.cluster;
  std::array<std::vector<size_t>, 2> sides;
  std::vector<SimulatedHost*> first_hosts;
  cluster.get_simulator().run_for(15s);
  for (size_t index = 0; index < cluster.get_site_count(); ++index) {
    sides.at(index < GetParam() ? 0 : 1).push_back(index);
    if (index < GetParam()) {
      first_hosts.push_back(&cluster.get_host(index));
    }
    cluster.restart_site(index);  // Then three voters are no quorum.
  }
  cluster.get_simulator().partition_hosts(first_hosts);
  cluster.get_simulator().run_for(15s);
  std::map<size_t, std::string> values;
  for (const std::vector<size_t>& side : sides) {
    SimulatedClient& client = cluster.add_client({side.front()});
    if (side.front() == 0) {
      first_hosts.push_back(&client.get_host());
    }
    cluster.get_simulator().heal_network();
    cluster.get_simulator().partition_hosts(first_hosts);
    const RecoveryPlan plan = plan_recovery(client);
    ASSERT_EQ(plan.excluded_addresses.size(), cluster.get_site_count() - side.size());
    recover_cluster(client, plan);
    if (side.size() > 1) {
      client.put_item("side", values[side.front()] = std::to_string(side.front()));
    }
  }
  cluster.get_simulator().heal_network();
  // An idle site sends some ten messages a second.
  const TrafficCounters& traffic = cluster.get_host(0).get_traffic();
  const auto is_flooding = [&, limit = traffic.sent_message_count + 10'000] {
    return traffic.sent_message_count > limit;
  };
  ASSERT_FALSE(cluster.get_simulator().run_until(is_flooding, 10s));
  for (size_t index = 0; index < cluster.get_site_count(); ++index) {
    cluster.restart_site(index);  // It dials its seeds on both sides.
  }
  ASSERT_FALSE(cluster.get_simulator().run_until(is_flooding, 1min));
  for (const auto& [index, value] : values) {
    EXPECT_EQ(get_item(cluster.add_client({index}), "side"), value);
  }
}

INSTANTIATE_TEST_SUITE_P(SideSizes, DisjointRecoveries, testing::Values(1, 2));

}  // namespace
}  // namespace neap
