#include "dataflow_fixture.h"
#include "random_plan.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kSeedsPerTest = 10;

/// Kills, stops or adds one site at a time, so that no shard is ever lost and every program ends in its first attempt.
void run_with_churn(uint64_t seed) {
  DataflowFixture fixture(
      {.seed = seed,
       .site_count = 5 + seed % 12,
       .executor = {.worker_count = 1 + static_cast<uint32_t>(seed % 3), .max_task_duration = 20ms}});
  Simulator& simulator = fixture.cluster.get_simulator();
  std::vector<std::pair<random_plan::Plan, ProgramUid>> programs;
  for (const bool is_durable : {false, false, true}) {
    const random_plan::Plan plan{simulator.generate_random(), 8,
                                 static_cast<uint32_t>(2 + simulator.generate_random() % 60)};
    programs.emplace_back(plan, fixture.submit_module("random_program",
                                                      {std::to_string(plan.seed), std::to_string(plan.round_count),
                                                       std::to_string(plan.task_count)},
                                                      is_durable));
  }
  for (int fault = 0; fault < 8; ++fault) {
    simulator.run_for(simulator.generate_duration(200ms));
    const size_t index = simulator.generate_random() % fixture.cluster.get_site_count();
    if (fault % 4 == 1) {
      fixture.cluster.add_site();
    } else {
      if (fault % 4 == 3) {
        fixture.cluster.stop_site(index);
        ASSERT_TRUE(fixture.cluster.wait_until_exited(index));
      }
      fixture.cluster.restart_site(index);
    }
    ASSERT_TRUE(fixture.cluster.wait_until_stable());
  }
  for (const auto& [plan, program] : programs) {
    EXPECT_EQ(fixture.wait_for_output(program), std::to_string(random_plan::compute_expected_hash(plan)));
    EXPECT_EQ(get_program(fixture.client, program).attempt_number, 1);
  }
  fixture.expect_no_program_state();
}

class RandomProgram : public testing::TestWithParam<uint64_t> {};

TEST_P(RandomProgram, EqualsThePlainLoopUnderChurn) {
  for (uint64_t seed = GetParam() * kSeedsPerTest; seed < (GetParam() + 1) * kSeedsPerTest; ++seed) {
    SCOPED_TRACE(seed);
    run_with_churn(seed);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomProgram, testing::Range<uint64_t>(0, 8));

}  // namespace
}  // namespace neap
