#include <fmt/format.h>

#include "fixtures.h"
#include "tool/backend.h"

namespace flood {
namespace {

using ForecastProgramTest = FileTest;

/// Showers that wet no cell start at growing intervals, so the tiles are inactive for every small number of rounds.
TEST_F(ForecastProgramTest, TilesThatBecomeActiveAgainHaveNoRace) {
  std::string rainfall = "time_s,rain_mm_per_h\n";
  for (int time_s = 0, interval_s = 30; interval_s < 50; time_s += interval_s, interval_s += 2) {
    rainfall += fmt::format("{},100\n{},0\n", time_s, time_s + 1);
  }
  write_file("rain.csv", rainfall + "400,900\n");
  const Scenario scenario = load_scenario(write_file("showers.toml", R"(
      terrain = {columns = 20, rows = 10, cell_size_m = 5}
      rainfall = "rain.csv"
      max_gap_s = 100
      duration_s = 450
      members = 2
      steps_per_round = 2
      tile_size = 16)"));
  const auto run_forecast = [&](const std::unique_ptr<Backend>& backend) {
    return backend
        ->run_forecast(
            scenario, [] {}, [](double) {})
        .result;
  };
  const ForecastResult expected = run_forecast(make_sequential_backend(kDefaultKernels, 1));
  const auto backend =
      make_runtime_backend(neap::Client::start_local({.checks_races = true, .is_in_process = true}), FLOOD_MODULE);
  const ForecastResult actual = run_forecast(backend);
  EXPECT_TRUE(actual.members == expected.members);
  EXPECT_EQ(actual.layers.front().unpack_values(), expected.layers.front().unpack_values());
}

}  // namespace
}  // namespace flood
