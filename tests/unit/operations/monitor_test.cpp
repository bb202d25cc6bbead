#include <gmock/gmock.h>

#include "cli/status_commands.h"
#include "memory/hot_item_tracker.h"
#include "monitor/status_cache.h"

namespace neap {
namespace {

using testing::HasSubstr;

constexpr int64_t kNowUnixMs = 1'800'000'000'000;

ClusterStatus make_busy_cluster(size_t site_count) {
  ClusterStatus status{.has_quorum = true};
  for (size_t index = 0; index < site_count; ++index) {
    status.sites.push_back({.address = "desk" + std::to_string(index) + ":7400",
                            .is_voter = index < 5,
                            .worker_count = 2,
                            .counters = {{"running_task_count", 7}, {"held_bytes", 3U << 20U}}});
  }
  return status;
}

/// The program was submitted an hour ago, and has 300 s of run time left.
ProgramInfo make_running_program(const std::string& name, int64_t deadline_unix_ms) {
  return {.name = name,
          .state = ProgramInfo::State::kRunning,
          .deadline_unix_ms = deadline_unix_ms,
          .submit_unix_ms = kNowUnixMs - 3'600'000,
          .run_time_ns = 100'000'000'000,
          .completed_units = 1,
          .total_units = 4};
}

TEST(StatusReportTest, ProgramsAreExpectedToFinishInDeadlineOrder) {
  const auto programs =
      estimate_progress({make_running_program("none", 0), make_running_program("second", kNowUnixMs + 50'000),
                         make_running_program("first", kNowUnixMs + 40'000)},
                        make_busy_cluster(5), kNowUnixMs);
  const auto has_estimate = [](const char* name, int64_t remaining_ms, bool is_late) {
    return testing::FieldsAre(testing::Field(&ProgramInfo::name, name), kNowUnixMs + remaining_ms, is_late);
  };
  EXPECT_THAT(programs, testing::ElementsAre(has_estimate("first", 30'000, false), has_estimate("second", 60'000, true),
                                             has_estimate("none", 90'000, false)));
}

TEST(StatusReportTest, ProgramsWithOneDeadlineShareTheCores) {
  ProgramInfo advanced_program = make_running_program("advanced", 0);
  advanced_program.completed_units = 2;
  ++advanced_program.submit_unix_ms;
  const auto programs =
      estimate_progress({make_running_program("", 0), advanced_program}, make_busy_cluster(5), kNowUnixMs);
  EXPECT_EQ(programs.at(0).expected_finish_unix_ms, kNowUnixMs + 40'000);
  EXPECT_EQ(programs.at(1).expected_finish_unix_ms, kNowUnixMs + 20'000);
}

TEST(StatusReportTest, ClusterWithoutCoresGivesNoEstimate) {
  const auto programs = estimate_progress({make_running_program("", kNowUnixMs - 1)}, {}, kNowUnixMs);
  EXPECT_EQ(programs.at(0).expected_finish_unix_ms, 0);
  EXPECT_TRUE(programs.at(0).is_late);
}

TEST(StatusReportTest, TextOfAThousandSitesFitsOneScreen) {
  StatusReport report{.status = make_busy_cluster(1000)};
  report.status.sites[900].state = SiteStatus::State::kLeaving;
  const std::string text = cli::format_status(report, /*shows_all_sites=*/false);
  EXPECT_LE(std::ranges::count(text, '\n'), 24);
  EXPECT_THAT(text, HasSubstr("Sites: 999 active, 1 leaving\nCores: 1998 of 1998 busy"));
  EXPECT_THAT(text, testing::ContainsRegex("desk900:7400 +leaving[^\n]+3.0 MiB"));
  EXPECT_GT(std::ranges::count(cli::format_status(report, /*shows_all_sites=*/true), '\n'), 1000);
}

TEST(StatusCacheTest, ReadCountDoesNotDependOnViewerCount) {
  std::atomic<int> read_count = 0;
  const auto start_time = std::chrono::steady_clock::now();
  StatusCache cache([&read_count] { return StatusReport{.unix_ms = ++read_count}; });
  std::vector<std::jthread> viewers(50);
  for (std::jthread& viewer : viewers) {
    viewer = std::jthread([&cache] { EXPECT_THAT(cache.get_documents()->metrics, HasSubstr("neap_cores 0\n")); });
  }
  viewers.clear();
  EXPECT_LE(read_count, 1 + (std::chrono::steady_clock::now() - start_time) / std::chrono::seconds(2));
}

TEST(CoreHistoryTest, SamplesAreBoundedAndCoverTheLastDay) {
  constexpr int64_t kDayMs = 86'400'000;
  CoreHistory history;
  for (int64_t unix_ms = 0; unix_ms <= 2 * kDayMs; unix_ms += 10'000) {
    history.add_sample({unix_ms});
  }
  EXPECT_LE(history.get_samples().size(), CoreHistory::kMaxSampleCount);
  int64_t previous_unix_ms = kDayMs;
  for (const CoreHistory::Sample& sample : history.get_samples()) {
    EXPECT_NEAR(sample.unix_ms, std::exchange(previous_unix_ms, sample.unix_ms), 600'000);
  }
}

TEST(HotItemTrackerTest, FindsAHotItemAmongManyAndForgetsIt) {
  HotItemTracker tracker;
  const TimePoint time(10 * HotItemTracker::kWindow);
  for (int index = 0; index < 1700; ++index) {
    const std::string name = index % 4 == 3 ? "hot" : std::to_string(index);
    tracker.record_request(make_named_item_id(name), time, name);
  }
  EXPECT_TRUE(tracker.list_hot_items(time).empty());
  const auto items = tracker.list_hot_items(time + HotItemTracker::kWindow);
  ASSERT_EQ(items.size(), 1);
  EXPECT_EQ(items[0].name, "hot");
  EXPECT_THAT(items[0].request_count, testing::AllOf(testing::Ge(425 - 100), testing::Le(425)));
  EXPECT_TRUE(tracker.list_hot_items(time + 2 * HotItemTracker::kWindow).empty());
}

}  // namespace
}  // namespace neap
