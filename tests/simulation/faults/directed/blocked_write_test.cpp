// Writes to a named item whose reader is in a recomputable shard that has lost both replicas.
#include "monitored_cluster.h"

namespace neap::faults {
namespace {

using namespace std::chrono_literals;

/// A program awaits the item "gauge", so its shard holds a copy of the item's absence.
class BlockedWrite : public testing::Test {
 protected:
  static constexpr size_t kSiteCount = 16;
  /// The first sites hold the votes and the catalog, and never fail.
  static constexpr size_t kServerCount = 5;

  /// With the default of an hour, only a write ends a shard's grace period, and no program does.
  explicit BlockedWrite(Duration max_progress_loss = 1h) : cluster(make_options(max_progress_loss)) {}

  static SimulatedClusterOptions make_options(Duration max_progress_loss) {
    SimulatedClusterOptions options = make_cluster_options(kSiteCount, 5ms);
    options.host.limits.max_progress_loss = max_progress_loss;
    options.configure_site = [](size_t index, MembershipOptions& site) { site.is_always_on = index < kServerCount; };
    return options;
  }

  void SetUp() override {
    for (int try_count = 0; try_count < 20; ++try_count) {
      program = cluster.start_program("named_item_programs", {"await", "gauge"});
      const size_t reader = cluster.run_to_fault_point("permission.received");
      cluster.run_for(1s);
      for (const auto& [shard, config] : cluster.get_view().shards) {
        holders = cluster.get_holders(shard);
        if (config.kind == ShardKind::kRecomputable && holders[0] == reader &&
            std::ranges::min(holders) >= kServerCount) {
          return;
        }
      }
      cancel_program(cluster.get_client(), program.id);
    }
    FAIL() << "each program had a replica on a server";
  }

  void isolate_holders() {
    for (size_t index = 0; index < kSiteCount; ++index) {
      for (const size_t holder : holders) {
        if (std::ranges::count(holders, index) == 0) {
          cluster.get_simulator().block_link(cluster.get_host(index), cluster.get_host(holder));
          cluster.get_simulator().block_link(cluster.get_host(holder), cluster.get_host(index));
        }
      }
    }
  }

  Duration measure_put() {
    const TimePoint start_time = cluster.get_time();
    client.put_item("gauge", "3.2 m");
    RecordProperty("put_ms", static_cast<int>((cluster.get_time() - start_time) / 1ms));
    return cluster.get_time() - start_time;
  }

  void expect_result(uint32_t attempt_number) {
    cluster.get_simulator().heal_network();
    const ProgramResult result = cluster.wait_for_result(program);
    EXPECT_THAT(result.format_output(), testing::HasSubstr("3.2 m"));
    EXPECT_EQ(result.status.attempt_number, attempt_number);
  }

  MonitoredCluster cluster;
  SimulatedClient& client = cluster.add_client({0});
  ProgramCase program;
  std::array<size_t, 2> holders{};
};

TEST_F(BlockedWrite, EndsTheGracePeriodOfACrashedPair) {
  cluster.kill_site(holders[0]);
  cluster.kill_site(holders[1]);
  EXPECT_LT(measure_put(), 12s);
  expect_result(2);
}

TEST_F(BlockedWrite, EndsTheWaitForAnOfflineReplicaWhosePartnerHasCrashed) {
  cluster.get_host(holders[1]).cut_power();
  cluster.get_site(holders[0]).begin_leave();
  cluster.get_site(holders[0]).close_replicas();
  ASSERT_TRUE(cluster.wait_until_exited(holders[0]));
  EXPECT_LT(measure_put(), 15s);
  expect_result(2);
}

TEST_F(BlockedWrite, EndsTheGracePeriodOfAnIsolatedPair) {
  isolate_holders();
  EXPECT_LT(measure_put(), 15s);
  expect_result(2);
}

TEST_F(BlockedWrite, IsBriefIfThePairHasLongBeenDown) {
  isolate_holders();
  cluster.run_for(1min);
  EXPECT_LT(measure_put(), 2s);
  expect_result(2);
}

TEST_F(BlockedWrite, NamesThePairAndRestartsNothingInAShortPartition) {
  isolate_holders();
  SimulatedClient& short_timeout_client = cluster.add_client({0}, 8s);
  EXPECT_THAT([&] { short_timeout_client.put_item("gauge", "3.2 m"); },
              testing::ThrowsMessage<ClientError>(
                  testing::AllOf(testing::HasSubstr(cluster.get_host(holders[0]).get_address()),
                                 testing::HasSubstr(cluster.get_host(holders[1]).get_address()))));
  cluster.get_simulator().heal_network();
  measure_put();
  expect_result(1);
}

TEST_F(BlockedWrite, AWriteToAnotherItemRestartsNothing) {
  isolate_holders();
  cluster.run_for(1min);
  client.put_item("other", "1");
  cluster.run_for(1min);
  cluster.get_simulator().heal_network();
  ASSERT_TRUE(cluster.wait_until_stable());
  measure_put();
  expect_result(1);
}

class BlockedWriteWithDefaultLossBound : public BlockedWrite {
 protected:
  BlockedWriteWithDefaultLossBound() : BlockedWrite(kDefaultSiteLimits.max_progress_loss) {}
};

TEST_F(BlockedWriteWithDefaultLossBound, EndsTheGracePeriodOfACrashedPair) {
  cluster.kill_site(holders[0]);
  cluster.kill_site(holders[1]);
  EXPECT_LT(measure_put(), 12s);
  expect_result(2);
}

TEST_F(BlockedWriteWithDefaultLossBound, EndsTheGracePeriodOfAnIsolatedPair) {
  isolate_holders();
  EXPECT_LT(measure_put(), 15s);
  expect_result(2);
}

TEST_F(BlockedWriteWithDefaultLossBound, IsBriefIfThePairHasLongBeenDown) {
  isolate_holders();
  cluster.run_for(1min);
  EXPECT_LT(measure_put(), 2s);
  expect_result(2);
}

}  // namespace
}  // namespace neap::faults
