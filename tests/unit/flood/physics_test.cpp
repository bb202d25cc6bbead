#include <cmath>
#include <functional>
#include <numeric>

#include "fixtures.h"
#include "model/random.h"
#include "tool/outline.h"
#include "tool/result_files.h"
#include "tool/sequential.h"

namespace flood {
namespace {

constexpr double kAltitudeM = 1700;

using ElevationFunction = std::function<double(int column, int row)>;

Scenario make_scenario(const Grid& grid, const ElevationFunction& get_elevation_m, double rain_mm_per_h,
                       double duration_s) {
  std::vector<double> elevations_m;
  for (int row = 0; row < grid.row_count; ++row) {
    for (int column = 0; column < grid.column_count; ++column) {
      elevations_m.push_back(get_elevation_m(column, row));
    }
  }
  Scenario scenario{.forecast = {.grid = grid, .duration_s = duration_s},
                    .terrain = {grid},
                    .rain = {{{0, 0}, {duration_s, rain_mm_per_h * duration_s / 3.6e6}}}};
  scenario.terrain.set_elevations(elevations_m);
  scenario.features.outlets = Outline(scenario.terrain).list_outlets();
  return scenario;
}

const RowKernels& get_fastest_kernels() { return *list_kernel_variants().rbegin()->second; }

MemberRun run_control(const Scenario& scenario, const RowKernels& kernels = get_fastest_kernels()) {
  return run_member(scenario, 0, kernels, [](double) {});
}

double get_peak_m(const Scenario& scenario, const MemberRun& run, int column, int row) {
  return convert_to_metres(run.peak_depths[scenario.forecast.grid.get_raster_box().get_offset(column, row)]);
}

double convert_to_cubic_metres(const Scenario& scenario, double volume) {
  return convert_to_metres(volume) * scenario.forecast.grid.cell_width_m * scenario.forecast.grid.cell_height_m;
}

double compute_volume_error(const MemberRun& run) { return get_volume_error({.members = {run.totals}}); }

/// Returns the depths at the end of a scenario that starts with still water of `depths`.
std::vector<Depth> advance_water(const Scenario& scenario, std::vector<Depth> depths) {
  const Forecast& forecast = scenario.forecast;
  const Box box = forecast.grid.get_raster_box();
  WholePatch patch(scenario, get_fastest_kernels());
  for (int row = 0; row < box.rows.end; ++row) {
    std::copy_n(&depths[box.get_offset(0, row)], box.columns.end, patch.get_state().get_cells(0, row).depths);
    patch.get_state().set_wet_columns(row, 0, box.columns);
  }
  for (RoundPlan plan; plan.window.end_s < forecast.duration_s;) {
    plan = plan_round(forecast, scenario.rain[0], draw_member(forecast, 0), plan.window, std::ranges::max(depths), {});
    EXPECT_TRUE(is_round_stable(forecast, plan.window, patch.advance_round(plan).report.max_depth));
  }
  return patch.get_state().copy_plane(Plane::kDepth, box);
}

/// Cliffs, pits, NODATA and storms. One cell at sea level keeps the other bed levels at 1,700 m.
Scenario make_rough_scenario(uint64_t seed) {
  RandomStream random(seed, RandomStream::Purpose::kTerrain);
  const auto get_elevation_m = [&](int column, int row) {
    if (column + row == 0) {
      return 0.0;
    }
    return random.draw_uniform() < 0.03
               ? NAN
               : kAltitudeM + 0.8 * std::abs(column - 40) - 0.5 * row + 2 * random.draw_uniform();
  };
  Scenario scenario = make_scenario({83, 61, 2, 3}, get_elevation_m, 400, 900);
  scenario.forecast.seed = seed;
  scenario.forecast.storms = {.count = 2, .radius_m = 60, .speed_m_per_s = 0.2};
  return scenario;
}

TEST(PhysicsTest, LakeWithIslandsStaysAtRestAtAltitude) {
  RandomStream random(1, RandomStream::Purpose::kTerrain);
  const auto get_elevation_m = [&](int column, int row) {
    const bool is_shore = std::min({column, row, 49 - column, 39 - row}) < 2;
    return column + row == 0 ? 0 : kAltitudeM + (is_shore ? 5 : 4 * random.draw_uniform());
  };
  const Scenario scenario = make_scenario({50, 40, 5, 5}, get_elevation_m, 0, 3600);
  std::vector<Depth> depths;
  std::ranges::transform(scenario.terrain.bed_m, std::back_inserter(depths), [](float bed_m) {
    return bed_m == 0 ? 0 : static_cast<Depth>(std::max(kAltitudeM + 3.21 - bed_m, 0.0) * kQuantaPerMetre);
  });
  const std::vector<Depth> final_depths = advance_water(scenario, depths);
  for (size_t cell = 0; cell < depths.size(); ++cell) {
    ASSERT_NEAR(convert_to_metres(final_depths[cell]), convert_to_metres(depths[cell]), 2e-6) << "cell " << cell;
  }
}

/// Under steady rain on a plane, the discharge per width is the rain rate times the distance from the top.
TEST(PhysicsTest, SteadyFlowMatchesManningInEveryDirection) {
  constexpr double kSlope = 0.01;
  constexpr double kRainMmPerH = 100;
  for (const auto& [east, south] : {std::pair{1, 0}, {-1, 0}, {0, 1}, {0, -1}, {1, 1}, {-1, 1}}) {
    const double norm = std::hypot(east, south);
    const auto get_elevation_m = [norm, east = east, south = south](int column, int row) {
      return kAltitudeM - kSlope * (east * 4 * column + south * 5 * row) / norm;
    };
    const Scenario scenario = make_scenario({125, 100, 4, 5}, get_elevation_m, kRainMmPerH, 5400);
    const MemberRun run = run_control(scenario);
    const double discharge = kRainMmPerH / 3.6e6 * 250 * norm;
    const double expected_m = std::pow(discharge * scenario.forecast.manning_n / std::sqrt(kSlope), 0.6);
    // This cell is 250 m from the upstream edge along an axis, and away from the kink on the plane's diagonal.
    const int row = east != 0 && south != 0 ? 85 : 50;
    EXPECT_NEAR(get_peak_m(scenario, run, 62, row), expected_m, 0.02 * expected_m) << east << ", " << south;
    // Minute 80 precedes the last two rounds, whose shorter steps disturb the steady state of the outlet cells.
    const double outflow_m3_per_s =
        convert_to_cubic_metres(scenario, run.totals.outflow_volumes.at(80)) / kOutflowShareCount / 60;
    EXPECT_NEAR(outflow_m3_per_s / (kRainMmPerH / 3.6e6 * 500 * 500), 1, 0.002);
  }
}

TEST(PhysicsTest, FlowOnSteepSlopeIsCriticalAndSteady) {
  Scenario scenario = make_scenario(
      {100, 41, 5, 5}, [](int column, int) { return -2.5 * column; }, 200, 1800);
  scenario.forecast.manning_n = 0.03;
  const MemberRun run = run_control(scenario);
  for (const int column : {30, 60, 99}) {
    const double discharge = 200 / 3.6e6 * 5 * (column + 1);
    const double critical_depth_m = std::cbrt(discharge * discharge / kGravityMPerS2);
    EXPECT_NEAR(get_peak_m(scenario, run, column, 20), critical_depth_m, 0.01 * critical_depth_m);
  }
}

TEST(PhysicsTest, SmallWaveTravelsAtShallowWaterSpeed) {
  const auto get_elevation_m = [](int column, int row) { return row == 1 && column % 599 != 0 ? 0 : 10; };
  const Scenario scenario = make_scenario({600, 3, 2, 2}, get_elevation_m, 0, 100);
  std::vector<Depth> depths(1800);
  for (int column = 1; column < 599; ++column) {
    depths[600 + column] =
        static_cast<Depth>((2 + 0.01 * std::exp(-std::pow((column - 300) / 15.0, 2))) * kQuantaPerMetre);
  }
  depths = advance_water(scenario, depths);
  const auto centre = depths.begin() + 900;
  const auto crest = std::max_element(centre, centre + 300);
  EXPECT_NEAR(2.0 * static_cast<double>(crest - centre), 100 * std::sqrt(kGravityMPerS2 * 2), 4);
}

TEST(PhysicsTest, VolumeIsConservedOnRoughTerrainAtAltitude) {
  for (uint64_t seed = 0; seed < 4; ++seed) {
    const MemberRun run = run_control(make_rough_scenario(seed));
    EXPECT_GT(run.totals.stored_volume, run.totals.rain_volume / 100);
    EXPECT_LT(run.totals.stored_volume, run.totals.rain_volume);
    EXPECT_EQ(compute_volume_error(run), 0);
    EXPECT_LT(convert_to_metres(run.totals.max_depth), 4);  // A negative depth would wrap to over 256 m.
  }
}

/// The sweeps have a direction and treat the four edges differently, but the result must not show it.
TEST(PhysicsTest, RotatedTerrainGivesExactlyTheRotatedResult) {
  for (const int size : {30, 31, 32}) {
    const auto get_elevation_m = [](int column, int row) {
      return RandomStream(column, RandomStream::Purpose::kTerrain, row).draw_uniform() / 10;
    };
    const Grid grid{size, size, 5, 5};
    const MemberRun expected = run_control(make_scenario(grid, get_elevation_m, 500, 900));
    const auto get_rotated_m = [&](int column, int row) { return get_elevation_m(row, size - 1 - column); };
    const MemberRun rotated = run_control(make_scenario(grid, get_rotated_m, 500, 900));
    MemberTotals expected_totals = expected.totals;
    const std::vector<int64_t>& volumes = expected.totals.edge_outflow_volumes;
    expected_totals.edge_outflow_volumes = {volumes[3], volumes[2], volumes[0], volumes[1]};
    EXPECT_TRUE(rotated.totals == expected_totals);
    for (int cell = 0; cell < size * size; ++cell) {
      ASSERT_EQ(rotated.peak_depths[cell], expected.peak_depths[(size - 1 - cell % size) * size + cell / size]);
    }
  }
}

TEST(PhysicsTest, CollapsingColumnsNeverGiveNegativeDepths) {
  const auto is_pillar = [](int column, int row) { return column % 4 == 2 && row % 4 == 2; };
  const auto get_elevation_m = [&](int column, int row) {
    return column % 20 == 0 || row % 20 == 0 ? 50 : is_pillar(column, row) ? 20 : 0;
  };
  const Scenario scenario = make_scenario({21, 21, 1, 1}, get_elevation_m, 0, 30);
  std::vector<Depth> depths(441);
  for (int cell = 0; cell < 441; ++cell) {
    depths[cell] = is_pillar(cell % 21, cell / 21) ? static_cast<Depth>(cell * kQuantaPerMetre / 100) : 0;
  }
  const std::vector<Depth> final_depths = advance_water(scenario, depths);
  EXPECT_LT(convert_to_metres(std::ranges::max(final_depths)), 1);
  EXPECT_EQ(std::accumulate(final_depths.begin(), final_depths.end(), uint64_t{0}),
            std::accumulate(depths.begin(), depths.end(), uint64_t{0}));
}

TEST(PhysicsTest, CatchmentDrainsIntoSurroundingNodataButNotIntoAHole) {
  const auto get_dome_m = [](int column, int row) {
    const double radius = std::hypot(column - 15, row - 15);
    return radius > 12 ? NAN : kAltitudeM - 0.5 * radius;
  };
  const MemberRun dome = run_control(make_scenario({31, 31, 10, 10}, get_dome_m, 100, 3600));
  EXPECT_LT(dome.totals.stored_volume, dome.totals.rain_volume / 10);

  const auto get_bowl_m = [](int column, int row) {
    return column == 15 && row == 15 ? NAN : 0.5 * std::hypot(column - 15, row - 15);
  };
  const Scenario scenario = make_scenario({31, 31, 10, 10}, get_bowl_m, 100, 3600);
  const MemberRun bowl = run_control(scenario);
  EXPECT_NEAR(convert_to_cubic_metres(scenario, bowl.totals.rain_volume), 960 * 100 * 0.1, 0.02);
  EXPECT_GT(bowl.totals.stored_volume, bowl.totals.rain_volume / 100 * 99);
}

Scenario make_shaft_scenario(double shaft_depth_m) {
  const auto get_elevation_m = [=](int column, int row) {
    return column == 20 && row == 20 ? -shaft_depth_m : 0.5 * std::hypot(column - 20, row - 20);
  };
  return make_scenario({41, 41, 10, 10}, get_elevation_m, 600, 1200);
}

TEST(PhysicsTest, UnstableRoundIsRedoneWithSmallerSteps) {
  Scenario scenario = make_shaft_scenario(30);
  const MemberRun run = run_control(scenario);
  EXPECT_GT(run.totals.restart_count, 0);
  EXPECT_EQ(compute_volume_error(run), 0);

  scenario.forecast.steps_per_round = 1;
  const MemberRun reference = run_control(scenario);
  ASSERT_EQ(reference.totals.restart_count, 0);
  for (size_t cell = 0; cell < run.peak_depths.size(); ++cell) {
    ASSERT_NEAR(convert_to_metres(run.peak_depths[cell]), convert_to_metres(reference.peak_depths[cell]), 0.03);
  }
}

TEST(PhysicsTest, DepthBeyondTheLimitFails) {
  expect_error([] { run_control(make_shaft_scenario(900)); }, "exceeds the limit of 200 m");
}

TEST(PhysicsTest, InstructionSetsGiveTheSameBits) {
  if (list_kernel_variants().size() == 1) {
    GTEST_SKIP() << "the CPU runs only one variant";
  }
  const Scenario scenario = make_rough_scenario(7);
  const MemberRun expected = run_control(scenario, kDefaultKernels);
  for (const auto& [name, kernels] : list_kernel_variants()) {
    const MemberRun run = run_control(scenario, *kernels);
    EXPECT_TRUE(run.totals == expected.totals && run.peak_depths == expected.peak_depths) << name;
  }
}

TEST(PhysicsTest, SkippingDryBlocksChangesNoBit) {
  RowKernels unskipping_kernels = kDefaultKernels;
  unskipping_kernels.advance_rows = [](const StepCoefficients& step, const RowStep& rows) {
    std::ranges::fill(rows.centre->wet_flags, UINT16_MAX);
    rows.centre->unmeasured_blocks = rows.north->y_face_blocks = kAllBlocks;
    kDefaultKernels.advance_rows(step, rows);
  };
  for (uint64_t seed = 0; seed < 6; ++seed) {
    // Streams run from small storms over dry slopes in every direction, and dry up again.
    const auto get_elevation_m = [&](int column, int row) {
      return std::sin(column / (5.0 + static_cast<double>(seed))) + std::sin(row / 7.0) - 0.01 * column;
    };
    Scenario scenario = make_scenario({150, 60, 2, 3}, get_elevation_m, 300, 600);
    scenario.forecast.seed = seed;
    scenario.forecast.storms = {.count = 2, .radius_m = 20, .speed_m_per_s = 0.5};
    if (seed % 2 != 0) {
      scenario.features.loss_rates.assign(scenario.terrain.bed_m.size(), 30 / 3.6e6 * kQuantaPerMetre);
    }
    const MemberRun expected = run_control(scenario, unskipping_kernels);
    const MemberRun run = run_control(scenario);
    EXPECT_TRUE(run.totals == expected.totals && run.peak_depths == expected.peak_depths) << seed;
  }
}

TEST(PhysicsTest, StormHasItsAnalyticVolumeAndDryAreasAreSkipped) {
  Scenario scenario = make_scenario(
      {500, 500, 10, 10}, [](int, int) { return 0; }, 60, 600);
  scenario.forecast.storms = {.count = 1, .radius_m = 200, .speed_m_per_s = 0.5};
  const MemberRun run = run_control(scenario);
  const double expected_m3 = 0.01 * M_PI * 200 * 200 / 3;
  EXPECT_NEAR(convert_to_cubic_metres(scenario, run.totals.rain_volume), expected_m3, 1e-4 * expected_m3);
  EXPECT_LT(run.update_counts.wet, run.totals.step_count * 500 * 500 / 20);
}

}  // namespace
}  // namespace flood
