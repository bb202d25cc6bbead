// The flood tasks write into uninitialized memory and reuse static buffers. One undefined byte in an output would
// change no forecast, but would restart the whole program after each crash.
#include <malloc.h>

#include "dataflow_fixture.h"
#include "fixtures.h"
#include "tool/forecast_program.h"

namespace flood {
namespace {

using namespace std::chrono_literals;

/// The parameters are tile_size and rounds_per_exchange.
struct ForecastReplayTest : FileTest, testing::WithParamInterface<std::tuple<int, int>> {};

TEST_P(ForecastReplayTest, TasksReproduceEveryOutputByte) {
  write_file("rain.csv", "time_s,rain_mm_per_h\n0,900\n");
  const auto [tile_size, rounds_per_exchange] = GetParam();
  const std::string settings = fmt::format("tile_size = {}\nrounds_per_exchange = {}", tile_size, rounds_per_exchange);
  const Scenario scenario = load_scenario(write_file("storms.toml", R"(
      terrain = {columns = 150, rows = 101, cell_size_m = 5}
      rainfall = "rain.csv"
      storms = {count = 3, radius_m = 150, speed_m_per_s = 1}
      duration_s = 600
      members = 3
      task_ms = 0.2
      )" + settings));
  neap::SimulatedClusterOptions options{.site_count = 4, .executor = {.max_task_duration = 500ms}};
  options.host.limits.min_lineage_bytes = 2048;
  options.host.limits.flush_run_time_per_byte = 1ms;
  neap::DataflowFixture fixture(options);
  neap::Simulator& simulator = fixture.cluster.get_simulator();
  const neap::ProgramUid program = fixture.client.submit_program(make_submission(FLOOD_MODULE, "storms", scenario));
  for (int count = 0; get_program(fixture.client, program).state == neap::ProgramInfo::State::kRunning; ++count) {
    simulator.run_for(2s);
    ::mallopt(M_PERTURB, 1 + count % 255);  // Fills each later allocation with another byte.
    fixture.cluster.restart_site(count % options.site_count);
    ASSERT_TRUE(fixture.cluster.wait_until_stable());
    ASSERT_EQ(simulator.get_fault_point_count("attempt.restarted"), 0);
  }
  EXPECT_EQ(get_program(fixture.client, program).state, neap::ProgramInfo::State::kSucceeded);
  EXPECT_GT(simulator.get_fault_point_count("lineage.task_replayed"), 10);
  RecordProperty("replayed_count", std::to_string(simulator.get_fault_point_count("lineage.task_replayed")));
}

INSTANTIATE_TEST_SUITE_P(TileSizes, ForecastReplayTest,
                         testing::Values(std::tuple(48, 1), std::tuple(48, 2), std::tuple(1664, 1)));

}  // namespace
}  // namespace flood
