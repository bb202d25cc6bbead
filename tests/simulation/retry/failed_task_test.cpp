#include "retry_fixture.h"

namespace neap {
namespace {

using namespace std::chrono_literals;
using enum WorkerFault::Kind;
using testing::ElementsAre;
using testing::HasSubstr;

Submission make_ring(int step_count, int cell_count = 8192, int tile_count = 12) {
  return {.module_path = NEAP_MODULE_DIRECTORY "/hashed_ring.so",
          .arguments = {std::to_string(tile_count), std::to_string(cell_count), "8", std::to_string(step_count)}};
}

class BrokenSite : public testing::TestWithParam<WorkerFault::Kind> {};

INSTANTIATE_TEST_SUITE_P(Faults, BrokenSite, testing::Values(kKill, kCrash, kStall), [](const auto& info) {
  return info.param == kKill ? "Kill" : info.param == kCrash ? "Crash" : "Stall";
});

TEST_P(BrokenSite, FailsNoKindOfTask) {
  const std::pair<Submission, Duration> cases[] = {
      {RetryFixture::make_program("phases", 16, 20), 50ms},
      {RetryFixture::make_program("chains", 12, 40), 50ms},
      {make_ring(200), 2ms},
      {{NEAP_MODULE_DIRECTORY "/fibonacci.so", {"22"}}, 100us},
      {{NEAP_MODULE_DIRECTORY "/contended_writers.so", {"update", "500", "4", "1", "8"}}, 100us}};
  for (auto [submission, task_duration] : cases) {
    const std::string expected_output = RetryFixture::compute_expected_output(submission);
    uint64_t retry_count = 0;
    for (size_t faulty_index = 0; faulty_index < 3; ++faulty_index) {
      RetryFixture fixture(3, task_duration);
      fixture.break_site(faulty_index, {GetParam()});
      submission.is_durable = faulty_index == 1;
      EXPECT_EQ(fixture.run_program(submission), expected_output) << submission.module_path;
      EXPECT_EQ(get_program(fixture.client, fixture.last_program).attempt_number, 1);
      retry_count += fixture.count_fault_point("retry.completed");
      fixture.expect_no_program_state();
    }
    EXPECT_GT(retry_count, 0) << submission.module_path;
  }
}

TEST_P(BrokenSite, DoesNotBlockAReplay) {
  const Submission ring = make_ring(1000);
  RetryFixture fixture(4, 2ms);
  fixture.last_program = fixture.client.submit_program(ring);
  fixture.cluster.get_simulator().run_for(1s);
  const auto derived_bytes = fixture.read_counter(&EngineCounters::derived_bytes);
  const size_t primary_index = std::ranges::max_element(derived_bytes) - derived_bytes.begin();
  Site& primary = fixture.cluster.get_site(primary_index);
  for (const auto& [shard, config] : primary.get_view().shards) {
    for (size_t index = 0; index < 4; ++index) {
      if (config.kind == ShardKind::kRecomputable && config.primary == primary.get_report().process &&
          config.backup == fixture.cluster.get_site(index).get_report().process) {
        fixture.break_site(index, {GetParam()});
      }
    }
  }
  fixture.cluster.kill_site(primary_index);
  EXPECT_EQ(fixture.finish_program(), RetryFixture::compute_expected_output(ring));
  EXPECT_EQ(get_program(fixture.client, fixture.last_program).attempt_number, 1);
  EXPECT_GT(fixture.count_fault_point("lineage.task_replayed"), 0);
  EXPECT_GE(fixture.count_fault_point("retry.completed"), fixture.count_fault_point("lineage.task_replayed"));
}

TEST(LongTask, DoesNotBlockTheReplayOfAnotherProgram) {
  const Submission ring = make_ring(1000);
  const std::string expected_output = RetryFixture::compute_expected_output(ring);
  uint64_t blocked_replay_count = 0;
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    RetryFixture fixture(3, 2ms, seed);
    Simulator& simulator = fixture.cluster.get_simulator();
    std::optional<size_t> busy_index;
    std::optional<ProgramUid> first_program;
    fixture.select_fault = [&](size_t index, const Task& task) {
      first_program = first_program.value_or(task.program);
      const bool is_long = task.program == first_program && task.microthread != abi::kEntryMicrothread;
      busy_index = is_long ? busy_index.value_or(index) : busy_index;
      return WorkerFault{.slowdown = is_long ? 1e7 : 1};
    };
    const ProgramUid long_program = fixture.client.submit_program(RetryFixture::make_program("phases", 1, 1));
    ASSERT_TRUE(simulator.run_until([&] { return busy_index.has_value(); }, 10s));
    fixture.last_program = fixture.client.submit_program(ring);
    simulator.run_for(1s);
    ASSERT_TRUE(simulator.run_until(
        [&] { return std::ranges::max(fixture.read_counter(&EngineCounters::derived_bytes)) > 0; }, 1min));
    const auto derived_bytes = fixture.read_counter(&EngineCounters::derived_bytes);
    const size_t primary_index = std::ranges::max_element(derived_bytes) - derived_bytes.begin();
    fixture.cluster.restart_site(primary_index);
    fixture.client.wait_for_program(fixture.last_program, 10min);
    ASSERT_TRUE(get_program(fixture.client, fixture.last_program).has_ended()) << seed;
    EXPECT_EQ(fixture.finish_program(), expected_output);
    EXPECT_FALSE(get_program(fixture.client, long_program).has_ended());
    blocked_replay_count += fixture.count_fault_point("replay.returned");
  }
  EXPECT_GT(blocked_replay_count, 0);
}

TEST_P(BrokenSite, FailsNoVerifiedProgram) {
  Submission submission = RetryFixture::make_program("phases", 8, 5);
  submission.is_verified = true;
  for (size_t faulty_index = 0; faulty_index < 3; ++faulty_index) {
    RetryFixture fixture(3, 50ms);
    fixture.break_site(faulty_index, {GetParam()});
    EXPECT_EQ(fixture.run_program(submission), RetryFixture::compute_expected_output(submission));
  }
}

TEST(FailedTask, TravelsInFragmentsIfItIsLarge) {
  const Submission ring = make_ring(3, 3 << 20, 3);
  RetryFixture fixture(3, 2ms);
  fixture.select_fault = [frames = std::set<FrameId>()](size_t /*index*/, const Task& task) mutable {
    return WorkerFault{frames.insert(task.frame).second ? kKill : kNone};
  };
  EXPECT_EQ(fixture.run_program(ring), RetryFixture::compute_expected_output(ring));
}

TEST(FailedTask, FindsTheOnlySiteThatCanRunIt) {
  const Submission submission = RetryFixture::make_program("phases", 4, 2);
  RetryFixture fixture(8, 50ms);
  fixture.select_fault = [](size_t index, const Task& /*task*/) { return WorkerFault{index == 5 ? kNone : kKill}; };
  EXPECT_EQ(fixture.run_program(submission), RetryFixture::compute_expected_output(submission));
}

TEST(FailedTask, FailsItsProgramOnSeveralSitesAndSuspendsNone) {
  for (const auto& [kind, expected_site_count] : {std::pair(kKill, 8), std::pair(kCrash, 3)}) {
    RetryFixture fixture(10, 50ms);
    std::set<size_t> indexes;
    fixture.select_fault = [&indexes, kind = kind](size_t index, const Task& /*task*/) {
      indexes.insert(index);
      return WorkerFault{kind};
    };
    for (int count = 0; count < 40; ++count) {
      indexes.clear();
      EXPECT_THAT(fixture.run_program(RetryFixture::make_program("phases", 4, 1)),
                  HasSubstr(kind == kKill ? "killed; the task failed in each of 8 runs on 8 sites" : "crashed"));
      EXPECT_EQ(indexes.size(), expected_site_count);
    }
    EXPECT_EQ(fixture.count_fault_point("retry.site_suspended"), 0);
  }
}

TEST(FailedTask, WaitsForASecondSiteWithWorkersAndBlocksNoOtherProgram) {
  const Submission submission = RetryFixture::make_program("phases", 100, 2);
  const std::string expected_output = RetryFixture::compute_expected_output(submission);
  for (const bool does_site_join : {true, false}) {
    RetryFixture fixture(3, 50ms, 1, {}, 2);
    const ProgramUid program = fixture.client.submit_program(submission);
    // Of the two sites that join, the first is no better.
    fixture.select_fault = [program](size_t index, const Task& task) {
      return WorkerFault{index < 4 && task.program == program && task.microthread != abi::kEntryMicrothread ? kKill
                                                                                                            : kNone};
    };
    fixture.cluster.get_simulator().run_for(5min);
    EXPECT_LT(fixture.count_fault_point("retry.run_failed"), 400);
    EXPECT_EQ(fixture.run_program(submission), expected_output);
    EXPECT_LT(fixture.last_run_time, 20s);
    if (does_site_join) {
      fixture.cluster.add_site();
      fixture.cluster.add_site();
    }
    fixture.cluster.get_simulator().run_for(6min);
    ASSERT_TRUE(get_program(fixture.client, program).has_ended());
    EXPECT_THAT(fixture.wait_for_output(program), HasSubstr(does_site_join ? expected_output : "runs on 1 sites"));
  }
}

TEST(Suspension, GrowsUntilTheSiteIsRepaired) {
  RetryFixture fixture(3, 200ms);
  Simulator& simulator = fixture.cluster.get_simulator();
  fixture.break_site(2, {kKill});
  fixture.client.submit_program(RetryFixture::make_program("phases", 30, 1000));
  for (uint64_t count = 0; count < 3; ++count) {
    ASSERT_TRUE(simulator.run_until([&] { return fixture.count_fault_point("retry.site_suspended") > count; }, 2min));
    simulator.run_for(2s);
    EXPECT_THAT(fixture.list_suspension_periods_s(), ElementsAre(0, 0, 15U << count));
    EXPECT_EQ(fixture.client.get_status().sites.at(2).suspension_reason, "its worker was killed");
    const uint64_t failure_count = fixture.count_fault_point("retry.run_failed");
    simulator.run_for(10s);
    EXPECT_EQ(fixture.count_fault_point("retry.run_failed"), failure_count);
  }
  fixture.break_site(2, {});
  const uint64_t commit_count = fixture.read_counter(&EngineCounters::committed_frame_count).at(2);
  simulator.run_for(1min);
  EXPECT_THAT(fixture.list_suspension_periods_s(), ElementsAre(0, 0, 0));
  EXPECT_GT(fixture.read_counter(&EngineCounters::committed_frame_count).at(2), commit_count);
}

TEST(Suspension, EndsWithARestartOrWithTheLastWorkingSite) {
  for (const bool restarts : {true, false}) {
    RetryFixture fixture(3, 200ms);
    fixture.break_site(2, {kKill});
    fixture.run_program(RetryFixture::make_program("phases", 30, 1));
    ASSERT_THAT(fixture.list_suspension_periods_s(), ElementsAre(0, 0, 15));
    for (size_t index = 0; index < 2 && !restarts; ++index) {
      fixture.cluster.stop_site(index);
      ASSERT_TRUE(fixture.cluster.wait_until_exited(index, 3s));
    }
    if (restarts) {
      fixture.cluster.restart_site(2);
    }
    Site& site = fixture.cluster.get_site(2);
    EXPECT_TRUE(fixture.cluster.get_simulator().run_until(
        [&site] { return site.is_member() && site.get_view().suspensions->empty(); }, 5s));
  }
}

}  // namespace
}  // namespace neap
