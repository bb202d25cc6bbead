// The program of `neap bench stencil`: 16 tiles a site, which a tree of short tasks creates, and only 19 steps.
#include <neap/value.h>

#include "model/program_spec.h"
#include "scale_fixture.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kStepCount = 19;

struct StencilFigures {
  double efficiency = 0;
  double moves_per_tile = 0;
  double message_ratio = 0;  ///< The messages of the busiest site, divided by those of the median site.
};

InProcessExecutorOptions make_executor_options(Duration task_time) {
  return {.min_task_duration = task_time * 98 / 100,
          .max_task_duration = task_time * 102 / 100,
          .adjust_duration = [](std::string_view microthread_name, Duration duration) -> Duration {
            if (microthread_name.ends_with("advance_tile")) {
              return duration;
            }
            return microthread_name.ends_with("create_tile") ? 200us : 10us;
          }};
}

ProgramUid submit_bench_stencil(ScaleFixture& fixture, const bench::StencilSpec& spec) {
  return fixture.client.submit_program(
      {.module_path = NEAP_BENCH_MODULE_PATH,
       .inputs = {{bench::kSpecInputKey, encode_value(bench::ProgramSpec{.stencil = spec})}}});
}

/// The sites' task times range from `task_time` to `max_slowdown` times that.
StencilFigures run_stencil(uint32_t row_count, uint32_t column_count, Duration task_time, double max_slowdown) {
  const uint32_t site_count = row_count * column_count;
  ScaleFixture fixture({.site_count = 3, .executor = make_executor_options(task_time)});
  auto total_speed = static_cast<double>(fixture.cluster.get_site_count());
  while (fixture.cluster.get_site_count() < site_count) {
    const double slowdown =
        std::lerp(1, max_slowdown, static_cast<double>(fixture.cluster.get_site_count()) / site_count);
    fixture.cluster.set_executor_options(
        make_executor_options(std::chrono::duration_cast<Duration>(task_time * slowdown)));
    fixture.cluster.add_site();
    total_speed += 1 / slowdown;
  }
  EXPECT_TRUE(fixture.cluster.wait_until_stable());
  fixture.simulator.run_for(1s);
  const bench::StencilSpec spec{row_count, column_count, kStepCount};
  const TimePoint start_time = fixture.simulator.get_time();
  const ProgramUid program = submit_bench_stencil(fixture, spec);
  EXPECT_EQ(fixture.client.wait_for_program(program).state, ProgramInfo::State::kSucceeded);
  const auto ideal_time = task_time * kStepCount * spec.get_tile_count() / total_speed;
  const std::vector<uint64_t> counts = fixture.list_message_counts();
  const uint64_t median_count = counts[counts.size() / 2];
  return {ScaleFixture::record_figure("efficiency", ideal_time / (fixture.simulator.get_time() - start_time)),
          ScaleFixture::record_figure(
              "moves_per_tile", fixture.sum_counter(&EngineCounters::migrated_item_count) / spec.get_tile_count()),
          static_cast<double>(counts.back()) / static_cast<double>(median_count)};
}

TEST(Stencil, TilesStayWhereTheyAreCreated) {
  const StencilFigures figures = run_stencil(4, 4, 10ms, 1);
  EXPECT_GT(figures.efficiency, 0.85);
  EXPECT_LT(figures.moves_per_tile, 1.5);
}

TEST(Stencil, SitesOfDifferentSpeedsFinishTogether) {
  const StencilFigures figures = run_stencil(8, 8, 100ms, 1.7);
  EXPECT_GT(figures.efficiency, 0.94);
  EXPECT_LT(figures.message_ratio, 10);
}

TEST(Stencil, StartsWithNoCentralSite) {
  ScaleFixture fixture({.site_count = 144, .host = kCostlyHost, .executor = make_executor_options(10ms)});
  fixture.simulator.run_for(1s);
  std::vector<uint64_t> initial_counts(fixture.cluster.get_site_count());
  for (size_t index = 0; index < initial_counts.size(); ++index) {
    initial_counts[index] = fixture.cluster.get_host(index).get_traffic().handshake_count;
  }
  submit_bench_stencil(fixture, {12, 12, kStepCount});
  fixture.simulator.run_for(400ms);
  EXPECT_GT(fixture.measure_utilization(200ms), 0.85);
  for (size_t index = 0; index < initial_counts.size(); ++index) {
    EXPECT_LT(fixture.cluster.get_host(index).get_traffic().handshake_count - initial_counts[index], 60);
  }
}

/// Takes a minute and several GB.
TEST(Stencil, DISABLED_SpreadsOver420Sites) { EXPECT_GT(run_stencil(20, 21, 100ms, 1.7).efficiency, 0.9); }

}  // namespace
}  // namespace neap
