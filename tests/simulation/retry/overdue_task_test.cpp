// The times in these tests are simulated.
#include <gtest/gtest-spi.h>

#include "retry_fixture.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

struct SlowSiteCase {
  const char* shape;
  int width;
  int round_count;
  Duration task_duration;
  size_t site_count = 3;  ///< Without the slow one.
};

void expect_cost_under_a_tenth(std::initializer_list<SlowSiteCase> cases, std::initializer_list<double> slowdowns) {
  for (const auto& [shape, width, round_count, task_duration, site_count] : cases) {
    const Submission submission = RetryFixture::make_program(shape, width, round_count);
    RetryFixture baseline(site_count, task_duration);
    const std::string expected_output = baseline.run_program(submission);
    for (const double slowdown : slowdowns) {
      for (size_t slow_index = 0; slow_index < 2; ++slow_index) {
        RetryFixture fixture(site_count + 1, task_duration);
        fixture.break_site(slow_index, {.slowdown = slowdown});
        EXPECT_EQ(fixture.run_program(submission), expected_output);
        EXPECT_LT(1.0 * fixture.last_run_time / baseline.last_run_time, 1.1)
            << shape << ' ' << width << 'x' << round_count << ", site " << slow_index << " at 1/" << slowdown;
      }
    }
  }
}

TEST(SlowSite, CostsUnderATenthOfTheRunTime) {
  expect_cost_under_a_tenth({{"phases", 30, 1, 3min},
                             {"phases", 6, 100, 100ms},
                             {"phases", 6, 1000, 10ms},
                             {"phases", 30, 3000, 1ms},
                             {"chains", 12, 20, 100ms},
                             {"chains", 12, 2000, 2ms}},
                            {2, 3, 4, 10});
}

TEST(SlowSite, CostsUnderATenthOfASinglePhaseOfSeconds) {
  expect_cost_under_a_tenth({{"phases", 9, 1, 2s}}, {2, 3, 4, 10});
}

TEST(SlowSite, CostsUnderATenthIfTheProgramHardlyNeedsIt) {
  expect_cost_under_a_tenth({{"phases", 1, 200, 50ms},
                             {"phases", 2, 200, 50ms},
                             {"phases", 3, 200, 50ms},
                             {"phases", 4, 200, 30ms},
                             {"phases", 7, 100, 50ms, 7},
                             {"phases", 14, 100, 50ms, 7},
                             {"chains", 3, 1000, 50ms},
                             {"chains", 6, 400, 50ms}},
                            {1.3, 1.6, 2.4});
}

/// Expects that site 3 is suspended within 4 s. Each `fast_period`th of its tasks runs at full speed.
void expect_prompt_suspension(Duration task_duration, int fast_period) {
  for (uint64_t seed = 0; seed < 8; ++seed) {
    RetryFixture fixture(4, task_duration, seed);
    fixture.run_program(RetryFixture::make_program("chains", 12, 4));  // Its needless offers start the backoff.
    fixture.select_fault = [fast_period, count = 0](size_t index, const Task& /*task*/) mutable {
      return WorkerFault{.slowdown = index == 3 && ++count % fast_period != 0 ? 10.0 : 1.0};
    };
    fixture.client.submit_program(RetryFixture::make_program("chains", 12, 50));
    fixture.cluster.get_simulator().run_for(4s);
    EXPECT_GT(fixture.list_suspension_periods_s().at(3), 0) << "seed " << seed;
  }
}

TEST(SlowSite, IsFoundAlthoughItsTasksEndSoonAfterADelayedOffer) { expect_prompt_suspension(28ms, INT32_MAX); }

TEST(SlowSite, IsFoundAlthoughItsFastTasksMakeNeedlessOffers) { expect_prompt_suspension(28ms, 5); }

TEST(SlowSite, StillHelpsAWideProgram) {
  const Submission submission = RetryFixture::make_program("phases", 21, 50);
  RetryFixture baseline(3, 50ms);
  baseline.run_program(submission);
  RetryFixture fixture(4, 50ms);
  fixture.break_site(0, {.slowdown = 2});
  fixture.run_program(submission);
  EXPECT_GT(fixture.count_fault_point("speed.published"), 0);
  EXPECT_LT(1.0 * fixture.last_run_time / baseline.last_run_time, 0.92);
}

TEST(SlowSite, GetsItsShareAgainAfterItHasRecovered) {
  RetryFixture fixture(4, 30ms);
  fixture.break_site(0, {.slowdown = 2.4});
  fixture.last_program = fixture.client.submit_program(RetryFixture::make_program("phases", 4, 2000));
  ASSERT_TRUE(
      fixture.cluster.get_simulator().run_until([&] { return fixture.count_fault_point("speed.published") > 0; }, 5s));
  fixture.break_site(0, {});
  const TimePoint start_time = fixture.cluster.get_simulator().get_time();
  fixture.finish_program();
  EXPECT_LT(fixture.cluster.get_simulator().get_time() - start_time, 100s);  // Three sites need 120 s.
}

TEST(SlowSite, IsNotInferredFromUnevenTasks) {
  RetryFixture fixture(4, 10ms);
  fixture.select_fault = [](size_t /*index*/, const Task& task) {
    return WorkerFault{.slowdown = task.frame.low % 4 == 0 ? 3.0 : 1.0};
  };
  fixture.run_program(RetryFixture::make_program("phases", 8, 500));
  EXPECT_EQ(fixture.count_fault_point("speed.published"), 0);
}

/// Returns the longest run time of a verified program on three sites of which one is slow, over that on two healthy
/// ones.
double measure_verified_slowdown(int round_count) {
  Submission submission = RetryFixture::make_program("phases", 10, round_count);
  submission.is_verified = true;
  RetryFixture baseline(2, 100ms);
  const std::string expected_output = baseline.run_program(submission);
  double max_ratio = 0;
  for (uint64_t seed = 0; seed < 12; ++seed) {
    RetryFixture fixture(3, 100ms, seed);
    fixture.break_site(seed % 3, {.slowdown = 10});
    EXPECT_EQ(fixture.run_program(submission), expected_output);
    max_ratio = std::max(max_ratio, 1.0 * fixture.last_run_time / baseline.last_run_time);
  }
  return max_ratio;
}

TEST(SlowSite, CostsAVerifiedProgramUnderATenthInAPoolOfThree) { EXPECT_LT(measure_verified_slowdown(200), 1.1); }

TEST(SlowSite, CostsAVerifiedProgramUnderATenthWhileAnotherSiteIsDown) {
  Submission submission = RetryFixture::make_program("phases", 10, 300);
  submission.is_verified = true;
  RetryFixture baseline(2, 100ms);
  const std::string expected_output = baseline.run_program(submission);
  for (uint64_t seed = 0; seed < 6; ++seed) {
    RetryFixture fixture(4, 100ms, seed);
    fixture.cluster.kill_site(3);
    fixture.cluster.get_simulator().run_for(30s);
    fixture.break_site(seed % 3, {.slowdown = 10});
    EXPECT_EQ(fixture.run_program(submission), expected_output);
    EXPECT_LT(1.0 * fixture.last_run_time / baseline.last_run_time, 1.1) << "seed " << seed;
  }
}

// Expected to fail: speed samples take 11 s to find the only site of a run slow, and the baseline takes 50 s.
TEST(KnownBug, SlowSiteCostsAShortVerifiedProgramUnderATenth) {
  const double ratio = measure_verified_slowdown(50);
  EXPECT_LT(ratio, 1.25);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(ratio, 1.1), "ratio");
}

TEST(SlowSite, RunsAVerifiedProgramThatHasNoOtherSecondSite) {
  Submission submission = RetryFixture::make_program("phases", 10, 50);
  submission.is_verified = true;
  for (size_t slow_index = 0; slow_index < 2; ++slow_index) {
    RetryFixture fixture(2, 100ms);
    fixture.break_site(slow_index, {.slowdown = 10});
    EXPECT_EQ(fixture.run_program(submission), RetryFixture::compute_expected_output(submission));
    EXPECT_LT(fixture.last_run_time, 560s);
  }
}

TEST(SlowSite, KeepsWorkingIfMostSitesAreAsSlow) {
  RetryFixture fixture(9, 100ms);
  fixture.select_fault = [](size_t index, const Task& /*task*/) {
    return WorkerFault{.slowdown = index == 0 ? 1.0 : 5.0};
  };
  fixture.client.submit_program(RetryFixture::make_program("phases", 100, 1000));
  size_t max_suspended_count = 0;
  for (int second = 0; second < 600; ++second) {
    fixture.cluster.get_simulator().run_for(1s);
    max_suspended_count = std::max(max_suspended_count, fixture.cluster.get_site(0).get_view().suspensions->size());
  }
  EXPECT_EQ(max_suspended_count, 3);
}

TEST(SlowSite, KeepsWorkingIfMostSitesBecomeSlowAtOnce) {
  RetryFixture fixture(12, 100ms);
  Simulator& simulator = fixture.cluster.get_simulator();
  fixture.client.submit_program(RetryFixture::make_program("phases", 100, 1000));
  simulator.run_for(5s);
  fixture.select_fault = [](size_t index, const Task& /*task*/) {
    return WorkerFault{.slowdown = index < 5 ? 1.0 : 20.0};
  };
  size_t max_suspended_count = 0;
  for (int step = 0; step < 3000; ++step) {
    simulator.run_for(100ms);
    max_suspended_count = std::max(max_suspended_count, fixture.cluster.get_site(0).get_view().suspensions->size());
  }
  EXPECT_EQ(max_suspended_count, 4);
}

TEST(SlowSite, IsNotInferredFromShortBursts) {
  RetryFixture fixture(4, 2ms);
  Simulator& simulator = fixture.cluster.get_simulator();
  fixture.select_fault = [&simulator](size_t index, const Task& /*task*/) {
    return WorkerFault{.slowdown = index == 0 && simulator.get_time().time_since_epoch() % 3s < 300ms ? 6.0 : 1.0};
  };
  fixture.run_program(RetryFixture::make_program("phases", 100, 1000));
  EXPECT_EQ(fixture.count_fault_point("retry.site_suspended"), 0);
}

TEST(SlowSite, IsNotInferredFromAFewSecondsOfOverloadAfterAGoodRecord) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    RetryFixture fixture(6, 20ms, seed);
    Simulator& simulator = fixture.cluster.get_simulator();
    fixture.run_program(RetryFixture::make_program("phases", 100, 15));
    // Each site in turn gets a tenth of its core for 2.5 s.
    fixture.select_fault = [&simulator](size_t index, const Task& /*task*/) {
      const bool is_slow = std::cmp_equal(simulator.get_time().time_since_epoch() / 2500ms % 6, index);
      return WorkerFault{.slowdown = is_slow ? 10.0 : 1.0};
    };
    fixture.run_program(RetryFixture::make_program("phases", 100, 100));
    EXPECT_EQ(fixture.count_fault_point("retry.site_suspended"), 0) << "seed " << seed;
  }
}

// Expected to fail: journal/bugs/known-n30-healthy-sites-suspended.md.
TEST(KnownBug, EqualSitesOfAnOverloadedHostAreNotSuspended) {
  RetryFixture fixture(6, 20ms);
  Simulator& simulator = fixture.cluster.get_simulator();
  // Each site in turn gets a tenth of its core for 3 s.
  fixture.select_fault = [&simulator](size_t index, const Task& /*task*/) {
    return WorkerFault{.slowdown =
                           std::cmp_equal(simulator.get_time().time_since_epoch() / 3s % 6, index) ? 10.0 : 1.0};
  };
  fixture.run_program(RetryFixture::make_program("phases", 100, 100));
  const uint64_t suspension_count = fixture.count_fault_point("retry.site_suspended");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(suspension_count, 0), "suspension_count");
}

// Expected to fail: journal/bugs/known-n27-slow-site-cost.md.
TEST(KnownBug, SlowSiteCostsUnderATenthWithTwoTasksBetweenBarriers) {
  const Submission submission = RetryFixture::make_program("phases", 2, 100);
  RetryFixture baseline(2, 800ms);
  const std::string expected_output = baseline.run_program(submission);
  double max_time_ratio = 0;
  // About one placement in ten doubles the run time, so a change of timing cannot remove all of them.
  for (uint64_t seed = 0; seed < 90; ++seed) {
    RetryFixture fixture(3, 800ms, seed);
    fixture.break_site(seed % 3, {.slowdown = 2});
    EXPECT_EQ(fixture.run_program(submission), expected_output);
    max_time_ratio = std::max(max_time_ratio, 1.0 * fixture.last_run_time / baseline.last_run_time);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(max_time_ratio, 1.1), "max_time_ratio");
}

TEST(OverdueAudit, GivesUpItsWorkerAndSuspendsTheAuditor) {
  const Submission submission = RetryFixture::make_program("chains", 12, 400);
  RetryFixture baseline(3, 50ms, 1, {.audit_fraction = 0.2});
  const std::string expected_output = baseline.run_program(submission);
  RetryFixture fixture(4, 50ms, 1, {.audit_fraction = 0.2});
  fixture.last_program = fixture.client.submit_program(submission);
  fixture.cluster.get_simulator().run_for(10s);
  fixture.break_site(3, {WorkerFault::Kind::kStall});
  EXPECT_TRUE(fixture.cluster.get_simulator().run_until(
      [&] { return fixture.count_fault_point("retry.site_suspended") > 0; }, 5s));
  fixture.client.wait_for_program(fixture.last_program, baseline.last_run_time);
  EXPECT_EQ(fixture.finish_program(), expected_output);
}

TEST(SlowSite, IsSuspendedWithTheReason) {
  RetryFixture fixture(4, 100ms);
  fixture.break_site(3, {.slowdown = 10});
  fixture.run_program(RetryFixture::make_program("phases", 6, 30));
  EXPECT_THAT(fixture.list_suspension_periods_s(), testing::ElementsAre(0, 0, 0, 15));
  EXPECT_THAT(fixture.client.get_status().sites.at(3).suspension_reason,
              testing::ContainsRegex("hash_seed had not ended after [0-9]+ ms, and took 100 ms on site"));
}

TEST(OverdueTask, SuspendsNoSiteWhoseDaemonTakesItsCore) {
  RetryFixture fixture(4, 100ms, 1, {.audit_fraction = 0});
  fixture.client.submit_program(RetryFixture::make_program("phases", 8, 1000));
  Simulator& simulator = fixture.cluster.get_simulator();
  simulator.run_for(2s);
  // Each message now takes the daemon so long that it uses most of a core.
  HostOptions options = fixture.cluster.get_host(3).get_options();
  const HostOptions initial_options = options;
  options.message_cpu_time = 10ms;
  fixture.cluster.get_host(3).set_options(options);
  fixture.break_site(3, {WorkerFault::Kind::kStall});
  simulator.run_for(10s);
  EXPECT_GE(fixture.count_fault_point("retry.completed"), 6);
  EXPECT_EQ(fixture.count_fault_point("retry.site_suspended"), 0);
  fixture.cluster.get_host(3).set_options(initial_options);
  EXPECT_TRUE(simulator.run_until([&] { return fixture.count_fault_point("retry.site_suspended") > 0; }, 10s));
}

TEST(OverdueTask, RunsOnABusySite) {
  RetryFixture fixture(3, 100ms);
  fixture.client.submit_program(RetryFixture::make_program("phases", 3000, 1));
  const Submission submission = RetryFixture::make_program("phases", 30, 1);
  fixture.select_fault = [&fixture, count = 0](size_t /*index*/, const Task& task) mutable {
    const bool stalls = task.program == fixture.last_program && !task.is_audit && ++count == 25;
    return WorkerFault{stalls ? WorkerFault::Kind::kStall : WorkerFault::Kind::kNone};
  };
  EXPECT_EQ(fixture.run_program(submission), RetryFixture::compute_expected_output(submission));
  EXPECT_EQ(fixture.count_fault_point("retry.completed"), 1);
  EXPECT_EQ(fixture.count_fault_point("retry.run_failed"), 0);
}

TEST(OverdueTaskKnownBug, OfMinutesIsLegalAndSeldomRepeated) {
  const Submission submission = RetryFixture::make_program("chains", 1, 10);
  RetryFixture fixture(3, 5min);
  EXPECT_EQ(fixture.run_program(submission), RetryFixture::compute_expected_output(submission));
  EXPECT_LT(fixture.last_run_time, 55min + 5s);  // The output waits for the audit of the last task.
  // An expected failure: journal/bugs/relaxed-speed-limits.md.
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(fixture.last_run_time, 50min + 5s), "last_run_time");
  EXPECT_EQ(fixture.count_fault_point("retry.completed"), 0);
  Duration served_time{};
  for (size_t index = 0; index < 3; ++index) {
    served_time += Duration(fixture.cluster.get_site(index).get_report().trace_totals.at("retry_served_ns"));
  }
  EXPECT_LT(served_time, 11min);
}

TEST(OverdueTask, GivesItsSecondWorkerToAnotherProgram) {
  RetryFixture fixture(2, 100ms);
  const ProgramUid long_program = fixture.client.submit_program(RetryFixture::make_program("chains", 1, 5));
  fixture.select_fault = [&](size_t /*index*/, const Task& task) {
    return WorkerFault{.slowdown = task.program == long_program ? 3000.0 : 1.0};
  };
  fixture.cluster.get_simulator().run_for(10s);
  ASSERT_GT(fixture.count_fault_point("retry.started"), 0);
  for (int count = 0; count < 4; ++count) {
    fixture.run_program(RetryFixture::make_program("phases", 10, 1));
    EXPECT_LT(fixture.last_run_time, 3s);
  }
}

}  // namespace
}  // namespace neap
