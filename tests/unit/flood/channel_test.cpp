// Steady flow in straight channels at any angle to the grid, against Manning's normal depth.
#include "model_fixture.h"

namespace flood {
namespace {

constexpr double kNormalDepthM = 2;
constexpr int kColumnCount = 100;

/// A trapezoidal channel whose axis starts at (5, kStartYM).
struct Channel {
  static constexpr double kStartYM = 105;

  double angle_degrees = 0;
  double bed_width_m = 35;
  double bank_width_m = 0;  ///< Of each bank below the normal depth.
  double slope = 0.003;
  double manning_n = 0.04;

  [[nodiscard]] double get_angle() const { return angle_degrees * M_PI / 180; }
  [[nodiscard]] double get_axis_y_m(double x_m) const { return kStartYM + (x_m - 5) * std::tan(get_angle()); }
  [[nodiscard]] int get_row_count() const { return static_cast<int>((get_axis_y_m(995) + kStartYM) / 10); }
  [[nodiscard]] double get_height_above_bed_m(double x_m, double y_m) const {
    const double bank_distance_m = std::abs(y_m - get_axis_y_m(x_m)) * std::cos(get_angle()) - bed_width_m / 2;
    return std::clamp(kNormalDepthM * bank_distance_m / std::max(bank_width_m, 1e-9), 0.0, 6.0);
  }
  [[nodiscard]] double get_elevation_m(double x_m, double y_m) const {
    const double distance_m = (x_m - 5) * std::cos(get_angle()) + (y_m - kStartYM) * std::sin(get_angle());
    return 100 - slope * distance_m + get_height_above_bed_m(x_m, y_m);
  }

  /// Integrates Manning's formula over the mean cross-section of the raster.
  [[nodiscard]] double compute_normal_discharge_m3_per_s() const {
    double sum = 0;
    for (int row = 0; row < get_row_count(); ++row) {
      for (int column = 0; column < kColumnCount; ++column) {
        sum += std::pow(std::max(kNormalDepthM - get_height_above_bed_m(10 * column + 5, 10 * row + 5), 0.0), 5.0 / 3);
      }
    }
    return sum / kColumnCount * 10 * std::cos(get_angle()) * std::sqrt(slope) / manning_n;
  }
};

class ChannelTest : public ModelTest {
 protected:
  /// The south-east corner is a shaft, whose stage determines the time step.
  void run_channel(const Channel& channel, double duration_s, double shaft_depth_m = 1) {
    write_raster("terrain.asc", kColumnCount, channel.get_row_count(),
                 [&](double x_m, double y_m) { return x_m > 990 && y_m < 10 ? 0 : channel.get_elevation_m(x_m, y_m); });
    const double outlet_y_m = channel.get_axis_y_m(995);
    const double outlet_bed_m = channel.get_elevation_m(995, outlet_y_m);
    write_file("river.csv", fmt::format("time_s,discharge_m3_per_s,level_m\n0,0,{0}\n900,{1},{2}\n90000,{1},{2}\n",
                                        outlet_bed_m - 0.1, channel.compute_normal_discharge_m3_per_s(),
                                        outlet_bed_m + kNormalDepthM));
    write_file("shaft.csv", fmt::format("time_s,level_m\n0,{0}\n90000,{0}\n", shaft_depth_m));
    run_scenario(fmt::format(R"(
        duration_s = {}
        manning_n = {}
        terrain_nodata = []
        closed_edges = ["west", "east", "north", "south"]
        inflow = [{{line = [[5, 95], [5, 115]], file = "river.csv"}}]
        stage = [{{line = [[995, {}], [995, {}]], file = "river.csv"}}, {{point = [995, 5], file = "shaft.csv"}}]
        gauge = [{{name = "upper reach", point = [205, {}]}}])",
                             duration_s, channel.manning_n, outlet_y_m - 70, outlet_y_m + 70,
                             channel.get_axis_y_m(205)));
  }

  double get_final_depth_m() { return list_values(0, GaugeQuantity::kDepth).back(); }
};

TEST_F(ChannelTest, NarrowChannelHasNormalDepthAtAnyAngle) {
  for (const double angle_degrees : {0, 7, 18, 27, 36, 45}) {
    for (const auto& [bed_width_m, bank_width_m] : {std::pair{35.0, 0.0}, {35, 20}, {15, 10}}) {
      run_channel({angle_degrees, bed_width_m, bank_width_m}, 3000);
      EXPECT_NEAR(get_final_depth_m(), kNormalDepthM, 0.08 * kNormalDepthM)
          << "angle_degrees " << angle_degrees << ", bank_width_m " << bank_width_m;
    }
  }
}

TEST_F(ChannelTest, ObliqueChannelKeepsNormalDepthAtAnOpenEdge) {
  for (const double angle_degrees : {0, 7, 18, 27, 36, 45}) {
    for (const double bank_width_m : {0, 20}) {
      const Channel channel{angle_degrees, 35, bank_width_m, 0.0005};
      write_raster("terrain.asc", kColumnCount, channel.get_row_count(),
                   [&](double x_m, double y_m) { return channel.get_elevation_m(x_m, y_m); });
      write_file("river.csv", fmt::format("time_s,discharge_m3_per_s\n0,{0}\n9000,{0}\n",
                                          channel.compute_normal_discharge_m3_per_s()));
      run_scenario("duration_s = 7000\nmanning_n = 0.04\ninflow = [{edge = 'west', file = 'river.csv'}]");
      EXPECT_NEAR(get_peak_depth_m(905, channel.get_axis_y_m(905)), kNormalDepthM, 0.1 * kNormalDepthM)
          << "angle_degrees " << angle_degrees << ", bank_width_m " << bank_width_m;
    }
  }
}

TEST_F(ChannelTest, HydrographDoesNotDependOnTheTimeStep) {
  for (const Channel& channel : {Channel{45}, Channel{27, 35, 20}}) {
    run_channel(channel, 2400);
    const std::vector<double> expected_m = list_values(0, GaugeQuantity::kDepth);
    const uint64_t step_count = result.members[0].step_count;
    run_channel(channel, 2400, 60);
    EXPECT_GE(result.members[0].step_count, 4 * step_count);
    EXPECT_NEAR(get_final_depth_m(), expected_m.back(), 0.002 * kNormalDepthM);
    EXPECT_THAT(list_values(0, GaugeQuantity::kDepth),
                testing::Pointwise(testing::DoubleNear(0.02 * kNormalDepthM), expected_m));
  }
}

TEST_F(ChannelTest, SmoothChannelIsSteady) {
  for (const double angle_degrees : {0, 27, 45}) {
    for (const double bank_width_m : {0, 20}) {
      run_channel({angle_degrees, 35, bank_width_m, 0.0003, 0.01}, 9000);
      const std::vector<double> depths_m = list_values(0, GaugeQuantity::kDepth);
      const auto [min_m, max_m] = std::ranges::minmax(std::span(depths_m).last(20));
      EXPECT_LT(max_m - min_m, 0.005) << "angle_degrees " << angle_degrees << ", bank_width_m " << bank_width_m;
      EXPECT_NEAR(max_m, kNormalDepthM, 0.05 * kNormalDepthM);
    }
  }
}

}  // namespace
}  // namespace flood
