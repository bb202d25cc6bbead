#include "executor_fixture.h"
#include "platform/simulation/simulator.h"

namespace neap {
namespace {

constexpr const char* kName = "static_entry";
constexpr abi::Module kStaticModule{abi::kVersion, 1, &kName, [](uint32_t, const abi::Invocation*) {}};

class InProcessExecutorTest : public ExecutorFixture {
 public:
  /// Returns the completion times of 6 tasks on 2 workers.
  std::vector<Duration> simulate_tasks(Duration max_task_duration, uint64_t seed) {
    Simulator simulator(0);
    const auto simulated = create_in_process_executor(simulator, {2, 1ms, max_task_duration, seed});
    simulated->set_listener(this);
    simulated->register_module({}, kStaticModule);
    EXPECT_TRUE(simulated->open_program(program, {}));
    std::vector<Duration> times;
    on_result = [&] { times.push_back(simulator.get_time().time_since_epoch()); };
    results.clear();
    for (TaskId id = 0; id < 6; ++id) {
      EXPECT_EQ(simulated->has_capacity(), id < 2);
      simulated->submit_task({.id = id, .program = program});
    }
    simulator.run_for(1s);
    EXPECT_THAT(results.at(5).microthread_names, ElementsAre(kName));
    return times;
  }
};

TEST_F(InProcessExecutorTest, RunsOneTaskAtATimeOnEachWorker) {
  EXPECT_THAT(simulate_tasks(1ms, 0), ElementsAre(1ms, 1ms, 2ms, 2ms, 3ms, 3ms));
}

TEST_F(InProcessExecutorTest, SeedDeterminesTheDurations) {
  const std::vector<Duration> expected = simulate_tasks(9ms, 1);
  EXPECT_EQ(simulate_tasks(9ms, 1), expected);
  EXPECT_NE(simulate_tasks(9ms, 2), expected);
}

TEST_F(InProcessExecutorTest, DestructionUnwindsSuspendedTasks) {
  start_in_process_executor();
  wait_for_request(submit_script({{Operation::kRead, {kItem}}}));
  submit_script({});
  start_in_process_executor();
  EXPECT_THAT(get_outputs(run_script({{Operation::kEmitLiveTaskCount}})), ElementsAre("1"));
  EXPECT_TRUE(results.empty());
}

}  // namespace
}  // namespace neap
