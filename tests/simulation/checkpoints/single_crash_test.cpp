// One crash rolls no program back, although the second copies of its values are logged tasks and loans.
#include <gtest/gtest-spi.h>

#include <random>

#include "checkpoint_fixture.h"

namespace neap {
namespace {

/// Crashes one random site while a ring runs. Some sites have no workers, and others may leave or join meanwhile.
/// Returns the number of replayed tasks.
uint64_t run_single_crash(uint64_t seed) {
  std::mt19937_64 random(seed);
  const auto draw_duration = [&random](Duration limit) { return Duration(random() % limit.count()); };
  SimulatedClusterOptions options{.seed = seed, .site_count = 3 + seed % 6, .executor = {.max_task_duration = 200ms}};
  options.host.limits.flush_run_time_per_byte = 1ms;
  options.configure_site = [&random](size_t index, MembershipOptions& site) {
    site.worker_count = index < 2 || random() % 3 != 0 ? 1 : 0;
  };
  CheckpointFixture fixture(options);
  const std::vector<std::string> arguments{"14", "4000", "600", "150"};
  fixture.program = fixture.submit_module("hashed_ring", arguments);
  fixture.run_for(draw_duration(15s));

  const size_t leaver_count = random() % (options.site_count - 2);
  for (size_t index = options.site_count - leaver_count; index < options.site_count; ++index) {
    fixture.cluster.stop_site(index);
  }
  if (random() % 3 == 0) {
    fixture.cluster.add_site();
  }
  fixture.run_for(draw_duration(random() % 2 == 0 ? 50ms : 500ms));
  const std::vector<size_t> running_sites = fixture.list_running_sites();
  const size_t victim = running_sites[random() % running_sites.size()];
  if (random() % 2 == 0) {
    fixture.cut_power({victim});
  } else {
    fixture.cluster.kill_site(victim);
  }
  if (random() % 2 == 0) {
    fixture.run_for(draw_duration(5s));
    fixture.restart_sites({victim});
  }
  const ProgramInfo info = fixture.client.wait_for_program(fixture.program, 1h);
  EXPECT_EQ(info.state, ProgramInfo::State::kSucceeded);
  EXPECT_EQ(info.attempt_number, 1);
  return fixture.count_fault_point("lineage.task_replayed");
}

class SingleCrash : public testing::TestWithParam<uint64_t> {};

TEST_P(SingleCrash, RollsNothingBack) {
  constexpr uint64_t kSeedCount = 12;
  uint64_t replayed_count = 0;
  for (uint64_t seed = GetParam() * kSeedCount; seed < (GetParam() + 1) * kSeedCount; ++seed) {
    SCOPED_TRACE(seed);
    replayed_count += run_single_crash(seed);
  }
  EXPECT_GT(replayed_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SingleCrash, testing::Range<uint64_t>(0, 4));

// An expected failure: journal/bugs/known-n31-one-crash-rolls-back.md.
TEST(IrreproducibleTaskKnownBug, OneCrashRollsNothingBack) {
  SimulatedClusterOptions options{.site_count = 3, .executor = {.max_task_duration = 200ms}};
  options.host.limits.flush_run_time_per_byte = 1ms;
  options.host.limits.audit_fraction = 0;  // An audit would fail the program first.
  CheckpointFixture fixture(options);
  fixture.program = fixture.submit_module("hashed_ring", {"14", "4000", "600", "150", "1"});
  fixture.run_for(5s);
  fixture.cluster.kill_site(1);
  const uint32_t rollback_count = fixture.client.wait_for_program(fixture.program, 1h).rollback_count;
  EXPECT_EQ(fixture.count_fault_point("lineage.replay_abandoned") > 0, rollback_count > 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(rollback_count, 0), "rollback_count");
}

}  // namespace
}  // namespace neap
