#include "dataflow_fixture.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

TEST(Bundles, AFlatBagRunsEachFrameOnceWhenAnySiteIsKilled) {
  constexpr uint64_t kLeafCount = 20'001;
  constexpr size_t kSiteCount = 3;
  for (size_t run = 0; run < 2 * kSiteCount; ++run) {
    DataflowFixture fixture({.site_count = kSiteCount, .executor = {.max_task_duration = 100us}});
    Simulator& simulator = fixture.cluster.get_simulator();
    const ProgramUid program =
        fixture.submit_module("partial_reads", {"private", std::to_string(kLeafCount), "1", "1"}, run >= kSiteCount);
    ASSERT_TRUE(simulator.run_until([&] { return simulator.get_fault_point_count("bundle.expanded") > 30; }, 30s));
    fixture.cluster.kill_site(run % kSiteCount);
    EXPECT_EQ(fixture.wait_for_output(program), fmt::format("{} 1", kLeafCount * (kLeafCount - 1) / 2));
    EXPECT_EQ(get_program(fixture.client, program).task_count, kLeafCount + 2);
  }
}

}  // namespace
}  // namespace neap
