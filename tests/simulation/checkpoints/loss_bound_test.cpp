// The progress that a power cut would cost while shards are repaired, and when checkpoints or tasks are slow.
#include <gtest/gtest-spi.h>

#include "checkpoint_fixture.h"

namespace neap {
namespace {

constexpr int64_t kLossBoundS = 60;

/// Returns the greatest age of the program's last committed cut during `duration`.
int64_t measure_max_checkpoint_age_s(CheckpointFixture& fixture, Duration duration) {
  const Simulator& simulator = fixture.cluster.get_simulator();
  int64_t max_age_ms = 0;
  for (const TimePoint end_time = simulator.get_time() + duration; simulator.get_time() < end_time;) {
    const int64_t cut_unix_ms = fixture.get_info().checkpoint_unix_ms;
    max_age_ms = std::max(max_age_ms, simulator.get_unix_time_ms() - cut_unix_ms);
    fixture.run_for(500ms);
  }
  std::cout << "greatest checkpoint age: " << max_age_ms << " ms\n";
  return max_age_ms / 1000;
}

void set_link_rates(CheckpointFixture& fixture, double link_mbit) {
  for (const size_t index : fixture.list_running_sites()) {
    HostOptions options = fixture.cluster.get_host(index).get_options();
    options.link_mbit = link_mbit;
    fixture.cluster.get_host(index).set_options(options);
  }
}

/// A program with 1 MiB of logged items runs while the shards of a killed site, of `shard_mib` each, are repaired.
int64_t measure_age_during_repair_s(double link_mbit, int shard_mib) {
  SimulatedClusterOptions options = CheckpointFixture::make_options(4);
  options.host.limits.flush_run_time_per_byte = 100us;
  CheckpointFixture fixture(options);
  fixture.submit_module("memory_load", {"hold", std::to_string(4 * shard_mib), "1048576"});
  fixture.run_for(3min);
  fixture.submit_chains({.chain_count = 4, .duration = 400s, .item_bytes = 256 << 10, .input_count = 0});
  fixture.run_until_fault_point("checkpoint.committed");
  set_link_rates(fixture, link_mbit);
  EXPECT_LT(measure_max_checkpoint_age_s(fixture, 1min), kLossBoundS);
  fixture.cluster.kill_site(1);
  const int64_t first_age_s = measure_max_checkpoint_age_s(fixture, 45s);
  EXPECT_GT(fixture.client.get_status().under_replicated_shard_count, 0);
  return std::max(first_age_s, measure_max_checkpoint_age_s(fixture, 100s));
}

// The fault simulation omits its check of the bound for programs of so many steps.
TEST(LossBound, HoldsForShortTasks) {
  for (const Duration delay : {20s, 35s, 50s}) {
    SimulatedClusterOptions options = CheckpointFixture::make_options(3);
    options.executor.min_task_duration = options.executor.max_task_duration = 5ms;
    CheckpointFixture fixture(options);
    fixture.submit_chains({.chain_count = 3, .duration = 10h, .input_count = 0});
    fixture.run_for(delay);
    const uint64_t promised_task_count = fixture.get_info().task_count;
    fixture.run_for(kLossBoundS * 1s);
    fixture.interrupt_power(fixture.list_running_sites());
    fixture.run_until_fault_point("rollback.resumed");
    EXPECT_GE(fixture.get_info().checkpoint_task_count, promised_task_count);
  }
}

TEST(LossBound, HoldsWhileLargeShardsAreRepaired) { EXPECT_LT(measure_age_during_repair_s(40, 200), kLossBoundS); }

TEST(LossBound, HoldsWhileLargeShardsAreRepairedOnVerySlowLinks) {
  EXPECT_LT(measure_age_during_repair_s(8, 100), kLossBoundS);
}

// An expected failure: docs/checkpoints.md, "Limits".
TEST(LossBoundKnownBug, HoldsIfACheckpointIsSlow) {
  SimulatedClusterOptions options = CheckpointFixture::make_options(3);
  options.host.disk_bytes_per_s = 200e3;
  options.executor.min_task_duration = options.executor.max_task_duration = 20s;
  CheckpointFixture fixture(options);
  fixture.submit_chains({.chain_count = 3, .duration = 100s, .item_bytes = 8 << 20, .input_count = 0});
  fixture.run_until_fault_point("checkpoint.committed");
  const int64_t age_s = measure_max_checkpoint_age_s(fixture, 4min);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(age_s, kLossBoundS), "age_s");
}

// An expected failure: docs/checkpoints.md, "Limits".
TEST(LossBoundKnownBug, HoldsIfATaskTakesMinutes) {
  const auto measure_run_time_s = [](bool has_power_cut) {
    SimulatedClusterOptions options = CheckpointFixture::make_options(3);
    options.executor.min_task_duration = options.executor.max_task_duration = 5min;
    CheckpointFixture fixture(options);
    const TimePoint start_time = fixture.client.get_time();
    fixture.submit_chains({.chain_count = 1, .duration = kTaskDuration, .input_count = 0});
    fixture.run_for(9min);
    if (has_power_cut) {
      fixture.interrupt_power(fixture.list_running_sites(), 1s);
    }
    EXPECT_EQ(fixture.client.wait_for_program(fixture.program, 2h).state, ProgramInfo::State::kSucceeded);
    return (fixture.client.get_time() - start_time) / 1s;
  };
  const int64_t loss_s = measure_run_time_s(true) - measure_run_time_s(false);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(loss_s, kLossBoundS), "loss_s");
}

}  // namespace
}  // namespace neap
