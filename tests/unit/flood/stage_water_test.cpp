// The initial and the permanent water of stage boundaries, and the edges beside them.
#include "model/random.h"
#include "model_fixture.h"

namespace flood {
namespace {

class StageWaterTest : public ModelTest {
 protected:
  /// The elevation is 0 at x = 500 m.
  static double get_beach_m(double x_m, double /*y_m*/) { return (x_m - 500) / 100; }

  /// The three levels are at the start, the middle and the end.
  void run_tide(const std::array<double, 3>& levels_m, const std::string& settings = "",
                const std::string& location = "edge = 'west'") {
    write_file("tide.csv",
               fmt::format("time_s,level_m\n0,{}\n4000,{}\n8000,{}\n", levels_m[0], levels_m[1], levels_m[2]));
    run_scenario(fmt::format("duration_s = 8000\n[[stage]]\n{}\nfile = 'tide.csv'\n{}", location, settings));
  }
};

TEST_F(StageWaterTest, ConstantTideIsAtRestAndRaisesOnlyGaugeWarnings) {
  // A polder lies behind the beach, and the sea is deepest away from the stage.
  write_raster("terrain.asc", 100, 10, [](double x_m, double y_m) {
    return x_m > 700 ? -2 : x_m == 205 ? -30 : get_beach_m(x_m, y_m);
  });
  run_tide({1, 1, 1}, "[[gauge]]\nname = 'quay'\npoint = [505, 55]\nwarning_depths_m = [0.9, 1]");
  for (int x_m = 5; x_m < 1000; x_m += 10) {
    EXPECT_NEAR(get_peak_depth_m(x_m, 5), x_m > 600 ? 0 : x_m == 205 ? 31 : 1 - get_beach_m(x_m, 5), 1e-4) << x_m;
  }
  EXPECT_EQ(result.members[0].restart_count, 0);
  EXPECT_NEAR(convert_to_cubic_metres(scenario.forecast.grid, result.members[0].initial_volume), 180'000 + 27'050, 1);
  EXPECT_EQ(get_permanent_water_area_m2(scenario.forecast), 600 * 100);
  const std::vector<FloodWarning> warnings = list_flood_warnings(scenario, result);
  ASSERT_EQ(warnings.size(), 1);
  EXPECT_EQ(warnings[0].gauge_name, "quay");
  EXPECT_NEAR(warnings[0].max_depth_m, 0.95, 1e-4);
}

TEST_F(StageWaterTest, OnlyWaterAtTheLowestLevelIsPermanent) {
  write_raster("terrain.asc", 100, 10, get_beach_m);
  run_tide({2, 1, 0});
  EXPECT_EQ(get_permanent_water_area_m2(scenario.forecast), 500 * 100);
  const std::vector<FloodWarning> warnings = list_flood_warnings(scenario, result);
  ASSERT_EQ(warnings.size(), 2);
  EXPECT_NEAR(warnings[0].max_depth_m, 1.95, 0.001);
  EXPECT_EQ(warnings[0].areas.value_or(FloodedAreas{}).any_member_m2, 150 * 100);
  EXPECT_EQ(warnings[1].areas.value_or(FloodedAreas{}).any_member_m2, 190 * 100);
}

TEST_F(StageWaterTest, RisingTideDoesNotLeakThroughTheSides) {
  for (const bool has_ragged_sides : {false, true}) {
    for (const char* location : {"edge = 'west'", "line = [[35, 0], [35, 300]]"}) {
      RandomStream random(1, RandomStream::Purpose::kTerrain);
      write_raster("terrain.asc", 100, 30, [&](double x_m, double y_m) {
        const bool is_nodata = has_ragged_sides && (y_m < x_m / 10 || y_m > 200 + x_m / 10);
        return is_nodata ? NAN : get_beach_m(x_m, y_m) + 0.002 * y_m + 0.05 * random.draw_uniform();
      });
      run_tide({-6, 2, 2}, "[[gauge]]\nname = 'coast'\npoint = [605, 155]", location);
      EXPECT_NEAR(scenario.gauges[0].elevation_m + list_values(0, GaugeQuantity::kDepth).back(), 2, 0.05);
      for (const Outlet& outlet : scenario.features.outlets) {
        EXPECT_TRUE(outlet.cell.column > 60 || outlet.bed_rise == 0) << outlet.cell.column << ", " << outlet.cell.row;
      }
    }
  }
}

TEST_F(StageWaterTest, EstuaryThatRisesToTheOppositeEdgeIsAtRest) {
  write_raster("terrain.asc", 40, 10, get_beach_m);
  run_tide({1, 1, 1});
  EXPECT_NEAR(get_peak_depth_m(395, 55), 2.05, 1e-4);
  EXPECT_LT(convert_to_cubic_metres(scenario.forecast.grid, result.members[0].inflow_volume), 5);
}

TEST_F(StageWaterTest, InitialWaterThatWouldDrainIsRefused) {
  write_raster("terrain.asc", 100, 3, [](int column) { return -0.01 * column; });
  expect_error(
      [&] {
        run_tide({2, 2, 2});
      },
      "scenario.toml:3: the water of this stage starts at rest at 2.00 m, and would drain through the open "
      "edge at [995, 25]");
  write_file("lower.csv", "time_s,level_m\n0,1\n8000,1\n");
  const std::string lower_stage = "[[stage]]\nedge = 'east'\nfile = 'lower.csv'";
  expect_error([&] { run_tide({2, 2, 2}, lower_stage); }, "scenario.toml:6, which starts at 1.00 m, at [995, 25]");
  run_tide({1, 2, 2}, lower_stage);
  EXPECT_NEAR(get_peak_depth_m(505, 15), 2, 0.02);
}

}  // namespace
}  // namespace flood
