// Programs that are no stencil, on 16 sites with office links.
#include "scale_fixture.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

constexpr size_t kSiteCount = 16;

Duration get_task_time(std::string_view microthread_name, Duration /*drawn_duration*/) {
  if (microthread_name.ends_with("main") || microthread_name.ends_with("start_chain")) {
    return 20us;
  }
  return microthread_name.ends_with("long_step") ? 400ms : microthread_name.ends_with("short_step") ? 4ms : 20ms;
}

class Shapes : public testing::Test {
 protected:
  /// Returns the mean number of busy workers while the program runs.
  static double measure_speedup(std::string_view module, std::vector<std::string> arguments) {
    const SimulatedClusterOptions options{.site_count = kSiteCount, .executor = {.adjust_duration = get_task_time}};
    ScaleFixture fixture(options);
    fixture.simulator.run_for(1s);
    const TimePoint start_time = fixture.simulator.get_time();
    const ProgramUid program = fixture.submit_module(module, std::move(arguments));
    EXPECT_EQ(fixture.client.wait_for_program(program).state, ProgramInfo::State::kSucceeded);
    const auto elapsed_ns = static_cast<double>((fixture.simulator.get_time() - start_time).count());
    return ScaleFixture::record_figure("speedup", fixture.sum_counter(&EngineCounters::run_time_ns) / elapsed_ns);
  }
};

TEST_F(Shapes, AFewChainsOfLongTasksSpreadAtOnce) {
  EXPECT_GT(measure_speedup("keyed_shapes", {"chains", "4", "4", "1"}), 3.1);
}

TEST_F(Shapes, ChainsOfUnevenWorkEndTogether) {
  EXPECT_GT(measure_speedup("keyed_shapes", {"chains", "2048", "4", "64"}), 13);
}

TEST_F(Shapes, AnchorsThatFireOnceAreShared) { EXPECT_GT(measure_speedup("keyed_shapes", {"diamond", "64"}), 9); }

TEST_F(Shapes, AWavefrontUsesMostSites) { EXPECT_GT(measure_speedup("wavefront", {"64", "4"}), 10); }

TEST_F(Shapes, AShuffleUsesMostSites) { EXPECT_GT(measure_speedup("shuffle", {"64", "2000"}), 7); }

TEST_F(Shapes, APipelineUsesMostSites) { EXPECT_GT(measure_speedup("pipeline", {"256", "1000", "8", "32"}), 9); }

}  // namespace
}  // namespace neap
