#include "night/simulated_night.h"

#include <gtest/gtest.h>

namespace neap {
namespace {

NightOptions make_small_night() {
  NightOptions options{.size = {.cell_count = 20e6, .simulated_s = 3000, .member_count = 1, .forecast_count = 6}};
  options.benchmark.site_count = 6;
  options.benchmark.worker_count = 2;
  options.benchmark.has_churn = false;
  return options;
}

double get_figure(const cli::Json& report, const char* name) {
  EXPECT_EQ(report.at("errors"), cli::Json::array());
  return report.at(name);
}

TEST(SimulatedNight, UsefulWorkIsTheSameUnderChurn) {
  NightOptions options = make_small_night();
  const cli::Json steady = simulate_night(options);
  EXPECT_DOUBLE_EQ(get_figure(steady, "online_core_s"), 12 * get_figure(steady, "makespan_s"));
  EXPECT_GT(get_figure(steady, "sequential_cpu_s"), 0);
  EXPECT_GT(get_figure(steady, "worker_busy_s"), get_figure(steady, "sequential_cpu_s"));
  EXPECT_LT(get_figure(steady, "worker_busy_s"), get_figure(steady, "online_core_s"));

  options.benchmark.has_churn = true;
  const cli::Json churned = simulate_night(options);
  EXPECT_GT(churned.at("counters").at("promotion_count"), 0);
  EXPECT_LT(get_figure(churned, "online_core_s"), 11 * get_figure(churned, "makespan_s"));
  EXPECT_EQ(get_figure(churned, "sequential_cpu_s"), get_figure(steady, "sequential_cpu_s"));
}

TEST(SimulatedNight, TilesMoveToNewcomersAfterTheirInputsAndNoAttemptRestarts) {
  NightOptions options = make_small_night();
  options.benchmark.has_churn = true;
  options.benchmark.crash_interval_s = 0;
  const cli::Json fault_points = simulate_night(options).at("fault_points");
  EXPECT_GT(fault_points.value("transfer.prefetched", 0), 0);
  EXPECT_GT(fault_points.value("plan.evacuated", 0), 0);
  EXPECT_EQ(fault_points.value("attempt.restarted", 0), 0);
}

TEST(SimulatedNight, BackfillPausesForALargeMemberAndIsNotRetried) {
  const cli::Json fault_points = simulate_night(make_small_night()).at("fault_points");
  EXPECT_GT(fault_points.value("backfill.preempted", 0), 0);
  EXPECT_EQ(fault_points.value("retry.completed", 0), 0);
}

TEST(SimulatedNight, AVerifiedEnsembleRunsEachTaskTwice) {
  NightOptions options = make_small_night();
  options.size = {.cell_count = 4e6, .simulated_s = 2000, .member_count = 3, .forecast_count = 2};
  const cli::Json unverified = simulate_night(options);
  options.forecast.is_verified = true;
  const cli::Json verified = simulate_night(options);
  EXPECT_EQ(get_figure(verified, "sequential_cpu_s"), get_figure(unverified, "sequential_cpu_s"));
  const auto get_worker_cpu_ns = [](const cli::Json& report) {
    return report.at("counters").value("worker_cpu_ns", 0.0);
  };
  EXPECT_NEAR(get_worker_cpu_ns(verified) / get_worker_cpu_ns(unverified), 2, 0.2);
  for (const cli::Json& forecast : verified.at("forecasts")) {
    EXPECT_EQ(forecast.at("is_verified"), true);
  }
}

TEST(SimulatedNight, BusyWorkersLoseTheKernelsTime) {
  NightOptions options = make_small_night();
  options.machine.speed_ratio = 1;
  const cli::Json free_kernel = simulate_night(options);
  options.machine.kernel_kibibyte_cpu_us = 10;
  const cli::Json charged = simulate_night(options);
  const double kernel_s = charged.at("counters").value("kernel_cpu_ns", 0.0) / 1e9;
  EXPECT_NEAR(kernel_s / (2 * get_figure(charged, "sent_bytes") / 1024 * 10e-6), 1, 0.2);
  const double added_s = get_figure(charged, "worker_busy_s") - get_figure(free_kernel, "worker_busy_s");
  EXPECT_GT(added_s, kernel_s / 10);
  EXPECT_LT(added_s, kernel_s);
}

TEST(SimulatedNight, ADaemonWithNoSpareCoreLengthensTasks) {
  NightOptions options = make_small_night();
  options.machine.speed_ratio = 1;
  const cli::Json confined = simulate_night(options);
  options.machine.daemon_interference = 0;
  const double added_s = get_figure(confined, "worker_busy_s") - get_figure(simulate_night(options), "worker_busy_s");
  EXPECT_GT(added_s, get_figure(confined, "daemon_cpu_s") / 10);
  EXPECT_LT(added_s, get_figure(confined, "daemon_cpu_s"));
}

}  // namespace
}  // namespace neap
