// Boundaries, roughness rasters, gauges and arrival times against analytic solutions, from scenario files.
#include "model_fixture.h"

namespace flood {
namespace {

using BoundaryTest = ModelTest;

/// A wave that advances over a level plane at a constant speed u has the depth (7/3 n^2 u^2 (u t - x))^(3/7).
TEST_F(BoundaryTest, FloodWaveOverAPlaneMatchesTheAnalyticSolution) {
  constexpr int kFrontColumn = 180;
  write_raster("terrain.asc", 250, 3, [](int) { return 1700; });
  for (const double manning_n : {0.03, 0.1}) {
    for (const double speed_m_per_s : {0.25, 0.5}) {
      SCOPED_TRACE(fmt::format("manning_n {}, speed_m_per_s {}", manning_n, speed_m_per_s));
      const double duration_s = 10 * kFrontColumn / speed_m_per_s;
      const double factor = 7.0 / 3 * std::pow(manning_n * speed_m_per_s, 2);
      const auto get_depth_m = [&](double x_m, double time_s) {
        return std::pow(factor * (speed_m_per_s * time_s - x_m), 3.0 / 7);
      };
      std::string levels = "time_s,level_m\n";
      for (int time_s = 0; time_s <= duration_s; time_s += 10) {
        levels += fmt::format("{},{:.6f}\n", time_s, 1700 + get_depth_m(0, time_s));
      }
      write_file("stage.csv", levels);
      run_scenario(fmt::format("manning_n = {}\nduration_s = {}", manning_n, duration_s) + R"(
        closed_edges = ["north", "south"]
        stage = [{edge = "west", file = "stage.csv"}])");

      double squared_error_sum = 0;
      for (int column = 0; column < kFrontColumn; ++column) {
        squared_error_sum += std::pow(max_depths_m[column] - get_depth_m(10 * column, duration_s), 2);
      }
      EXPECT_LT(std::sqrt(squared_error_sum / kFrontColumn), 0.015);
      const auto wet_count = std::ranges::count_if(max_depths_m, [](float depth_m) { return depth_m > 0.01; });
      // The slow wave over the rough plane is 2.6 cm deep in the fourth cell beyond the exact front.
      const int front_tolerance_cells = manning_n == 0.1 && speed_m_per_s == 0.25 ? 4 : 3;
      EXPECT_NEAR(static_cast<double>(wet_count) / 3, kFrontColumn, front_tolerance_cells);
      EXPECT_LT(max_depths_m[kFrontColumn + 3], 0.03);
      const double arrival_s = (1500 + std::pow(0.1, 7.0 / 3) / factor) / speed_m_per_s;
      EXPECT_NEAR(arrival_times_s[150], arrival_s, 120);  // The longest round.
      EXPECT_EQ(arrival_times_s[200], 0);
    }
  }
}

TEST_F(BoundaryTest, InflowReachesManningsDepthInEachZoneOfARoughnessRaster) {
  write_raster("terrain.asc", 400, 4, [](int column) { return 100 - 0.02 * column; });
  write_raster("roughness.asc", 400, 4, [](int column) { return column < 200 ? 0.08 : 0.03; });
  write_file("river.csv", "time_s,discharge_m3_per_s\n0,0\n600,20\n15000,20\n");
  run_scenario(R"(
      duration_s = 15000
      manning_n = "roughness.asc"
      closed_edges = ["north", "south"]
      inflow = [{edge = "west", file = "river.csv"}]
      gauge = [{name = "rough", line = [[800, 40], [800, 0]]}, {name = "smooth", point = [3000, 15]},
               {name = "oblique, from the right bank", line = [[2500, 0], [2590, 40]]}])");
  EXPECT_NEAR(convert_to_cubic_metres(scenario.forecast.grid, result.members[0].inflow_volume), 20 * 14700, 0.1);
  for (const auto& [gauge_index, manning_n] : {std::pair{0, 0.08}, {1, 0.03}}) {
    const double expected_m = std::pow(0.5 * manning_n / std::sqrt(0.002), 0.6);
    EXPECT_NEAR(list_values(gauge_index, GaugeQuantity::kDepth).back(), expected_m, 0.01 * expected_m);
  }
  EXPECT_NEAR(list_values(0, GaugeQuantity::kDischarge).back(), 20, 0.1);
  EXPECT_NEAR(list_values(2, GaugeQuantity::kDischarge).back(), -20, 0.1);
}

TEST_F(BoundaryTest, TideFillsAndDrainsABasinAndAPeakBetweenSamplesRaisesAWarning) {
  write_raster("terrain.asc", 20, 3, [](int column) { return -1 + 0.1 * column; });
  write_file("tide.csv",
             "timestamp,level_m\n2024-05-31 17:00,-1\n2024-05-31 18:00,-1\n2024-05-31 20:00,1\n2024-05-31 23:00,-1\n");
  run_scenario(R"(
      start_time = 2024-05-31T18:00:00
      duration_s = 18000
      outflow_interval_s = 5400
      warning_depths_m = []
      closed_edges = ["north", "south", "east"]
      stage = [{edge = "west", file = "tide.csv"}]
      gauge = [{name = "=quay, \"east\"", point = [105, 15], warning_depths_m = [0.9, 1.1]}])");
  EXPECT_THAT(list_values(0, GaugeQuantity::kDepth),
              testing::Pointwise(testing::DoubleNear(0.01), {0.5, 0.333, 0.0, 0.0}));
  const std::vector<FloodWarning> warnings = list_flood_warnings(scenario, result);
  EXPECT_THAT(warnings, testing::ElementsAre(
                            testing::FieldsAre(testing::_, 0.9, 1, testing::DoubleNear(1, 0.02), 5400, std::nullopt)));
  EXPECT_THAT(format_warnings_csv(scenario, warnings), testing::HasSubstr("\n\"'=quay, \"\"east\"\"\",0.9,1,"));
}

TEST_F(BoundaryTest, StageReachesAPeakWithinARoundOrAStep) {
  write_raster("terrain.asc", 20, 3, [](int column) { return 0.2 * column; });
  for (const double peak_time_s : {600.0, 607.3, 615.9}) {
    SCOPED_TRACE(peak_time_s);
    std::string levels = "time_s,level_m\n";
    for (int index = -11; index <= 11; ++index) {
      levels += fmt::format("{:.1f},{}\n", peak_time_s + 60 * index, std::max(1.0, 1.5 - 0.25 * std::abs(index)));
    }
    write_file("stage.csv", levels);
    run_scenario(R"(
        duration_s = 1200
        warning_depths_m = []
        closed_edges = ["north", "south", "east"]
        stage = [{edge = "west", file = "stage.csv"}]
        gauge = [{name = "quay", point = [5, 15], warning_depths_m = [1.499]}])");
    EXPECT_NEAR(max_depths_m[0], 1.5, 1e-4);
    EXPECT_THAT(list_flood_warnings(scenario, result), testing::SizeIs(1));
  }
}

}  // namespace
}  // namespace flood
