// A worker pool recalls a task that is queued behind a long one. By then, another site may be running it.
#include "dataflow_fixture.h"
#include "simulation_support/recalling_executor.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

TEST(RecalledTask, MayWaitForAnItemThatItsRunOnAnotherSiteHasRequested) {
  const auto run_rounds = [](DataflowFixture& fixture) {
    return fixture.wait_for_output(fixture.submit_module("accumulation_rounds", {"1", "100", "12", "undeclared_read"}));
  };
  DataflowFixture reference({});
  const std::string expected_output = run_rounds(reference);
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    uint64_t recall_count = 0;
    DataflowFixture fixture({.seed = seed,
                             .host = {.latency = 10ms},
                             .executor = {.min_task_duration = 2ms, .max_task_duration = 5ms},
                             .wrap_executor = [&](Executor& executor, EventLoop& loop) {
                               return std::make_unique<RecallingExecutor>(executor, loop, recall_count);
                             }});
    EXPECT_EQ(run_rounds(fixture), expected_output) << seed;
    EXPECT_GT(recall_count, 0) << seed;
    EXPECT_GT(fixture.cluster.get_simulator().get_fault_point_count("retry.completed"), 0) << seed;
  }
}

}  // namespace
}  // namespace neap
