#include "dataflow_fixture.h"
#include "parameters/placement.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRoundTrip = 2ms;

struct Reduction {
  size_t site_count = 0;
  uint32_t tile_count = 0;
  Duration task_time{};
  std::string features;
  TradeOffs trade_offs = {};
};

/// Returns how much longer than its tasks a step of fused_ring takes, in round trips.
double measure_step_overhead(const Reduction& reduction) {
  // With such a latency, a plan would gather all tiles on one site.
  const placement::Parameters parameters{.token_delay_factor = 0};
  DataflowFixture fixture({.site_count = reduction.site_count,
                           .host = {.latency = kRoundTrip / 4,
                                    .jitter = 10us,
                                    .limits = {.audit_fraction = 0, .placement = &parameters},
                                    .trade_offs = reduction.trade_offs},
                           .executor = {.min_task_duration = reduction.task_time,
                                        .max_task_duration = reduction.task_time,
                                        .adjust_duration = [](std::string_view name, Duration drawn) -> Duration {
                                          return name.starts_with("advance_tile") ? drawn : 10us;
                                        }}});
  Simulator& simulator = fixture.cluster.get_simulator();
  fixture.submit_module("fused_ring", {std::to_string(reduction.tile_count), "8", "1", "100000", reduction.features});
  const uint32_t frame_count =
      reduction.tile_count + 1 + (reduction.features == "bg" ? 2 * reduction.tile_count / 16 : 0);
  const auto run_to_step = [&](uint64_t step) {
    EXPECT_TRUE(simulator.run_until(
        [&] { return simulator.get_fault_point_count("frame.committed") >= step * frame_count; }, 60s));
    return simulator.get_time();
  };
  const TimePoint start_time = run_to_step(300);
  const Duration step_time = (run_to_step(400) - start_time) / 100;
  return 1.0 * (step_time - reduction.task_time * reduction.tile_count / reduction.site_count) / kRoundTrip;
}

TEST(Reduction, CostsAboutOneRoundTripInsteadOfThree) {
  EXPECT_LT(measure_step_overhead({4, 64, 300us, "b"}), 1.6);
  EXPECT_GT(measure_step_overhead({4, 64, 300us, "b", {.withholds_unsaved_tokens = true}}), 3);
}

TEST(Reduction, PassesPreviewsThroughTheInnerNodesOfATree) {
  EXPECT_LT(measure_step_overhead({16, 64, 3ms, "bg"}), 4);
  EXPECT_GT(measure_step_overhead({16, 64, 3ms, "bg", {.withholds_unsaved_tokens = true}}), 6);
}

}  // namespace
}  // namespace neap
