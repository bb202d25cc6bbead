#include "dataflow_fixture.h"
#include "site/cluster_status.h"

namespace neap {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr InProcessExecutorOptions kShortTasks{.min_task_duration = 100us, .max_task_duration = 300us};

/// Returns the output of fused_ring with a separate task for each frame.
std::string run_separately(const std::vector<std::string>& arguments, uint64_t* task_count = nullptr) {
  DataflowFixture fixture({.site_count = 2, .host = {.limits = {.max_keyed_fusion_time = {}}}});
  const ProgramUid program = fixture.submit_module("fused_ring", arguments);
  std::string output = fixture.wait_for_output(program);
  if (task_count != nullptr) {
    *task_count = get_program(fixture.client, program).task_count;
  }
  EXPECT_EQ(fixture.cluster.get_simulator().get_fault_point_count("keyed_fusion.committed"), 0);
  return output;
}

/// Returns the number of frames that have needed no task of their own, on the running sites.
uint64_t count_saved_tasks(SimulatedCluster& cluster) {
  uint64_t count = 0;
  for (size_t index = 0; index < cluster.get_site_count(); ++index) {
    if (cluster.is_running(index)) {
      const auto counters = name_counters(cluster.get_site(index).get_report());
      count += counters.at("keyed_fusion_call_count") - counters.at("keyed_fusion_count");
    }
  }
  return count;
}

class KeyedFusionFeatures : public testing::TestWithParam<std::string> {};

TEST_P(KeyedFusionFeatures, KeepTheOutputAndTheFrameCountWhenASiteIsKilled) {
  // The tiles are large enough to be logged, so the backup repeats fused tasks.
  const std::vector<std::string> arguments{"36", "2100", "200", "150", GetParam()};
  uint64_t expected_task_count = 0;
  const std::string expected_output = run_separately(arguments, &expected_task_count);
  ASSERT_THAT(expected_output, testing::Not(HasSubstr("error")));
  uint64_t replay_count = 0;
  for (size_t victim = 0; victim < 3; ++victim) {
    DataflowFixture fixture({.seed = victim, .site_count = 3, .executor = kShortTasks});
    Simulator& simulator = fixture.cluster.get_simulator();
    const ProgramUid program = fixture.submit_module("fused_ring", arguments);
    ASSERT_TRUE(
        simulator.run_until([&] { return simulator.get_fault_point_count("keyed_fusion.committed") > 20; }, 9s));
    simulator.run_for(150ms);
    fixture.cluster.kill_site(victim);
    EXPECT_EQ(fixture.wait_for_output(program), expected_output);
    EXPECT_EQ(get_program(fixture.client, program).task_count, expected_task_count);
    EXPECT_GT(count_saved_tasks(fixture.cluster), 36 * 150 / 10);
    replay_count += simulator.get_fault_point_count("lineage.task_replayed");
  }
  EXPECT_GT(replay_count, 0);
}

INSTANTIATE_TEST_SUITE_P(All, KeyedFusionFeatures, testing::Values("", "oa", "ws", "cow", "cas", "bo"));

TEST(KeyedFusion, RunsManyStepsOfAChainInOneTask) {
  const std::vector<std::string> arguments{"1", "100", "1", "5000", "c"};
  DataflowFixture fixture({.site_count = 2, .executor = kShortTasks});
  const ProgramUid program = fixture.submit_module("fused_ring", arguments);
  EXPECT_EQ(fixture.wait_for_output(program), run_separately(arguments));
  EXPECT_EQ(get_program(fixture.client, program).task_count, 5004);
  EXPECT_GT(count_saved_tasks(fixture.cluster), 4850);
}

TEST(KeyedFusion, RunsManyStepsOfARingInOneTask) {
  const std::vector<std::string> arguments{"16", "8", "1", "500"};
  DataflowFixture fixture(
      {.site_count = 2,
       .executor = {.min_task_duration = 10us, .max_task_duration = 30us},
       .configure_site = [](size_t index, MembershipOptions& site) { site.worker_count = index == 0 ? 1 : 0; }});
  EXPECT_EQ(fixture.wait_for_output(fixture.submit_module("fused_ring", arguments)), run_separately(arguments));
  EXPECT_GT(count_saved_tasks(fixture.cluster), 16 * 500 - 100);
}

TEST(KeyedFusion, EndsATaskBeforeACallThatCannotBeFused) {
  const std::vector<std::string> arguments{"4", "100", "1", "2000", "co", "300"};
  DataflowFixture fixture({.site_count = 2, .executor = kShortTasks});
  EXPECT_EQ(fixture.wait_for_output(fixture.submit_module("fused_ring", arguments)), run_separately(arguments));
  EXPECT_GT(fixture.cluster.get_simulator().get_fault_point_count("keyed_fusion.call_omitted"), 0);
}

TEST(KeyedFusion, ReportsTheErrorsOfSeparateTasks) {
  for (const auto& [error, message] :
       {std::pair{"t", "the tile has failed"}, {"r", "data race on element 0"}, {"d", "advance_tile"}}) {
    for (const std::string shape : {"", "c"}) {
      DataflowFixture fixture({.site_count = 3, .executor = kShortTasks});
      const ProgramUid program =
          fixture.submit_module("fused_ring", {"12", "8", "1", "300", shape + error, "0", "200"});
      EXPECT_THAT(fixture.wait_for_output(program), testing::AllOf(testing::StartsWith("error"), HasSubstr(message)));
      EXPECT_GT(fixture.cluster.get_simulator().get_fault_point_count("keyed_fusion.committed"), 0);
    }
  }
}

TEST(KeyedFusion, SharesTheFramesAmongASitesWorkers) {
  const auto measure_run_time = [](uint32_t worker_count) {
    DataflowFixture fixture({.site_count = 2,
                             .executor = {.min_task_duration = 1ms, .max_task_duration = 1ms},
                             .configure_site = [=](size_t index, MembershipOptions& site) {
                               site.worker_count = index == 0 ? worker_count : 0;
                             }});
    Simulator& simulator = fixture.cluster.get_simulator();
    const TimePoint start_time = simulator.get_time();
    fixture.wait_for_output(fixture.submit_module("fused_ring", {"32", "8", "1", "300"}));
    EXPECT_GT(count_saved_tasks(fixture.cluster), 32 * 300 / 2);
    return simulator.get_time() - start_time;
  };
  EXPECT_GT(measure_run_time(1), 3.5 * measure_run_time(4));
}

}  // namespace
}  // namespace neap
