// Where a river enters and leaves the domain, and NODATA in its way.
#include "model/random.h"
#include "model_fixture.h"

namespace flood {
namespace {

class OutletTest : public ModelTest {
 protected:
  using ElevationFunction = std::function<double(double x_m, double y_m)>;

  /// A channel of 30 m along y = 105 m, between banks of 4 m, that falls to the east.
  static double get_valley_m(double x_m, double y_m, double slope = 0.001) {
    return 100 - slope * x_m + (std::abs(y_m - 105) < 15 ? 0 : 4);
  }

  static double compute_discharge_m3_per_s(double width_m, double depth_m, double slope) {
    return width_m * std::pow(depth_m, 5.0 / 3) * std::sqrt(slope) / 0.04;
  }

  void write_terrain(const ElevationFunction& get_elevation_m) {
    write_raster("terrain.asc", 100, 21, get_elevation_m);
  }

  void run_river(double discharge_m3_per_s, const std::string& location, const std::string& settings = "") {
    write_file("river.csv", fmt::format("time_s,discharge_m3_per_s\n0,0\n4000,{0}\n20000,{0}\n", discharge_m3_per_s));
    run_scenario(fmt::format("duration_s = 16000\nmanning_n = 0.04\ninflow = [{{{}, file = 'river.csv'}}]\n{}",
                             location, settings));
  }

  double measure_discharge_m3_per_s(double inflow_m3_per_s, const std::string& location,
                                    const std::string& settings = "") {
    run_river(inflow_m3_per_s, location, settings + "\ngauge = [{name = 'section', line = [[800, 210], [800, 0]]}]");
    return list_values(0, GaugeQuantity::kDischarge).back();
  }
};

TEST_F(OutletTest, MildRiverHasNormalDepthUpToEachEdgeAndToNodata) {
  constexpr double kSlope = 0.0002;
  for (const double length_m : {600, 550}) {
    for (const std::string_view edge : {"west", "east", "south", "north"}) {
      const bool is_along_x = edge == "west" || edge == "east";
      write_raster("terrain.asc", is_along_x ? 60 : 21, is_along_x ? 21 : 60, [&](double x_m, double y_m) {
        const double position_m = is_along_x ? x_m : y_m;
        const double distance_m = edge == "west" || edge == "south" ? position_m : 600 - position_m;
        return distance_m > length_m ? NAN : get_valley_m(distance_m, is_along_x ? y_m : x_m, kSlope);
      });
      run_river(compute_discharge_m3_per_s(30, 2, kSlope), fmt::format("edge = '{}'", edge));
      EXPECT_THAT(max_depths_m, testing::Each(testing::AnyOf(0, testing::FloatNear(2, 0.01)))) << edge;
      EXPECT_EQ(std::ranges::count_if(max_depths_m, [](float depth_m) { return depth_m > 0; }), 3 * length_m / 10);
    }
  }
}

TEST_F(OutletTest, NoisyOrTerracedBedNeitherDamsNorDrawsDown) {
  for (uint64_t seed = 0; seed < 6; ++seed) {
    RandomStream random(seed, RandomStream::Purpose::kTerrain);
    write_terrain([&](double x_m, double y_m) {
      const double bed_m = get_valley_m(x_m, y_m);
      return seed == 0 ? std::round(10 * bed_m) / 10 : bed_m + 0.1 * (random.draw_uniform() - 0.5);
    });
    run_river(compute_discharge_m3_per_s(30, 2, 0.001), "edge = 'west'");
    EXPECT_NEAR(get_peak_depth_m(905, 105), 2, 0.12) << "seed " << seed;
  }
}

TEST_F(OutletTest, FlowAlongAnOpenEdgeLosesNothing) {
  write_terrain([](double x_m, double /*y_m*/) { return 100 - 0.001 * x_m; });
  EXPECT_NEAR(measure_discharge_m3_per_s(100, "edge = 'west'"), 100, 0.1);
  write_terrain([](double x_m, double y_m) { return get_valley_m(x_m, y_m + 90); });
  EXPECT_NEAR(measure_discharge_m3_per_s(50, "edge = 'west'"), 50, 0.1);
}

TEST_F(OutletTest, LevelOrRisingOutletHasTheAssumedSlope) {
  for (const double slope : {0.0, -0.0005}) {
    write_terrain([&](double x_m, double y_m) { return get_valley_m(x_m, y_m, slope); });
    run_river(compute_discharge_m3_per_s(30, 2, 1e-4), "edge = 'west'");
    EXPECT_NEAR(get_peak_depth_m(995, 105), 2, 0.02) << "slope " << slope;
  }
}

TEST_F(OutletTest, InflowDoesNotLeaveThroughTheUpstreamEdge) {
  for (const double slope : {0.001, 0.00005, 0.0}) {
    for (const double margin_m : {0, 20}) {
      for (const double inflow_x_m : {35, 305}) {
        write_terrain([&](double x_m, double y_m) { return x_m < margin_m ? NAN : get_valley_m(x_m, y_m, slope); });
        const std::string location = fmt::format("line = [[{0}, 95], [{0}, 115]]", inflow_x_m);
        const bool is_undetermined = slope == 0 && inflow_x_m > margin_m + 20;
        if (is_undetermined) {
          expect_error([&] { run_river(30, location); },
                       "`river_outlets = [[995, 115]]` if water leaves at [995, 115]");
        }
        EXPECT_NEAR(measure_discharge_m3_per_s(30, location, is_undetermined ? "river_outlets = [[995, 115]]" : ""), 30,
                    0.1)
            << "slope " << slope << ", margin_m " << margin_m << ", inflow_x_m " << inflow_x_m;
      }
    }
  }
}

TEST_F(OutletTest, InflowStaysBetweenItsLevees) {
  const auto write_levees = [&](double land_height_m) {
    write_terrain([&](double x_m, double y_m) {
      return std::abs(y_m - 105) < 25 ? get_valley_m(x_m, y_m) : get_valley_m(x_m, 105) + land_height_m;
    });
  };
  write_levees(0.5);
  for (const char* location : {"line = [[0, 90], [0, 120]]", "line = [[55, 30], [55, 160]]", "edge = 'west'"}) {
    run_river(compute_discharge_m3_per_s(30, 2, 0.001), location);
    EXPECT_NEAR(get_peak_depth_m(505, 105), 2, 0.02) << location;
    EXPECT_EQ(std::ranges::count(max_depths_m, 0), 100 * 18) << location;
  }
  write_levees(-1);
  expect_error([&] { run_river(50, "line = [[55, 30], [55, 160]]"); },
               "scenario.toml:4: the inflow crosses a channel at [55, 95] (row 12, column 6), but its lowest cell");
}

TEST_F(OutletTest, InflowSpreadsOverAFloodplainThatItSubmerges) {
  write_terrain([](double x_m, double y_m) { return 100 - 0.001 * x_m + (y_m == 105 ? 0 : 0.5); });
  run_river(compute_discharge_m3_per_s(200, 1.5, 0.001) + compute_discharge_m3_per_s(10, 2, 0.001), "edge = 'west'");
  EXPECT_NEAR(get_max_depth_m(result), 2, 0.03);
}

TEST_F(OutletTest, VoidInAChannelIsRefusedWithItsLocation) {
  // The void fills the channel, two thirds of it, or a whole column of the raster.
  for (const auto& [rows, expected_text] :
       {std::pair{Interval{9, 12}, "3 NODATA cells at [505, 115] (row 10, column 51)"},
        {{9, 11}, "2 NODATA cells at [505, 105]"},
        {{0, 21}, "21 NODATA cells at [505, 205]"}}) {
    write_terrain([rows = rows](double x_m, double y_m) {
      return x_m == 505 && rows.contains(static_cast<int>(y_m / 10)) ? NAN : get_valley_m(x_m, y_m);
    });
    expect_error([&] { run_river(10, "edge = 'west'"); }, expected_text);
  }
}

TEST_F(OutletTest, OtherVoidsAreWallsWithAWarningUntilAccepted) {
  write_terrain([](double x_m, double y_m) { return x_m == 505 && y_m == 165 ? NAN : get_valley_m(x_m, y_m); });
  run_river(1, "edge = 'west'");
  EXPECT_THAT(scenario.warnings, testing::ElementsAre(testing::HasSubstr("the first at [505, 165]")));
  write_terrain(
      [](double x_m, double y_m) { return x_m == 505 && std::abs(y_m - 105) < 15 ? NAN : get_valley_m(x_m, y_m); });
  run_river(1, "edge = 'west'", "accept_voids = true");
  EXPECT_THAT(scenario.warnings, testing::IsEmpty());
  EXPECT_GT(get_peak_depth_m(495, 105), 1);
  EXPECT_EQ(get_peak_depth_m(515, 105), 0);
}

TEST_F(OutletTest, FroudeLimitedAreaIsThatOfTheSteepReach) {
  write_terrain([](double x_m, double y_m) { return get_valley_m(x_m, y_m); });
  run_river(60, "edge = 'west'");
  EXPECT_THAT(list_quality_warnings(scenario, result), testing::IsEmpty());
  write_terrain([](double x_m, double y_m) { return get_valley_m(x_m, y_m) - 0.05 * std::max(x_m - 605, 0.0); });
  run_river(60, "edge = 'west'");
  EXPECT_THAT(
      list_quality_warnings(scenario, result),
      testing::ElementsAre(testing::HasSubstr("the Froude limit decides the peak depth of 12000 square metres")));
}

}  // namespace
}  // namespace flood
