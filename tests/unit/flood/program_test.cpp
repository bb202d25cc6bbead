#include <fmt/format.h>

#include "fixtures.h"
#include "tool/backend.h"
#include "tool/forecast_program.h"
#include "tool/result_files.h"

namespace flood {
namespace {

using ForecastProgramTest = FileTest;
/// The parameter is rounds_per_exchange.
struct SuperstepTest : FileTest, testing::WithParamInterface<int> {
  Scenario load_tiled_scenario(const std::string& settings) {
    return load_scenario(
        write_file("scenario.toml", fmt::format("rounds_per_exchange = {}\n{}", GetParam(), settings)));
  }
};

INSTANTIATE_TEST_SUITE_P(RoundCounts, SuperstepTest, testing::Values(1, 2), testing::PrintToStringParamName());

/// Showers that wet no cell start at growing intervals, so the tiles are inactive for every small number of rounds.
TEST_P(SuperstepTest, TilesThatBecomeActiveAgainHaveNoRaceAndAreReproducible) {
  std::string rainfall = "time_s,rain_mm_per_h\n";
  for (int time_s = 0, interval_s = 30; interval_s < 50; time_s += interval_s, interval_s += 2) {
    rainfall += fmt::format("{},100\n{},0\n", time_s, time_s + 1);
  }
  write_file("rain.csv", rainfall + "400,900\n");
  const Scenario scenario = load_tiled_scenario(R"(
      terrain = {columns = 20, rows = 10, cell_size_m = 5}
      rainfall = "rain.csv"
      max_gap_s = 100
      duration_s = 450
      members = 2
      steps_per_round = 2
      tile_size = 16)");
  const auto run_forecast = [&](const std::unique_ptr<Backend>& backend) {
    return backend->run_forecast(scenario, {}, [](double) {}).result;
  };
  const ForecastResult expected = run_forecast(make_sequential_backend(kDefaultKernels, 1));
  const auto backend =
      make_runtime_backend(neap::Client::start_local({.worker_count = 2, .checks_races = true}), FLOOD_MODULE, false);
  const ForecastResult actual = run_forecast(backend);
  EXPECT_TRUE(actual.members == expected.members);
  EXPECT_EQ(actual.layers.front().unpack_values(), expected.layers.front().unpack_values());
}

/// The check runs each task as one range of rows, as three, and with a range for each part.
TEST_P(SuperstepTest, TasksHaveTheSameEffectsHoweverTheirRowsAreDivided) {
  write_file("rain.csv", "time_s,rain_mm_per_h\n0,900\n");
  for (const std::string tiling : {"tile_size = 448", "tile_size = 1024", "tile_size = 64"}) {
    const Scenario scenario = load_tiled_scenario(tiling + R"(
        terrain = {columns = 850, rows = 120, cell_size_m = 5}
        storms = {count = 3, radius_m = 900, speed_m_per_s = 5}
        rainfall = "rain.csv"
        duration_s = 400)");
    const auto run_forecast = [&](const std::unique_ptr<Backend>& backend) {
      return backend->run_forecast(scenario, {}, [](double) {}).result.members;
    };
    EXPECT_TRUE(run_forecast(make_runtime_backend(neap::Client::start_local({.worker_count = 4, .checks_races = true}),
                                                  FLOOD_MODULE, false)) ==
                run_forecast(make_sequential_backend(kDefaultKernels, 1)))
        << tiling;
  }
}

TEST_P(SuperstepTest, TilesCountTheCellUpdatesOfTheSequentialDriver) {
  write_file("rain.csv", "time_s,rain_mm_per_h\n0,100\n");
  for (const std::string tiling : {"tile_size = 32", "tile_size = 128"}) {
    const Scenario scenario = load_tiled_scenario(tiling + R"(
        terrain = {columns = 63, rows = 60, cell_size_m = 5}
        rainfall = "rain.csv"
        duration_s = 300
        members = 2)");
    const auto run_forecast = [&](const std::unique_ptr<Backend>& backend) {
      const ForecastRun run = backend->run_forecast(scenario, {}, [](double) {});
      return std::pair(run.update_counts, run.result.measurement);
    };
    const UpdateCounts expected = run_forecast(make_sequential_backend(kDefaultKernels, 1)).first;
    const Measurement actual =
        run_forecast(make_runtime_backend(neap::Client::start_local({.is_in_process = true}), FLOOD_MODULE, false))
            .second;
    EXPECT_EQ(actual.update_counts.wet, expected.wet) << tiling;
    EXPECT_EQ(actual.update_counts.owned, expected.owned) << tiling;
    EXPECT_GT(actual.state_bytes, 2 * 63 * 60 * sizeof(Depth)) << tiling;
  }
}

TEST_F(ForecastProgramTest, DownloadThatFailsAfterTheFirstBandLeavesNoSummary) {
  write_file("rain.csv", "time_s,rain_mm_per_h\n0,100\n");
  Scenario scenario = load_scenario(write_file("rain.toml", R"(
      terrain = {columns = 20, rows = 60, cell_size_m = 5}
      rainfall = "rain.csv"
      duration_s = 60
      tile_size = 32)"));
  neap::Client client = neap::Client::start_local({.is_in_process = true});
  const std::string program_id = client.submit_program(make_submission(FLOOD_MODULE, "rain", scenario));
  wait_for_success(client, program_id, [](double) {});
  ++scenario.tiling.tile_height;  // The output's second band is now unexpected.
  const ForecastResult result =
      read_result(client, program_id, [&](std::string_view) -> const Scenario& { return scenario; });
  EXPECT_THROW(write_result_files(get_path(""), scenario, result), std::out_of_range);
  EXPECT_FALSE(std::filesystem::exists(get_path("summary.json")));
  result.download.wait();
}

}  // namespace
}  // namespace flood
