// Finish estimates against the actual finishes of real forecasts, on a clock of one cell update a microsecond.
#include "monitor/finish_estimate.h"

#include <fmt/format.h>

#include "fixtures.h"
#include "model/member_progress.h"
#include "tool/cost_prediction.h"
#include "tool/sequential.h"

namespace flood {
namespace {

struct Weather {
  const char* name;
  int duration_s;
  const char* rain_rows;
  double storm_speed_m_per_s;  ///< 0 for uniform rain.
  const char* further_settings = "";
};

class FinishEstimateTest : public FileTest, public testing::WithParamInterface<Weather> {
 protected:
  Scenario make_scenario(const Weather& weather) {
    write_file("rain.csv", fmt::format("time_s,rain_mm_per_h\n{}\n", weather.rain_rows));
    std::string settings = fmt::format(
        "terrain = {{columns = 200, rows = 200, cell_size_m = 15}}\nrainfall = 'rain.csv'\nseed = 1\nduration_s = {}\n",
        weather.duration_s);
    write_file("river.csv", "time_s,discharge_m3_per_s,level_m\n0,1,0.5\n3000,2,1\n5000,150,3\n7200,20,2\n");
    settings += weather.further_settings;
    if (weather.storm_speed_m_per_s > 0) {
      settings +=
          fmt::format("storms = {{count = 3, radius_m = 800, speed_m_per_s = {}}}", weather.storm_speed_m_per_s);
    }
    return load_scenario(write_file("night.toml", settings));
  }
};

/// Returns the totals after each round of member 0.
std::vector<neap::ProgressSample> record_progress(const Scenario& scenario) {
  const Forecast& forecast = scenario.forecast;
  const CostProfile profile = predict_cost(scenario).profile;
  WholePatch patch(scenario, *list_kernel_variants().rbegin()->second);
  MemberProgress progress = MemberProgress::start_attempt(draw_member(forecast, 0), {});
  std::vector<neap::ProgressSample> samples(1);
  while (progress.has_more_rounds(forecast)) {
    const RoundPlan plan = progress.plan_next_round(forecast, scenario.rain.front());
    const RoundResult result = patch.advance_round(plan);
    EXPECT_TRUE(progress.record_round(forecast, plan.get_whole_window(), result.report));
    samples.push_back({0, samples.back().run_time_ns + 1000 * result.update_counts.computed,
                       profile.count_completed_units(plan.window.end_s / forecast.duration_s)});
  }
  return samples;
}

TEST_P(FinishEstimateTest, BothEndsAreWithinTwentyPercentAfterAQuarterOfTheRunTime) {
  const std::vector<neap::ProgressSample> samples = record_progress(make_scenario(GetParam()));
  const double actual_ms = samples.back().run_time_ns / 1e6;
  neap::OpenProgram open;
  for (const neap::ProgressSample& now : samples) {
    open.program = {.run_time_ns = now.run_time_ns,
                    .completed_units = now.completed_units,
                    .total_units = samples.back().completed_units};
    open.samples.push_back(now);
    for (neap::ProgressSample& sample : open.samples) {
      sample.age_ms = static_cast<int64_t>(now.run_time_ns - sample.run_time_ns) / 1'000'000;
    }
    const neap::FinishEstimate estimate = neap::estimate_finishes({&open, 1}, {}, {1, 1, 1}).front();
    const double elapsed_ms = now.run_time_ns / 1e6;
    // The ages of the samples are whole milliseconds.
    ASSERT_GE(elapsed_ms + estimate.latest_remaining_ms + 1, actual_ms) << "at " << elapsed_ms / actual_ms;
    if (elapsed_ms >= actual_ms / 4) {
      ASSERT_NEAR((elapsed_ms + estimate.min_remaining_ms) / actual_ms, 1, 0.2) << "at " << elapsed_ms / actual_ms;
      ASSERT_NEAR((elapsed_ms + estimate.max_remaining_ms) / actual_ms, 1, 0.2) << "at " << elapsed_ms / actual_ms;
    }
  }
}

constexpr const char* kThunderstorm = "0,42\n600,96\n1200,140\n1800,88\n2400,30\n3000,0";

/// A forecast that shares one core. Its samples hold times since the start in place of ages.
struct SharingForecast {
  std::vector<float> round_counts;
  std::vector<neap::ProgressSample> samples;

  [[nodiscard]] neap::OpenProgram get_state(size_t round, int64_t time_ms) const {
    neap::OpenProgram open{{.run_time_ns = samples[round].run_time_ns,
                            .completed_units = samples[round].completed_units,
                            .total_units = samples.back().completed_units,
                            .unit_type_id = 1},
                           {},
                           round_counts};
    for (const neap::ProgressSample& sample : std::span(samples).first(round + 1)) {
      open.samples.push_back({time_ms - sample.age_ms, sample.run_time_ns, sample.completed_units});
    }
    return open;
  }
};

TEST_F(FinishEstimateTest, DissimilarForecastsThatAdvanceByEqualRoundsAreWithinTwentyPercent) {
  std::vector<SharingForecast> forecasts;
  for (const Weather& weather : {Weather{"", 3600, kThunderstorm, 1.5}, Weather{"", 7200, "0,80\n3600,130", 0.4},
                                 Weather{"", 2400, kThunderstorm, 0}, Weather{"", 10800, kThunderstorm, 1.5}}) {
    const Scenario scenario = make_scenario(weather);
    forecasts.push_back({predict_cost(scenario).round_counts, record_progress(scenario)});
  }
  std::vector<int64_t> times_ms = {0};
  const auto get_sample_count = [](const SharingForecast& forecast) { return forecast.samples.size(); };
  const size_t sample_count = std::ranges::max_element(forecasts, {}, get_sample_count)->samples.size();
  for (size_t round = 1; round < sample_count; ++round) {
    int64_t time_ms = times_ms.back();
    for (auto& [round_counts, samples] : forecasts) {
      if (round < samples.size()) {
        time_ms += static_cast<int64_t>(samples[round].run_time_ns - samples[round - 1].run_time_ns) / 1'000'000;
        samples[round].age_ms = time_ms;
      }
    }
    times_ms.push_back(time_ms);
  }
  for (size_t round = 1; round < sample_count; ++round) {
    neap::PoolLoad pool{1, 1, 1};
    std::vector<neap::OpenProgram> programs;
    std::vector<double> actual_ms;
    for (const SharingForecast& forecast : forecasts) {
      if (round + 1 < forecast.samples.size()) {
        programs.push_back(forecast.get_state(round, times_ms[round]));
        actual_ms.push_back(static_cast<double>(forecast.samples.back().age_ms));
      } else {
        pool.last_end_age_ms = std::min(pool.last_end_age_ms, times_ms[round] - forecast.samples.back().age_ms);
      }
    }
    for (size_t index = 0; const neap::FinishEstimate& estimate : neap::estimate_finishes(programs, {}, pool)) {
      const double end_ms = actual_ms[index++];
      ASSERT_GE(times_ms[round] + estimate.latest_remaining_ms + 1, end_ms) << "in round " << round;
      if (times_ms[round] >= end_ms / 4) {
        ASSERT_NEAR((times_ms[round] + estimate.min_remaining_ms) / end_ms, 1, 0.2) << "in round " << round;
        ASSERT_NEAR((times_ms[round] + estimate.max_remaining_ms) / end_ms, 1, 0.2) << "in round " << round;
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Forecasts, FinishEstimateTest,
                         testing::Values(Weather{"ShortStorms", 3600, kThunderstorm, 1.5},
                                         Weather{"StormsAndRecession", 14400, kThunderstorm, 1.5},
                                         Weather{"StormsAllNight", 14400, "0,80\n3600,130\n7200,70\n10800,110", 0.2},
                                         Weather{"TerrainDries", 21600, kThunderstorm, 0, "drainage_mm_per_h = 100\n"},
                                         Weather{"RiverAndTide", 7200, "0,0", 0,
                                                 "river_outlets = [[7.5, 1342.5]]\n"
                                                 "inflow = [{point = [1500, 2900], file = 'river.csv'}]\n"
                                                 "stage = [{edge = 'south', file = 'river.csv'}]\n"},
                                         Weather{"UniformRain", 7200, kThunderstorm, 0},
                                         Weather{"LateRain", 21600, "0,0\n3600,3\n7200,5\n10800,90\n14400,20\n18000,0",
                                                 0}),
                         [](const auto& parameter) { return parameter.param.name; });

}  // namespace
}  // namespace flood
