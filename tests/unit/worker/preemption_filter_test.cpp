#include "task/preemption_filter.h"

#include <gtest/gtest.h>

namespace neap {
namespace {

using namespace std::chrono_literals;

TEST(PreemptionFilter, IgnoresABurstAndFollowsALastingSlowdown) {
  PreemptionFilter filter([] { return 0s; });
  PreemptionFilter::Time now{};
  const auto run_tasks = [&](PreemptionFilter::Time run_time, PreemptionFilter::Time duration) {
    PreemptionFilter::Time longest_time{};
    for (const auto end_time = now + duration; now < end_time;) {
      longest_time = std::max(longest_time, filter.filter_run_time(run_time, 16ms, now += run_time));
    }
    return longest_time;
  };
  EXPECT_EQ(run_tasks(20ms, 10s), 20ms);
  EXPECT_EQ(run_tasks(160ms, 5s), 20ms);
  EXPECT_EQ(run_tasks(160ms, 7s), 160ms);
}

TEST(PreemptionFilter, TheSitesOwnTrafficIsNoSlowdown) {
  PreemptionFilter::Time now{};
  PreemptionFilter filter([&now] { return now / 3; });
  filter.filter_run_time(16ms, 16ms, now);
  while (now < 20s) {
    ASSERT_EQ(filter.filter_run_time(64ms, 16ms, now += 64ms), 16ms);
  }
}

TEST(PreemptionFilter, AThrottledSiteIsStillSlowAfterAnIdlePeriod) {
  PreemptionFilter::Time now{};
  PreemptionFilter filter([&now] { return now / 50; });
  const auto run_tasks = [&] {
    PreemptionFilter::Time steady_time{};
    for (int count = 0; count < 20; ++count) {
      steady_time = filter.filter_run_time(160ms, 16ms, now += 160ms);
    }
    return steady_time;
  };
  EXPECT_GT(run_tasks(), 120ms);
  now += 1min;
  EXPECT_GT(run_tasks(), 120ms);
}

TEST(PreemptionFilter, ASiteThatStartsSlowIsSlowAtOnce) {
  EXPECT_EQ(PreemptionFilter([] { return 1s; }).filter_run_time(160ms, 16ms, 1s), 160ms);
}

}  // namespace
}  // namespace neap
