#include "supervisor/schedule.h"

#include <gtest/gtest.h>

namespace neap {
namespace {

absl::Time parse_time(const std::string& text) {
  absl::Time time;
  EXPECT_TRUE(absl::ParseTime("%Y-%m-%d %H:%M%Ez", text, &time, nullptr)) << text;
  return time;
}

Schedule make_berlin_schedule(const std::vector<std::string>& entries) {
  absl::TimeZone time_zone;
  EXPECT_TRUE(absl::LoadTimeZone("Europe/Berlin", &time_zone));
  return {entries, time_zone};
}

/// Returns the minutes, in UTC, at which `schedule` begins or ceases to apply.
std::string list_transitions(const Schedule& schedule, const std::string& first_day, int day_count) {
  std::string transitions;
  const absl::Time start = parse_time(first_day + " 12:00+00:00");
  for (absl::Time time = start; time < start + absl::Hours(24 * day_count); time += absl::Minutes(1)) {
    if (const bool applies = schedule.contains_time(time); applies != schedule.contains_time(time - absl::Seconds(1))) {
      transitions += absl::FormatTime(applies ? "[%a %H:%M, " : "%a %H:%M)", time, absl::UTCTimeZone());
    }
  }
  return transitions;
}

TEST(ScheduleTest, NightsAndWeekendsMerge) {
  EXPECT_EQ(list_transitions(make_berlin_schedule({"18:00-07:00", "Sat-Sun"}), "2027-01-07", 5),
            "[Thu 17:00, Fri 06:00)[Fri 17:00, Mon 06:00)[Mon 17:00, Tue 06:00)");
}

TEST(ScheduleTest, NextEndSpansAdjacentPeriods) {
  const Schedule schedule = make_berlin_schedule({"18:00-07:00", "Sat-Sun"});
  EXPECT_EQ(schedule.find_next_end(parse_time("2027-01-07 20:00+01:00")), parse_time("2027-01-08 07:00+01:00"));
  const absl::Time friday_night = parse_time("2027-01-08 20:00+01:00");
  EXPECT_EQ(schedule.find_next_end(friday_night), parse_time("2027-01-11 07:00+01:00"));
  EXPECT_EQ(make_berlin_schedule({"Mon-Sun"}).find_next_end(friday_night), absl::InfiniteFuture());
  EXPECT_EQ(make_berlin_schedule({}).find_next_end(friday_night), absl::InfiniteFuture());
}

TEST(ScheduleTest, DayRangeWrapsAndSelectsTheStartOfAPeriod) {
  EXPECT_EQ(list_transitions(make_berlin_schedule({"SUN-mon 22:30-6:00"}), "2027-01-07", 7),
            "[Sun 21:30, Mon 05:00)[Mon 21:30, Tue 05:00)");
}

TEST(ScheduleTest, PeriodsFollowDaylightSaving) {
  const Schedule schedule = make_berlin_schedule({"18:00-07:00"});
  EXPECT_EQ(list_transitions(schedule, "2027-03-27", 1), "[Sat 17:00, Sun 05:00)");
  EXPECT_EQ(list_transitions(schedule, "2027-10-30", 1), "[Sat 16:00, Sun 06:00)");
}

TEST(ScheduleTest, SkippedOrRepeatedBoundaryTakesEffectOnce) {
  const Schedule schedule = make_berlin_schedule({"02:30-05:00"});
  EXPECT_EQ(list_transitions(schedule, "2027-03-27", 1), "[Sun 01:00, Sun 03:00)");
  EXPECT_EQ(list_transitions(schedule, "2027-10-30", 1), "[Sun 00:30, Sun 04:00)");
}

TEST(ScheduleTest, NextStartIsAfterTheGivenTime) {
  const absl::Time start = parse_time("2027-01-08 18:00+01:00");
  EXPECT_EQ(make_berlin_schedule({"18:00-07:00"}).find_next_start(start), start + absl::Hours(24));
  EXPECT_EQ(make_berlin_schedule({"Fri 18:00-24:00"}).find_next_start(start), start + absl::Hours(7 * 24));
  EXPECT_EQ(make_berlin_schedule({}).find_next_start(start), absl::InfiniteFuture());
  EXPECT_TRUE(make_berlin_schedule({}).contains_time(start));
}

TEST(ScheduleTest, RefusesMalformedEntries) {
  for (const char* entry :
       {"", " ", "18:00", "24:00-07:00", "18:60-19:00", "18-07", "Saturday", "Sat-", "1:00-24:01"}) {
    EXPECT_THROW(make_berlin_schedule({entry}), std::invalid_argument) << entry;
  }
}

}  // namespace
}  // namespace neap
