// A site whose syncs do not return fails over, unless that would cost more than it gains.
#include <numeric>

#include "forwarding_network.h"
#include "monitored_cluster.h"
#include "replication/shard_health.h"

namespace neap::faults {
namespace {

using namespace std::chrono_literals;

/// As in the daemon's DiskMonitor.
constexpr Duration kDetectionTime = 5500ms;
constexpr Duration kMinStallTime = 2min;
/// Enough to reach every catalog shard, almost surely.
constexpr size_t kItemCount = 128;

/// The parameter is the number of sites and the index of the first site whose disk stalls. Site 0 is the leader.
class StalledDisk : public testing::TestWithParam<std::pair<size_t, size_t>> {
 protected:
  void set_sync_latency(size_t index, Duration latency) {
    HostOptions options = cluster.get_host(index).get_options();
    options.sync_latency = latency;
    cluster.get_host(index).set_options(options);
  }

  /// The disks stall in their next sync, which this call causes. It returns when the sites have noticed.
  void stall_disks(const std::vector<size_t>& indexes) {
    for (const size_t index : indexes) {
      set_sync_latency(index, kMinStallTime);
      Site* site = &cluster.get_site(index);
      storages.at(index)->write_batch({}, [site] { site->set_disk_stalled(false); });
      set_sync_latency(index, HostOptions().sync_latency);
    }
    cluster.run_for(kDetectionTime);
    for (const size_t index : indexes) {
      cluster.get_site(index).set_disk_stalled(true);
    }
  }

  SimulatedClusterOptions make_options() {
    SimulatedClusterOptions options = make_cluster_options(GetParam().first, 20ms, 1 + GetParam().second);
    options.wrap_network = [this](Platform& platform) {
      storages.push_back(&platform.storage);
      return std::make_unique<ForwardingNetwork>(platform.network);
    };
    return options;
  }

  void put_items(SimulatedClient& client, std::string_view value) {
    for (size_t index = 0; index < kItemCount; ++index) {
      client.put_item(std::to_string(index), value);
    }
  }

  void expect_items(std::string_view value) {
    for (size_t index = 0; index < kItemCount; ++index) {
      ASSERT_EQ(get_item(cluster.get_client(), std::to_string(index)), value);
    }
  }

  void wait_for_disks() {
    cluster.run_for(2 * kMinStallTime);
    ASSERT_TRUE(cluster.wait_until_stable());
  }

  std::vector<Storage*> storages;
  MonitoredCluster cluster{make_options()};
  const size_t stalled_index = GetParam().second;
};

TEST_P(StalledDisk, FailsOverWithinTenSecondsAndReturns) {
  put_items(cluster.get_client(), "old");
  const ProgramCase durable_program = cluster.start_program("fibonacci", {"13"}, true);
  const ProgramCase plain_program = cluster.start_program("fibonacci", {"13"});
  cluster.run_for(300ms);
  const TimePoint start_time = cluster.get_time();
  stall_disks({stalled_index});
  put_items(cluster.get_client(), "new");
  EXPECT_LT(cluster.get_time() - start_time, 10s + kItemCount * 10ms);
  cluster.expect_single_machine_result(durable_program);
  cluster.expect_single_machine_result(plain_program);

  put_items(cluster.add_client({stalled_index}), "newest");
  const ClusterStatus status = cluster.get_client().get_status();
  EXPECT_EQ(status.unavailable_shard_count, 0);
  for (const SiteStatus& site : status.sites) {
    EXPECT_EQ(site.counters.at("is_disk_stalled"), site.address == cluster.get_host(stalled_index).get_address());
  }
  ASSERT_LT(cluster.get_time() - start_time, kMinStallTime);
  wait_for_disks();
  expect_items("newest");
}

TEST_P(StalledDisk, FailsOverWhileItsSiteLeaves) {
  put_items(cluster.get_client(), "old");
  const TimePoint start_time = cluster.get_time();
  set_sync_latency(stalled_index, kMinStallTime);
  Site* site = &cluster.get_site(stalled_index);
  storages.at(stalled_index)->write_batch({}, [site] { site->set_disk_stalled(false); });
  set_sync_latency(stalled_index, HostOptions().sync_latency);
  cluster.stop_site(stalled_index);
  cluster.run_for(kDetectionTime);
  site->set_disk_stalled(true);
  put_items(cluster.get_client(), "new");
  EXPECT_LT(cluster.get_time() - start_time, 10s + kItemCount * 10ms);
  ASSERT_TRUE(cluster.wait_until_exited(stalled_index, 2 * kMinStallTime));
  expect_items("new");
}

TEST_P(StalledDisk, StaysAwayWhileEachSyncIsSlow) {
  if (cluster.get_site_count() < 4) {
    GTEST_SKIP() << "a pool of three needs the site";
  }
  put_items(cluster.get_client(), "old");
  const SiteId site = cluster.get_site(stalled_index).get_report().process.site;
  std::set<uint64_t> state_view_numbers;
  set_sync_latency(stalled_index, kDetectionTime + 2s);
  for (int count = 0; count < 20; ++count) {
    for (const bool is_stalled : {true, false}) {
      cluster.get_site(stalled_index).set_disk_stalled(is_stalled);
      cluster.run_for(is_stalled ? 3s : kDetectionTime);
      state_view_numbers.insert(cluster.get_view().sites.at(site).state_view_number);
    }
  }
  EXPECT_EQ(cluster.get_view().sites.at(site).state, SiteState::kSuspect);
  EXPECT_LE(state_view_numbers.size(), 5);
  set_sync_latency(stalled_index, HostOptions().sync_latency);
  wait_for_disks();
  expect_items("old");
}

TEST_P(StalledDisk, NeverTakesBothReplicasOfAShard) {
  put_items(cluster.get_client(), "old");
  const auto [primary, backup] = cluster.get_holders(1 + stalled_index);
  stall_disks({primary, backup});
  const auto is_unavailable = [this](const auto& entry) {
    return get_shard_health(cluster.get_view(), entry.second).is_unavailable;
  };
  EXPECT_FALSE(cluster.get_simulator().run_until(
      [&] { return std::ranges::any_of(cluster.get_view().shards, is_unavailable); }, 1min));
  wait_for_disks();
  expect_items("old");
}

TEST_P(StalledDisk, MovesNothingIfAllDisksStall) {
  put_items(cluster.get_client(), "old");
  std::vector<size_t> indexes(cluster.get_site_count());
  std::iota(indexes.begin(), indexes.end(), 0);
  stall_disks(indexes);
  cluster.run_for(1min);
  EXPECT_TRUE(cluster.get_client().get_status().has_quorum)
      << "the leader has stepped down, with no possible successor";
  // A shared disk completes the syncs of all sites at about the same time.
  for (const size_t index : indexes) {
    cluster.get_site(index).set_disk_stalled(false);
  }
  wait_for_disks();
  EXPECT_TRUE(cluster.get_view().withdrawal_view_numbers->empty());
  expect_items("old");
}

TEST_P(StalledDisk, MovesNothingIfAllDisksAreAsSlow) {
  for (size_t index = 0; index < cluster.get_site_count(); ++index) {
    set_sync_latency(index, kDetectionTime);
    cluster.get_site(index).set_disk_stalled(true);
  }
  cluster.run_for(kMinStallTime);
  EXPECT_TRUE(cluster.get_view().withdrawal_view_numbers->empty());
}

INSTANTIATE_TEST_SUITE_P(Sites, StalledDisk,
                         testing::Values(std::pair(3, 0), std::pair(3, 1), std::pair(3, 2), std::pair(4, 0),
                                         std::pair(5, 0), std::pair(5, 3), std::pair(8, 0), std::pair(8, 7)));

}  // namespace
}  // namespace neap::faults
