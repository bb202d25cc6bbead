#include "monitored_cluster.h"

namespace neap::faults {
namespace {

using namespace std::chrono_literals;

TEST(Leave, BothHoldersOfAnItemLeaveAndThenItsNewHolder) {
  for (uint64_t seed = 0; seed < 8; ++seed) {
    SCOPED_TRACE(seed);
    MonitoredCluster cluster(make_cluster_options(6, 10ms, seed));
    const std::string value(3'000'000, 'v');
    cluster.get_client().put_item("mesh", value);
    const ProgramCase program = cluster.start_program("random_program", {"1", "6", "20"});
    cluster.run_for(200ms);

    const ShardId shard = make_named_item_id("mesh").directory_shard;
    const auto holders = cluster.get_holders(shard);
    std::set<size_t> leavers(holders.begin(), holders.end());
    cluster.stop_site(holders[0]);
    cluster.stop_site(holders[1]);
    ASSERT_TRUE(cluster.run_until([&] { return leavers.insert(cluster.get_holders(shard)[1]).second; }));
    cluster.stop_site(cluster.get_holders(shard)[1]);
    for (const size_t index : leavers) {
      ASSERT_TRUE(cluster.wait_until_exited(index, 5s));
    }
    ASSERT_TRUE(cluster.wait_until_stable(5s));
    EXPECT_TRUE(get_item(cluster.get_client(), "mesh") == value);
    cluster.expect_single_machine_result(program);
  }
}

/// Lets site 0 leave under load, and restarts it when it reaches `step` for the given time. Returns the steps reached.
Counters interrupt_leave(size_t site_count, std::string_view step, uint64_t occurrence) {
  SCOPED_TRACE(fmt::format("{} sites, restart at {} number {}", site_count, step, occurrence));
  MonitoredCluster cluster(make_cluster_options(site_count, 5ms));
  const std::vector<std::string> names{"a", "b", "c", "d", "e", "f"};
  for (const std::string& name : names) {
    cluster.get_client().put_item(name, name);
  }
  const ProgramCase recomputable = cluster.start_program("random_program", {"2", "3", "8"});
  const ProgramCase durable = cluster.start_program("random_program", {"3", "3", "8"}, true);
  cluster.run_for(100ms);

  Counters step_counts;
  cluster.set_fault_point_handler([&](size_t site_index, std::string_view name) {
    if (site_index == 0 && ++step_counts[std::string(name)] == occurrence && name == step) {
      cluster.kill_site(0);
    }
  });
  cluster.stop_site(0);
  EXPECT_TRUE(cluster.wait_until_exited(0));
  cluster.set_fault_point_handler({});
  cluster.restart_site(0);

  cluster.expect_single_machine_result(recomputable);
  cluster.expect_single_machine_result(durable);
  for (const std::string& name : names) {
    EXPECT_EQ(get_item(cluster.get_client(), name), name);
  }
  return step_counts;
}

TEST(Leave, ARestartAtAnyStepLosesNothing) {
  // With four sites the replicas move, and with two they are closed to disk.
  for (const size_t site_count : {4, 2}) {
    const Counters step_counts = interrupt_leave(site_count, "", 0);
    EXPECT_TRUE(step_counts.contains(site_count == 2 ? "site.replicas_closed" : "replication.swap_proposed"));
    for (const auto& [step, count] : step_counts) {
      for (const uint64_t occurrence : std::set<uint64_t>{1, count}) {
        EXPECT_GE(interrupt_leave(site_count, step, occurrence)[step], occurrence);
      }
    }
  }
}

TEST(Leave, AnIdleSiteHandsOverGigabytes) {
  MonitoredCluster cluster(make_cluster_options(3, 1ms));
  // The simulated network and disks share the bytes of one buffer.
  const Buffer value = Buffer::copy_from(std::string(abi::kMaxItemBytes, 'v'));
  constexpr int kItemCount = 64;
  for (int index = 0; index < kItemCount; ++index) {
    cluster.get_client().run_request<catalog::WriteReply>(
        catalog::PutItem{.name = std::to_string(index), .value = value});
  }
  const uint64_t held_bytes = cluster.get_site(0).get_report().replication.held_bytes;
  ASSERT_GT(held_bytes, uint64_t{2} << 30U);

  cluster.stop_site(0);
  // One byte takes 8 ns on the 1 Gbit/s link.
  ASSERT_TRUE(cluster.wait_until_exited(0, 2 * held_bytes * 8ns));
  ASSERT_TRUE(cluster.wait_until_stable());
  for (int index = 0; index < kItemCount; ++index) {
    EXPECT_TRUE(cluster.get_client().run_request<catalog::ItemReply>(catalog::GetItem{std::to_string(index)}).value ==
                value);
  }
}

TEST(Leave, BulkMovesOnCappedLinksMakeNoSiteSuspect) {
  SimulatedClusterOptions options = make_cluster_options(4, 1ms);
  options.host.link_mbit = 10;
  MonitoredCluster cluster(options);
  bool was_any_suspect = false;
  cluster.set_fault_point_handler([&](size_t /*site_index*/, std::string_view /*name*/) {
    for (const auto& [site, info] : cluster.get_view().sites) {
      was_any_suspect |= info.state == SiteState::kSuspect;
    }
  });
  const std::string value(size_t{8} << 20U, 'v');
  for (int index = 0; index < 12; ++index) {
    cluster.get_client().put_item(std::to_string(index), value);
  }
  const TimePoint start_time = cluster.get_time();
  cluster.add_site();
  cluster.stop_site(0);
  cluster.stop_site(1);
  ASSERT_TRUE(cluster.wait_until_stable(10min));
  EXPECT_GT(cluster.get_time() - start_time, 20s) << "the links must be saturated for several failure timeouts";
  EXPECT_FALSE(was_any_suspect);
  EXPECT_TRUE(get_item(cluster.get_client(), "0") == value);
}

}  // namespace
}  // namespace neap::faults
