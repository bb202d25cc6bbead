// Sites leave while checkpoints are stored.
#include "checkpoint_fixture.h"
#include "replication/shard_health.h"

namespace neap {
namespace {

TEST(Checkpoints, KeepTheLossBoundWhileSitesLeaveFasterThanOneIsStored) {
  SimulatedClusterOptions options = CheckpointFixture::make_options(12);
  options.host.disk_bytes_per_s = 1e6;
  options.host.limits.min_large_shard_bytes = 1U << 20U;
  CheckpointFixture fixture(options);
  fixture.submit_chains({.chain_count = 24, .duration = 150s, .item_bytes = 1 << 20, .input_count = 0});
  fixture.run_until_fault_point("checkpoint.committed");
  Simulator& simulator = fixture.cluster.get_simulator();
  int64_t max_age_ms = 0;
  for (size_t index = 0; index < 50; ++index) {
    fixture.cluster.add_site();
    fixture.cluster.stop_site(3 + index);  // Newcomers join through the first sites.
    const int64_t checkpoint_unix_ms = fixture.get_info().checkpoint_unix_ms;
    fixture.run_for(3s);
    max_age_ms = std::max(max_age_ms, simulator.get_unix_time_ms() - checkpoint_unix_ms);
  }
  EXPECT_LT(max_age_ms, 60'000);
  EXPECT_GT(fixture.count_fault_point("checkpoint.urgent"), 0);
  fixture.expect_undisturbed_result();
  EXPECT_EQ(fixture.get_info().rollback_count, 0);
}

TEST(Checkpoints, SurviveTheMoveOfAShardWhosePartIsBeingStored) {
  SimulatedClusterOptions options = CheckpointFixture::make_options(12);
  options.host.disk_bytes_per_s = 1e6;
  CheckpointFixture fixture(options);
  fixture.submit_chains({.chain_count = 1, .duration = 100s, .item_bytes = 3 << 20, .input_count = 0});
  fixture.run_until_fault_point("checkpoint.committed");
  fixture.run_until_fault_point("checkpoint.upload_started");
  const SiteId primary = fixture.get_view().shards.at(fixture.list_used_shards(true).at(0)).primary.site;
  for (const size_t index : fixture.list_running_sites()) {
    if (fixture.cluster.get_site(index).get_report().process.site == primary) {
      fixture.cluster.stop_site(index);
    }
  }
  const uint64_t started_count = fixture.count_fault_point("checkpoint.started");
  fixture.run_until_fault_point("checkpoint.committed");
  EXPECT_EQ(fixture.count_fault_point("checkpoint.started"), started_count);
  EXPECT_EQ(fixture.count_fault_point("checkpoint.part_recovered"), 1);

  fixture.run_for(1s);
  const uint64_t task_count = fixture.get_info().checkpoint_task_count;
  fixture.interrupt_power(fixture.list_running_sites());
  fixture.run_until_fault_point("rollback.resumed");
  EXPECT_EQ(fixture.get_info().checkpoint_task_count, task_count);
  fixture.expect_undisturbed_result();
  EXPECT_EQ(fixture.count_fault_point("rollback.checkpoint_lost"), 0);
}

/// The seed, and whether every second leaver is killed during its leave.
class RollingLeaves : public testing::TestWithParam<std::tuple<uint64_t, bool>> {};

// The copies of the one large part share the links with the moves of its shard and with the inputs of audits.
TEST_P(RollingLeaves, KeepTheLossBoundOfALargePartOnSlowLinks) {
  const auto [seed, has_kills] = GetParam();
  SimulatedClusterOptions options = CheckpointFixture::make_options(5, seed);
  options.host.link_mbit = 100;
  options.host.limits.flush_run_time_per_byte = 100us;
  CheckpointFixture fixture(options);
  fixture.submit_chains({.chain_count = 1, .duration = 400s, .item_bytes = 40'000'000, .input_count = 0});
  fixture.run_until_fault_point("checkpoint.committed");
  Simulator& simulator = fixture.cluster.get_simulator();
  TimePoint round_time = simulator.get_time();
  TimePoint cut_time = round_time;
  Duration max_age{};
  // No cut ends during the replay after a kill, but the chain then makes no progress that it could lose.
  std::optional<TimePoint> kill_time;
  simulator.set_fault_point_hook([&](SimulatedHost& /*host*/, std::string_view name) {
    if (name == "checkpoint.started") {
      round_time = simulator.get_time();
    } else if (name == "checkpoint.committed") {
      max_age = std::max(max_age, simulator.get_time() - std::exchange(cut_time, round_time));
    } else if (name == "lineage.replay_finished" && kill_time) {
      const TimePoint now = simulator.get_time();
      cut_time += now - std::max(*kill_time, cut_time);
      round_time += now - std::max(*std::exchange(kill_time, std::nullopt), round_time);
    }
  });
  const TimePoint end_time = simulator.get_time() + 150s;
  for (size_t index = 0; simulator.get_time() < end_time; ++index) {
    fixture.cluster.add_site();
    fixture.cluster.stop_site(index);
    if (has_kills && index % 2 == 1 && !fixture.cluster.wait_until_exited(index, 400ms)) {
      fixture.cluster.kill_site(index);
      kill_time = simulator.get_time();
      fixture.run_for(2s);
      const auto is_under_replicated = [&](const auto& shard) {
        return get_shard_health(fixture.get_view(), shard.second).is_under_replicated;
      };
      EXPECT_TRUE(simulator.run_until(
          [&] { return std::ranges::none_of(fixture.get_view().shards, is_under_replicated); }, 3min));
    }
    EXPECT_TRUE(fixture.cluster.wait_until_exited(index, 3min));
    fixture.run_for(3s);
  }
  fixture.run_until_fault_point("checkpoint.committed");
  simulator.set_fault_point_hook({});
  const int64_t max_age_s = max_age / 1s;
  std::cout << "greatest age: " << max_age_s << " s, with " << fixture.cluster.get_site_count() - 5 << " leaves\n";
  EXPECT_LT(max_age_s, 60);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RollingLeaves, testing::Combine(testing::Range<uint64_t>(1, 7), testing::Bool()));

}  // namespace
}  // namespace neap
