// Tasks whose only run is on another site, because they have failed on their own.
#include "retry_fixture.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

constexpr WorkerFault kLongRun{.slowdown = 1e7};

TEST(RemoteRun, ReleasesItsPinsWhileItWaitsForAWorker) {
  size_t run_count = 0;
  DataflowFixture fixture({.site_count = 2,
                           .host = {.latency = 30ms},
                           .executor = {.max_task_duration = 1ms,
                                        .adjust_duration = [](std::string_view name, Duration drawn) -> Duration {
                                          return name == "run_slowly" ? 1h : drawn;
                                        }},
                           .select_worker_fault = [&](size_t /*index*/, const Task& task) {
                             const bool is_first_run = !task.items.empty() && ++run_count == 1;
                             return is_first_run ? WorkerFault{WorkerFault::Kind::kKill} : WorkerFault();
                           }});
  const std::string counter(sizeof(int64_t), '\1');
  fixture.client.put_item("counter", counter);
  const ProgramUid writer = fixture.submit_module("transaction_cases", {"write_and_read"}, true);
  ASSERT_TRUE(fixture.cluster.get_simulator().run_until([&] { return run_count == 2; }, 5min));
  fixture.submit_module("transaction_cases", {"run_slowly", "16"});
  fixture.cluster.get_simulator().run_for(2min);
  ASSERT_FALSE(get_program(fixture.client, writer).has_ended());
  EXPECT_NO_THROW(fixture.client.put_item("counter", counter));
}

TEST(RemoteRun, DisplacesTheNeedlessSecondRunOfALongTask) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    RetryFixture fixture(3, 1ms, seed);
    std::optional<ProgramUid> long_program;
    std::set<size_t> busy_indexes;
    fixture.select_fault = [&](size_t index, const Task& task) -> WorkerFault {
      long_program = long_program.value_or(task.program);
      if (task.microthread == abi::kEntryMicrothread) {
        return {};
      }
      if (task.program != long_program) {
        return busy_indexes.contains(index) ? WorkerFault() : WorkerFault{WorkerFault::Kind::kKill};
      }
      busy_indexes.insert(index);
      return kLongRun;
    };
    fixture.submit_module("transaction_cases", {"run_slowly"});
    ASSERT_TRUE(fixture.cluster.get_simulator().run_until([&] { return busy_indexes.size() == 2; }, 1min));
    const ProgramUid program = fixture.submit_module("transaction_cases", {"run_slowly"});
    fixture.cluster.get_simulator().run_for(2min);
    EXPECT_EQ(get_program(fixture.client, program).state, ProgramInfo::State::kSucceeded) << seed;
  }
}

TEST(RemoteRun, ReturnsAResultWithOver128MebibytesOfSmallValues) {
  RetryFixture fixture(2, 1ms);
  std::optional<std::pair<size_t, uint32_t>> failing_run;
  fixture.select_fault = [&](size_t index, const Task& task) -> WorkerFault {
    const std::pair run(index, task.microthread);
    if (task.microthread != abi::kEntryMicrothread && !failing_run) {
      failing_run = run;
    }
    return failing_run == run ? WorkerFault{WorkerFault::Kind::kKill} : WorkerFault();
  };
  EXPECT_EQ(fixture.wait_for_output(fixture.submit_module("many_tokens", {"large_result"})), "55000 55000 55000 ");
  EXPECT_GT(fixture.count_fault_point("retry.completed"), 0);
}

}  // namespace
}  // namespace neap
