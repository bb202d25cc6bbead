// The stalls of a member of 25 tiles of 10 MB on 8 sites of 7 workers, in simulated time.
#include <gtest/gtest-spi.h>

#include <gtest/gtest.h>

#include "night/simulated_night.h"

namespace neap {
namespace {

using bench::Action;

/// For the five tiles of the busiest site.
constexpr double kPartTransferS = 5 * 10.4e6 / (MachineModel().link_mbit * 1e6 / 8);

NightOptions make_member_options(std::vector<Incident> incidents) {
  NightOptions options{
      .size = bench::kLoneMemberSize, .forecast = {.tile_size = 804}, .incidents = std::move(incidents)};
  options.size.cell_count = 4000 * 4000;
  options.benchmark.site_count = 8;
  options.benchmark.has_churn = false;
  return options;
}

cli::Json simulate_member(std::vector<Incident> incidents) {
  cli::Json report = simulate_night(make_member_options(std::move(incidents)));
  EXPECT_EQ(report.at("errors"), cli::Json::array());
  EXPECT_EQ(report.at("fault_points").value("attempt.restarted", 0), 0);
  return report;
}

/// Returns the total duration of the stalls that begin within `period_s` of `time_s`.
double sum_stalls_s(const cli::Json& report, double time_s, double period_s) {
  double total_s = 0;
  for (const cli::Json& stall : report.at("stalls")) {
    total_s += std::abs(stall.value("begin_s", 0.0) - time_s) <= period_s ? stall.value("duration_s", 0.0) : 0;
  }
  EXPECT_GT(total_s, 0) << "the incident at " << time_s << " s has missed the member";
  std::cout << "stall at " << time_s << " s: " << total_s << " s\n";
  return total_s;
}

TEST(MemberStallKnownBug, ALeaveCostsOneTransferOfTheLeaversTiles) {
  // One sample changes with any change of timing.
  std::vector<double> stalls_s{sum_stalls_s(simulate_member({{8, Action::kLeave}}), 8, 0.5)};
  const auto measure_stall_s = [](uint64_t seed) {
    NightOptions options = make_member_options({{8, Action::kLeave}});
    options.benchmark.seed = seed;
    options.benchmark.run_timeout_s = 11;
    return sum_stalls_s(simulate_night(options), 8, 0.5);
  };
  for (uint64_t seed = 2; seed <= 9; ++seed) {
    stalls_s.push_back(measure_stall_s(seed));
  }
  std::ranges::sort(stalls_s);
  EXPECT_LT(stalls_s[stalls_s.size() / 2], 2 * kPartTransferS);
  // Few seeds exceed the limit, so nine may all meet it by chance.
  constexpr double kLimitS = 1.25 * kPartTransferS;
  double longest_stall_s = stalls_s.back();
  for (uint64_t seed = 10; seed <= 48 && longest_stall_s < kLimitS; ++seed) {
    longest_stall_s = std::max(longest_stall_s, measure_stall_s(seed));
  }
  // An expected failure: journal/bugs/leave-to-one-site-stalls-longer.md.
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(longest_stall_s, kLimitS), "kLimitS");
}

TEST(MemberStall, RepeatedCrashesShortenTheReplay) {
  const cli::Json report = simulate_member({{4, Action::kKill}, {14, Action::kKill}, {24, Action::kFreeze}});
  EXPECT_LT(sum_stalls_s(report, 14, 0.5), 4);
  EXPECT_LT(sum_stalls_s(report, 24, 2.5), 6.5);
  EXPECT_GT(report.at("fault_points").value("replication.restored_before_loans", 0), 0);
}

}  // namespace
}  // namespace neap
