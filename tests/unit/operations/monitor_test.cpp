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

/// The program has run on `core_count` cores for 100 s, and has `remaining_run_time_s` left.
OpenProgram make_running_program(const std::string& name, int64_t deadline_s, uint64_t core_count,
                                 uint64_t remaining_run_time_s) {
  OpenProgram open{{.id = name,
                    .name = name,
                    .state = ProgramInfo::State::kRunning,
                    .deadline_unix_ms = deadline_s == 0 ? 0 : kNowUnixMs + 1000 * deadline_s,
                    .submit_unix_ms = kNowUnixMs - 3'600'000,
                    .task_count = 1000}};
  for (uint64_t time_s = 0; time_s <= (core_count == 0 ? 0 : 100); time_s += 5) {
    const uint64_t run_time_s = 100 + core_count * time_s;
    open.samples.push_back({static_cast<int64_t>(100 - time_s) * 1000, run_time_s * 1'000'000'000, run_time_s});
  }
  open.program.run_time_ns = open.samples.back().run_time_ns;
  open.program.completed_units = open.samples.back().completed_units;
  open.program.total_units = open.program.completed_units + remaining_run_time_s;
  return open;
}

std::vector<ProgramProgress> assess_on_ten_cores(std::vector<OpenProgram> programs) {
  return assess_programs({.open_programs = std::move(programs)}, make_busy_cluster(5), kNowUnixMs);
}

MATCHER_P3(HasEstimate, name, remaining_s, outlook, "") {
  *result_listener << arg.program.name << " is " << get_outlook_name(arg.outlook) << ", "
                   << arg.expected_finish_unix_ms - kNowUnixMs << " ms";
  return arg.program.name == name && arg.outlook == outlook && arg.is_late == (outlook == Outlook::kLate) &&
         arg.expected_finish_unix_ms == kNowUnixMs + 1000 * remaining_s;
}

TEST(ProgramOutlookTest, ProgramsAreExpectedToFinishInDeadlineOrderAndProblemsComeFirst) {
  EXPECT_THAT(
      assess_on_ten_cores({make_running_program("third", 92, 0, 300), make_running_program("second", 70, 0, 300),
                           make_running_program("fourth", 100, 0, 900), make_running_program("first", 31, 10, 300)}),
      testing::ElementsAre(HasEstimate("fourth", 180, Outlook::kLate), HasEstimate("first", 30, Outlook::kAtRisk),
                           HasEstimate("second", 60, Outlook::kQueued), HasEstimate("third", 90, Outlook::kQueued)));
}

OpenProgram make_verified(OpenProgram open) {
  open.program.verification_run_count = 2;
  return open;
}

TEST(ProgramOutlookTest, RangeOfAVerifiedProgramAllowsForItsRunWithFewerCores) {
  ClusterStatus status = make_busy_cluster(2);
  status.sites[0].worker_count = 6;
  status.sites[1].worker_count = 1;
  // Each run has 1,000 s of work. The program has done 100 s, and 110 s on each core.
  const OpenProgram open = make_verified(make_running_program("river", 0, 7, 2000 - 100 - 7 * 110));
  const ProgramProgress progress = assess_programs({.open_programs = {open}}, status, kNowUnixMs).at(0);
  const int64_t end_unix_ms = kNowUnixMs + 1000 * (1000 - 870 / 7);
  EXPECT_LE(progress.earliest_finish_unix_ms, end_unix_ms);
  EXPECT_GE(progress.latest_finish_unix_ms, end_unix_ms);
}

TEST(ProgramOutlookTest, ProgramsWithNoDeadlineAreExpectedToFinishLastAndShareTheCores) {
  EXPECT_THAT(assess_on_ten_cores({make_running_program("none", 0, 0, 300), make_running_program("second", 70, 0, 300),
                                   make_running_program("first", 60, 10, 300)}),
              testing::UnorderedElementsAre(HasEstimate("first", 30, Outlook::kOnTrack),
                                            HasEstimate("second", 60, Outlook::kQueued),
                                            HasEstimate("none", 90, Outlook::kQueued)));
  EXPECT_THAT(assess_on_ten_cores({make_running_program("long", 0, 5, 300), make_running_program("short", 0, 5, 100)}),
              testing::UnorderedElementsAre(HasEstimate("long", 40, Outlook::kRunning),
                                            HasEstimate("short", 20, Outlook::kRunning)));
}

TEST(ProgramOutlookTest, ProgramsWithOneDeadlineShareTheCoresOfABusyPoolOnly) {
  EXPECT_THAT(
      assess_on_ten_cores({make_running_program("long", 999, 5, 300), make_running_program("short", 999, 5, 100)}),
      testing::UnorderedElementsAre(HasEstimate("long", 40, Outlook::kOnTrack),
                                    HasEstimate("short", 20, Outlook::kOnTrack)));
  EXPECT_THAT(assess_on_ten_cores({make_running_program("long", 0, 1, 300), make_running_program("short", 0, 1, 100)}),
              testing::Contains(HasEstimate("long", 300, Outlook::kRunning)));
}

TEST(ProgramOutlookTest, ProgramsWithOneDeadlineAdvanceByEqualNumbersOfTheirDeclaredRounds) {
  // Both are half done. In the last 100 rounds of one, the other has a quarter of its 600 s.
  std::vector programs{make_running_program("few", 999, 5, 600), make_running_program("many", 999, 5, 600)};
  programs[0].round_counts = {50, 100};
  programs[1].round_counts = {50, 400};
  EXPECT_THAT(assess_on_ten_cores(programs),
              testing::UnorderedElementsAre(HasEstimate("few", 75, Outlook::kOnTrack),
                                            HasEstimate("many", 120, Outlook::kOnTrack)));
  programs[1].round_counts = {25, 25, 100, 300};
  EXPECT_THAT(assess_on_ten_cores(programs), testing::Contains(HasEstimate("few", 90, Outlook::kOnTrack)));
  programs[1].round_counts = {-1, NAN, INFINITY, 0};
  EXPECT_THAT(assess_on_ten_cores(programs), testing::Contains(HasEstimate("many", 120, Outlook::kOnTrack)));
}

TEST(ProgramOutlookTest, ProgramIsOnTrackOnlyIfAllWithItsDeadlineCanEndInTime) {
  const auto programs =
      assess_on_ten_cores({make_running_program("long", 55, 5, 900), make_running_program("short", 55, 5, 100)});
  EXPECT_THAT(programs, testing::UnorderedElementsAre(HasEstimate("long", 100, Outlook::kLate),
                                                      HasEstimate("short", 20, Outlook::kAtRisk)));
}

TEST(ProgramOutlookTest, ProgramWithLittleSlackIsAtRisk) {
  EXPECT_THAT(assess_on_ten_cores({make_running_program("only", 36, 10, 300)}),
              testing::ElementsAre(HasEstimate("only", 30, Outlook::kAtRisk)));
}

TEST(ProgramOutlookTest, ProgramThatIdleCoresCouldSaveIsAtRiskAndNotLate) {
  for (const bool is_verified : {false, true}) {
    std::vector programs{make_running_program("first", 100, 4, 80), make_running_program("second", 105, 1, 400)};
    programs[0].program.verification_run_count = programs[1].program.verification_run_count = is_verified ? 2 : 0;
    const ProgramProgress second = assess_on_ten_cores(programs).at(0);
    EXPECT_EQ(second.program.name, "second");
    EXPECT_EQ(second.outlook, Outlook::kAtRisk);
    // With all ten cores, both end in 48 s.
    EXPECT_LE(second.earliest_finish_unix_ms, kNowUnixMs + 48'000);
    EXPECT_LE(second.min_finish_unix_ms, kNowUnixMs + 40'000);
  }
}

TEST(ProgramOutlookTest, QueuedProgramThatIsOnlyExpectedToBeLateIsAtRisk) {
  const ProgramProgress second =
      assess_on_ten_cores({make_running_program("first", 50, 10, 150), make_running_program("second", 55, 0, 450)})
          .at(0);
  EXPECT_EQ(second.outlook, Outlook::kAtRisk);
  EXPECT_TRUE(second.is_late);
}

TEST(ProgramOutlookTest, RangeAllowsForLosingAllCoresToAnEarlierDeadline) {
  const auto programs =
      assess_on_ten_cores({make_running_program("first", 900, 5, 1000), make_running_program("second", 999, 5, 100)});
  EXPECT_GE(programs.at(1).latest_finish_unix_ms, kNowUnixMs + 110'000);
}

TEST(ProgramOutlookTest, OnlyTheLastUncorrectedFailureOfANameIsListed) {
  ClusterHistory history{.open_programs = {make_running_program("corrected", 0, 10, 300)}};
  const int64_t submit_unix_ms = history.open_programs[0].program.submit_unix_ms;
  for (const auto& [name, offset_ms] : {std::pair("corrected", -2), {"refused", -1}, {"refused", 1}, {"refused", 2}}) {
    history.events.push_back({.unix_ms = submit_unix_ms + offset_ms,
                              .program = ProgramInfo{.id = std::to_string(offset_ms),
                                                     .name = name,
                                                     .state = ProgramInfo::State::kFailed,
                                                     .submit_unix_ms = submit_unix_ms + offset_ms}});
  }
  std::vector<std::string> ids;
  for (const ProgramProgress& progress : assess_programs(history, make_busy_cluster(5), kNowUnixMs)) {
    ids.push_back(progress.program.id);
  }
  EXPECT_THAT(ids, testing::ElementsAre("2", "corrected"));
}

TEST(ProgramOutlookTest, LatenessIsRoundedAsOnTheDashboard) {
  const ProgramInfo program{.state = ProgramInfo::State::kSucceeded, .deadline_unix_ms = 1000, .end_unix_ms = 9200};
  EXPECT_THAT(format_event({.program = program}), HasSubstr("ended 8s after"));
}

TEST(ProgramOutlookTest, QueuedProgramsAreExpectedToShareByRoundsToo) {
  std::vector programs{make_running_program("first", 99, 10, 300), make_running_program("few", 999, 0, 100),
                       make_running_program("many", 999, 0, 100)};
  programs[1].round_counts = {100};
  programs[2].round_counts = {500};
  EXPECT_THAT(assess_on_ten_cores(programs), testing::Contains(HasEstimate("few", 42, Outlook::kQueued)));
}

TEST(ProgramOutlookTest, EstimateFollowsALossOfSitesAtOnce) {
  EXPECT_THAT(assess_on_ten_cores({make_running_program("only", 18, 100, 300)}),
              testing::ElementsAre(HasEstimate("only", 30, Outlook::kLate)));
}

TEST(ProgramOutlookTest, ProgramThatHasBarelyStartedIsNeverOnTrack) {
  const ProgramProgress progress = assess_on_ten_cores({make_running_program("only", 999'999, 10, 100'000)}).at(0);
  EXPECT_EQ(progress.outlook, Outlook::kTooEarlyToTell);
  EXPECT_EQ(progress.expected_finish_unix_ms, 0);
  EXPECT_EQ(assess_on_ten_cores({make_running_program("only", 999, 10, 100'000)}).at(0).outlook, Outlook::kLate);
}

TEST(ProgramOutlookTest, UnstartedProgramIsEstimatedFromPeersOfItsUnitTypeOnly) {
  OpenProgram first = make_running_program("first", 40, 10, 300);
  OpenProgram unstarted{{.name = "unstarted",
                         .state = ProgramInfo::State::kRunning,
                         .deadline_unix_ms = kNowUnixMs + 45'000,
                         .submit_unix_ms = kNowUnixMs,
                         .total_units = 500,
                         .unit_type_id = 7}};
  const auto has_no_estimate = testing::Contains(testing::Truly([](const ProgramProgress& progress) {
    return progress.program.name == "unstarted" && progress.expected_finish_unix_ms == 0;
  }));
  EXPECT_THAT(assess_on_ten_cores({first, unstarted}), has_no_estimate);
  first.program.unit_type_id = 7;
  EXPECT_THAT(assess_on_ten_cores({first, unstarted}).at(0), HasEstimate("unstarted", 80, Outlook::kLate));
  first.program.unit_type_id = unstarted.program.unit_type_id = 0;
  EXPECT_THAT(assess_on_ten_cores({first, unstarted}), has_no_estimate);
}

TEST(ProgramOutlookTest, ProgramBehindALateOneIsStalled) {
  const OpenProgram unstarted{
      {.name = "unstarted", .state = ProgramInfo::State::kRunning, .submit_unix_ms = kNowUnixMs}};
  const ProgramProgress progress = assess_on_ten_cores({make_running_program("first", 10, 10, 300), unstarted}).at(0);
  EXPECT_EQ(progress.outlook, Outlook::kStalled);
  EXPECT_EQ(progress.note, "waits for first, which is late");
}

/// Returns the progress of a program that has been silent for 100 s, beside one with an earlier deadline.
ProgramProgress assess_silent_program(uint64_t used_core_count, int64_t predecessor_age_s,
                                      std::vector<ClusterEvent> events = {}) {
  OpenProgram first = make_running_program("first", 500, used_core_count, 300);
  first.program.submit_unix_ms = kNowUnixMs - 1000 * predecessor_age_s;
  ClusterStatus status = make_busy_cluster(5);
  for (size_t index = used_core_count / 2; index < status.sites.size(); ++index) {
    status.sites[index].counters.clear();
  }
  const std::vector<ProgramProgress> programs =
      assess_programs({std::move(events), {first, make_running_program("silent", 999, 0, 300)}}, status, kNowUnixMs);
  return programs.at(programs.at(0).program.name == "silent" ? 0 : 1);
}

TEST(ProgramOutlookTest, SilentProgramIsStalledWhileCoresAreIdle) {
  EXPECT_EQ(assess_silent_program(10, 200).outlook, Outlook::kQueued);
  EXPECT_EQ(assess_silent_program(6, 200).outlook, Outlook::kStalled);
  EXPECT_THAT(assess_silent_program(6, 200).note, HasSubstr("no task has finished"));
}

TEST(ProgramOutlookTest, StalledProgramStaysStalledWhenAnEarlierDeadlineFillsThePool) {
  EXPECT_EQ(assess_silent_program(10, 20).outlook, Outlook::kStalled);
  EXPECT_THAT(assess_silent_program(10, 20).note, HasSubstr("no task has finished"));
}

TEST(ProgramOutlookTest, TimeBehindAnEndedProgramOrWithoutSitesIsNoStall) {
  ProgramInfo ended = make_running_program("ended", 400, 10, 0).program;
  ended.state = ProgramInfo::State::kSucceeded;
  EXPECT_EQ(assess_silent_program(10, 20, {{.unix_ms = kNowUnixMs - 30'000, .program = ended}}).outlook,
            Outlook::kQueued);
  std::vector<ClusterEvent> joins;
  for (const SiteStatus& site : make_busy_cluster(5).sites) {
    joins.push_back({ClusterEvent::Kind::kSiteJoined, kNowUnixMs - 30'000, site.address});
  }
  EXPECT_EQ(assess_silent_program(10, 20, joins).outlook, Outlook::kQueued);
}

TEST(ProgramOutlookTest, ProgramWithoutCoresOrWithoutTasksIsStalledAndHasNoEstimate) {
  ProgramProgress progress =
      assess_programs({.open_programs = {make_running_program("", -1, 10, 300)}}, make_busy_cluster(0), kNowUnixMs)
          .at(0);
  EXPECT_EQ(progress.expected_finish_unix_ms, 0);
  EXPECT_TRUE(progress.is_late);
  EXPECT_EQ(progress.note, "the pool has 0 cores");
  progress = assess_on_ten_cores({make_running_program("", 0, 0, 300)}).at(0);
  EXPECT_EQ(progress.outlook, Outlook::kStalled);
  EXPECT_THAT(progress.note, HasSubstr("no task has finished for 1m40s"));
}

TEST(StatusReportTest, WarnsUnlessThreeAlwaysOnSitesAreActive) {
  ClusterStatus status = make_busy_cluster(3);
  EXPECT_THAT(cli::format_status({.status = status}, /*shows_all_sites=*/false), HasSubstr("No always-on sites"));
  for (SiteStatus& site : status.sites) {
    EXPECT_EQ(list_cluster_warnings(status).size(), 1);
    site.is_always_on = true;
  }
  EXPECT_TRUE(list_cluster_warnings(status).empty());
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

TEST(PoolUsageTest, SamplesAreBoundedCoverTheLastDayAndKeepTheWork) {
  constexpr int64_t kDayMs = 86'400'000;
  const int64_t since_unix_ms = kNowUnixMs - kDayMs;
  ClusterUsage usage{10'000, 5000, {{since_unix_ms - kDayMs, 8, 5}}};
  for (int64_t offset_ms = kDayMs / 2; offset_ms < kDayMs / 2 + 3'600'000; offset_ms += 10'000) {
    usage.intervals.push_back({since_unix_ms + offset_ms, 40, 30});
  }
  const std::vector<CoreSample> samples = list_core_samples(usage, since_unix_ms, kNowUnixMs);
  ASSERT_THAT(samples.size(), testing::AllOf(testing::Gt(300), testing::Le(kMaxCoreSampleCount)));
  EXPECT_NEAR(samples.front().unix_ms, since_unix_ms, 300'000);
  EXPECT_NEAR(samples.back().unix_ms, kNowUnixMs, 300'000);
  EXPECT_DOUBLE_EQ(samples.front().core_count, 8);
  EXPECT_DOUBLE_EQ(samples.back().core_count, 40);
  double busy_ms = 0;
  for (const CoreSample& sample : samples) {
    busy_ms += sample.busy_core_count * (samples[1].unix_ms - samples[0].unix_ms);
  }
  EXPECT_NEAR(busy_ms, 30 * 3'600'000, 1);
}

TEST(PoolUsageTest, SiteIsWithoutFramesOnlyWhileItIsOnlineAndThePoolWorks) {
  const int64_t start_unix_ms = kNowUnixMs - 3'600'000;
  const ClusterUsage usage{10'000,
                           5000,
                           {{start_unix_ms, 6, 1}, {start_unix_ms + 10'000, 6, 1}, {start_unix_ms + 60'000, 4, 0}},
                           {{"desk0:7400", 2, 11, {{"stalled", 4}}}, {"gone:7400", 2, 9}}};
  const std::vector<ClusterEvent> events = {{ClusterEvent::Kind::kSiteJoined, start_unix_ms + 5000, "desk1:7400"},
                                            {ClusterEvent::Kind::kSiteLeft, start_unix_ms + 12'000, "gone:7400"}};
  std::vector<std::tuple<std::string, double, double>> times;
  for (const auto& [address, time] : list_site_times(usage, events, make_busy_cluster(2), kNowUnixMs)) {
    times.emplace_back(address, time.busy_s, time.idle_s[kWithoutFramesCause]);
  }
  EXPECT_THAT(times,
              testing::ElementsAre(testing::FieldsAre("desk0:7400", 11, 25), testing::FieldsAre("desk1:7400", 0, 30),
                                   testing::FieldsAre("gone:7400", 9, 15)));
}

TEST(TimeAccountTest, ParallelLoopsMoveIdleTimeToBusyTime) {
  std::map<std::string, double> counters = {{"occupied_worker_ns", 10e9},
                                            {"parallel_helper_time_ns", 5e9},
                                            {"idle_too_few_tasks_ns", 4e9},
                                            {"idle_awaiting_items_ns", 3e9},
                                            {"idle_stalled_ns", 1e9}};
  const WorkerTime time = compute_worker_time([&](const std::string& name) { return counters[name]; });
  EXPECT_EQ(time.busy_s, 15);
  EXPECT_EQ(time.sum_idle_s(), 3);
  EXPECT_STREQ(time.get_main_idle_cause().name, "awaiting_items");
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
