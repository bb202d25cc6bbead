#include "scale_fixture.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kEndlessLeafCount = 100'000'000;

TEST(Sharing, AWideFanOutFromOneItemUsesAllSites) {
  ScaleFixture fixture(100, 100ms);
  const TimePoint start_time = fixture.simulator.get_time();
  EXPECT_EQ(fixture.wait_for_output(fixture.submit_tree(10'000, 10'000, 1U << 20U)), "10000");
  EXPECT_LT(fixture.measure_seconds_since("makespan_s", start_time), 12);  // The tasks alone take 10.4 s.
}

TEST(Sharing, SixtyProgramsEachGetAShare) {
  ScaleFixture fixture(420, 50ms);
  std::vector<ProgramUid> programs(60);
  std::ranges::generate(programs, [&] { return fixture.submit_tree(kEndlessLeafCount, 4); });
  EXPECT_GT(fixture.measure_utilization(30s), 0.95);
  std::vector<double> task_counts(programs.size());
  std::ranges::transform(programs, task_counts.begin(), [&](const ProgramUid& program) {
    return static_cast<double>(get_program(fixture.client, program).task_count);
  });
  const double mean_count = std::accumulate(task_counts.begin(), task_counts.end(), 0.0) / 60;
  EXPECT_GT(ScaleFixture::record_figure("min_share", std::ranges::min(task_counts) / mean_count), 0.33);
  EXPECT_LT(ScaleFixture::record_figure("max_share", std::ranges::max(task_counts) / mean_count), 3);
}

/// Returns the seconds that a program of 5 s of the whole pool takes while another has filled the pool.
double measure_late_program(std::optional<std::chrono::system_clock::time_point> deadline) {
  ScaleFixture fixture(64, 20ms);
  fixture.submit_tree(kEndlessLeafCount, 4);
  fixture.simulator.run_for(3s);
  const TimePoint start_time = fixture.simulator.get_time();
  const ProgramUid program = fixture.client.submit_program(
      {.module_path = NEAP_MODULE_DIRECTORY "/fan_out.so", .arguments = {"13824", "24"}, .deadline = deadline});
  EXPECT_EQ(fixture.wait_for_output(program), "13824");
  return fixture.measure_seconds_since("makespan_s", start_time);
}

TEST(Sharing, ADeadlineTakesOverAFullPool) {
  EXPECT_LT(measure_late_program(std::chrono::system_clock::time_point(std::chrono::years(100))), 8);
}

TEST(Sharing, ALateProgramGetsAShareOfAFullPool) { EXPECT_LT(measure_late_program(std::nullopt), 25); }

TEST(Sharing, ASlowSiteDoesNotHoldBackAStencil) {
  ScaleFixture fixture(32, 20ms);
  fixture.cluster.set_executor_options({.min_task_duration = 100ms, .max_task_duration = 100ms});
  fixture.cluster.add_site();
  fixture.submit_stencil(32, 100'000, 1024);
  fixture.simulator.run_for(10s);
  EXPECT_GT(fixture.measure_utilization(10s), 0.9);
  // A slow site that never received a tile would pass that check too. It can run 200 tasks in this time.
  EXPECT_GT(fixture.read_counter(&EngineCounters::committed_frame_count).back(), 100);
}

TEST(Sharing, ASlowLinkDoesNotHoldBackAStencil) {
  ScaleFixture fixture(32, 20ms);
  fixture.submit_stencil(32, 100'000, 32768);
  fixture.simulator.run_for(5s);
  fixture.cluster.get_host(8).set_options({.link_mbit = 5});  // Its tiles change by 13 Mbit/s.
  fixture.simulator.run_for(20s);
  EXPECT_GT(fixture.measure_utilization(20s), 0.85);
}

}  // namespace
}  // namespace neap
