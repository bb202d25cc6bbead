#include "execution/lineage/flush_policy.h"

#include <gtest/gtest.h>

#include "parameters/repetition.h"
#include "platform/simulation/simulator.h"
#include "replication/crash_rate_estimator.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kStateBytes = 100'000'000;

/// An attempt that advances at a constant rate from its first flush on.
struct Schedule {
  Duration remaining_time = Duration::max();  ///< The maximum stands for an attempt that reports no progress.
  std::optional<Duration> checkpoint_age;
};

/// Returns the seconds until a flush is due if `busy_core_count` cores each run one chain of tasks, or 60 if none is.
double find_flush_interval_s(CrashExposure exposure, int busy_core_count = 7, uint64_t state_bytes = kStateBytes,
                             const Schedule& schedule = {}) {
  Simulator simulator(1);
  FlushPolicy policy(simulator.add_host("site:7000", {}).start_process());
  if (schedule.checkpoint_age) {
    policy.record_checkpoint();
    simulator.run_for(*schedule.checkpoint_age);
  }
  for (Duration age = 10ms; age < 60s; age += 10ms) {
    simulator.run_for(10ms);
    if (schedule.remaining_time != Duration::max()) {
      exposure.remaining_fraction = std::max(1 - 1.0 * age / schedule.remaining_time, 0.0);
    }
    if (policy.is_flush_due({age, age * busy_core_count, age}, state_bytes, exposure)) {
      return std::chrono::duration<double>(age).count();
    }
  }
  return 60;
}

TEST(FlushPolicy, IntervalFallsWithTheSquareRootOfTheCrashRateAndOfTheStalledCores) {
  const double interval_s = find_flush_interval_s({2e-3, 43, 7});
  EXPECT_NEAR(find_flush_interval_s({8e-3, 43, 7}), interval_s / 2, 0.02);
  EXPECT_NEAR(find_flush_interval_s({2e-3, 193, 7}), interval_s / 2, 0.02);
}

TEST(FlushPolicy, AWideCollectionFlushesSoonerIfThePoolHasOtherSites) {
  EXPECT_LT(find_flush_interval_s({2e-3, 43, 7, 50}), 0.7 * find_flush_interval_s({2e-3, 43, 7, 6}));
  EXPECT_EQ(find_flush_interval_s({1e-2, 6, 7, 50}), find_flush_interval_s({1e-2, 6, 7, 6}));
}

TEST(FlushPolicy, SlackNeedsRemainingTimeAndOtherAttempts) {
  const auto find_interval_s = [](size_t site_count, Duration remaining_time) {
    return find_flush_interval_s({1e-4, 350, 7, site_count, 350}, 7, kStateBytes, {remaining_time});
  };
  const double unreported_s = find_interval_s(240, Duration::max());
  EXPECT_LT(unreported_s, 8);
  EXPECT_GT(find_interval_s(240, 180s), 17) << "the slack is 2% of the 1,250 s between crashes of 8 sites, less 8 s";
  EXPECT_LT(find_interval_s(240, 20s), 1.5 * unreported_s);
  EXPECT_EQ(find_interval_s(50, 180s), find_interval_s(50, Duration::max())) << "the attempt fills the pool";
}

TEST(FlushPolicy, SlackNeedsRareCrashes) {
  const auto find_interval_s = [](double crash_rate) {
    return find_flush_interval_s({crash_rate, 10, 1, 20, 10}, 1, kStateBytes, {1h});
  };
  EXPECT_GT(find_interval_s(1e-4), 16);
  EXPECT_LE(find_interval_s(5e-4), 8);
}

TEST(FlushPolicy, SlackDoesNotLowerTheAuditedShare) {
  for (const uint32_t worker_count : {7, 16}) {
    const double interval_s =
        find_flush_interval_s({0, 0, worker_count, 240}, static_cast<int>(worker_count), kStateBytes, {1h});
    EXPECT_GT(interval_s, 10);
    EXPECT_LT((interval_s - 0.02) * worker_count * SiteLimits().audit_fraction * 1s, parameters::max_audit_debt);
  }
}

TEST(FlushPolicy, AnImminentCheckpointReplacesAFlush) {
  const auto find_interval_s = [](double crash_rate, Duration checkpoint_age) {
    return find_flush_interval_s({crash_rate, 43, 7}, 7, kStateBytes, {.checkpoint_age = checkpoint_age});
  };
  const double interval_s = find_flush_interval_s({2e-3, 43, 7});
  EXPECT_EQ(find_interval_s(2e-3, 0s), interval_s);
  EXPECT_GT(find_interval_s(2e-3, 28s), 8) << "the checkpoint is expected after 8 s";
  EXPECT_EQ(find_interval_s(2e-3, 45s), interval_s) << "a late checkpoint is no longer expected";
  EXPECT_LE(find_interval_s(0, 28s), 10) << "the replay stays bounded";
}

TEST(FlushPolicy, ReplayIsBoundedHoweverRareCrashesAre) {
  EXPECT_LE(find_flush_interval_s({0, 0, 7}), 8);
  EXPECT_LE(find_flush_interval_s({0, 0, 7}, 1), 8) << "one chain replays on one core";
  EXPECT_LE(find_flush_interval_s({0, 0, 1}, 1, 500'000), 0.1) << "a small state flushes often";
}

TEST(FlushPolicy, BytesAreBoundedHoweverFrequentCrashesAre) {
  EXPECT_LE(kStateBytes / (7 * find_flush_interval_s({1, 1000, 7})), 10e6);
}

TEST(CrashRateEstimator, ApproachesTheObservedRate) {
  constexpr SiteId kSiteCount = 100;
  View view{.number = 1};
  for (SiteId site = 1; site <= kSiteCount; ++site) {
    view.sites[site] = {};
  }
  replication::CrashRateEstimator estimator;
  TimePoint now;
  estimator.handle_view_change(view, {}, now);
  for (int crash_index = 0; crash_index < 100; ++crash_index) {
    now += 2s;
    for (const SiteState state : {SiteState::kSuspect, SiteState::kActive}) {
      view.sites[1] = {.state = state, .state_view_number = ++view.number};
      estimator.handle_view_change(view, {.sites = {1}}, now);
    }
  }
  EXPECT_NEAR(1 / estimator.get_rate(now), 2 * kSiteCount, 20);
  EXPECT_LT(estimator.get_rate(now + 1h), estimator.get_rate(now) / 10);
}

}  // namespace
}  // namespace neap
