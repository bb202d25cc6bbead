#include "dataflow_fixture.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

constexpr InProcessExecutorOptions kTinyTasks{.max_task_duration = 20us};

TEST(Fusion, ARecursionCountsEachFrameOnceWhenASiteIsKilled) {
  // 57,313 calls, 28,656 additions, the entry and the print.
  constexpr uint64_t kFrameCount = 85971;
  for (uint64_t seed = 0; seed < 4; ++seed) {
    DataflowFixture fixture({.seed = seed, .site_count = 4, .executor = kTinyTasks});
    Simulator& simulator = fixture.cluster.get_simulator();
    const ProgramUid program = fixture.submit_module("fibonacci", {"22"});
    ASSERT_TRUE(simulator.run_until([&] { return simulator.get_fault_point_count("fusion.committed") > 200; }, 10s));
    fixture.cluster.kill_site(seed);
    EXPECT_EQ(fixture.wait_for_output(program), "17711\n");
    EXPECT_EQ(get_program(fixture.client, program).task_count, kFrameCount);
    EXPECT_LT(simulator.get_fault_point_count("frame.committed"), kFrameCount / 5);
  }
}

}  // namespace
}  // namespace neap
