#include "membership/site_profile.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "membership/view_delta.h"
#include "view_builder.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

constexpr int64_t kNowUnixMs = 1'800'000'000'000;

TEST(SiteProfile, StayFollowsTheScheduleAndThenTheDrain) {
  View view = build_view(4);
  view.sites.at(1).profile.leave_unix_ms = kNowUnixMs + 600'000;
  view.sites.at(2).is_always_on = true;
  view.sites.at(3).state = SiteState::kLeaving;
  const auto list_stays = [&view] {
    std::vector<Duration> stays;
    for (SiteId site = 1; site <= 5; ++site) {
      stays.push_back(estimate_remaining_stay(view, site, kNowUnixMs));
    }
    return stays;
  };
  EXPECT_EQ(list_stays(), (std::vector<Duration>{10min, kUnlimitedStay, 0s, kUnlimitedStay, 0s}));
  *view.drain_end_unix_ms = kNowUnixMs + 100'000;
  EXPECT_EQ(list_stays(), (std::vector<Duration>{10min, kUnlimitedStay, 0s, 50s, 0s}));
}

TEST(SiteProfile, LeaveTimeThatHasLongPassedIsIgnored) {
  View view = build_view(1);
  view.sites.at(1).profile.leave_unix_ms = kNowUnixMs;
  EXPECT_EQ(estimate_remaining_stay(view, 1, kNowUnixMs + 60'000), 0s);
  EXPECT_EQ(estimate_remaining_stay(view, 1, kNowUnixMs + 3'600'000), kUnlimitedStay);
}

TEST(SiteProfile, SpeedClassIgnoresNoiseAroundItsBoundary) {
  EXPECT_EQ(update_speed_class(0, 1.15), 0);
  EXPECT_EQ(update_speed_class(1, 1.10), 1);
  EXPECT_EQ(update_speed_class(1, 1.0), 0);
  EXPECT_DOUBLE_EQ(get_published_speed({.profile = {.speed_class = update_speed_class(0, 0.5)}}), 0.5);
}

TEST(SiteProfile, AnnouncedProfileAndDrainReachOtherSites) {
  const View previous = build_view(3);
  View next = previous;
  SiteInfo info = make_site(2);
  info.profile = {.leave_unix_ms = kNowUnixMs, .speed_class = -2};
  apply_announcement(next, info, previous.number);
  *next.drain_end_unix_ms = kNowUnixMs;
  EXPECT_EQ(next.sites.at(2).profile, info.profile);
  View received = previous;
  ViewChange change;
  apply_delta(decode<ViewDelta>(encode(compute_delta(previous, next))), received, change);
  EXPECT_TRUE(received == next);
}

TEST(SiteProfile, OnlyALastingOrLargeChangeOfSpeedChangesTheClass) {
  SpeedClassFilter filter;
  const auto update_class = [&filter](double speed, int time_s) {
    return filter.update_class(0, speed, TimePoint(std::chrono::seconds(time_s)));
  };
  EXPECT_EQ(update_class(0.75, 100), 0);
  EXPECT_EQ(update_class(1, 140), 0);
  EXPECT_EQ(update_class(0.75, 170), 0);
  EXPECT_EQ(update_class(0.8, 220), 0);
  EXPECT_EQ(update_class(0.8, 230), -1);
  EXPECT_EQ(update_class(0.5, 231), -3);
}

}  // namespace
}  // namespace neap
