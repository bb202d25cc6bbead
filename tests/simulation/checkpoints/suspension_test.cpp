// Three servers have the memory for one of three programs, and all desktops leave.
#include "../faults/directed/forwarding_network.h"
#include "checkpoint_fixture.h"

namespace neap {
namespace {

constexpr size_t kServerCount = 3;
constexpr size_t kSiteCount = 9;
constexpr uint64_t kStepCount = 150;
constexpr uint64_t kChainCount = 4;

SimulatedClusterOptions make_options(uint64_t seed) {
  SimulatedClusterOptions options = CheckpointFixture::make_options(kSiteCount, seed);
  options.executor.min_task_duration = options.executor.max_task_duration = 2s;
  options.host.limits.min_large_shard_bytes = 1 << 20;
  options.configure_site = [](size_t index, MembershipOptions& site) { site.is_always_on = index < kServerCount; };
  options.wrap_network = [](Platform& platform) {
    platform.get_memory_usage = [] { return MemoryUsage{.cap_bytes = 3 << 20, .available_bytes = UINT64_MAX}; };
    return std::make_unique<faults::ForwardingNetwork>(platform.network);
  };
  return options;
}

/// The parameter is the seed, which is odd if the programs are verified.
class ProgramSuspension : public testing::TestWithParam<uint64_t> {
 protected:
  /// The program has 2 MiB of items.
  static Submission make_submission(int64_t deadline_unix_ms, bool is_verified) {
    Submission submission{.module_path = NEAP_MODULE_DIRECTORY "/long_chains.so"};
    submission.arguments = {std::to_string(kChainCount), std::to_string(kStepCount), "65536", "0", "0"};
    submission.deadline = std::chrono::system_clock::time_point(std::chrono::milliseconds(deadline_unix_ms));
    submission.is_verified = is_verified;
    return submission;
  }

  /// The second program has the earliest deadline, and the first the latest.
  void submit_programs() {
    for (const int64_t hour_count : {3, 1, 2}) {
      programs.push_back(
          fixture.client.submit_program(make_submission(start_unix_ms + hour_count * 3'600'000, GetParam() % 2 == 1)));
    }
  }

  void stop_desktops() {
    for (size_t index = kServerCount; index < kSiteCount; ++index) {
      fixture.cluster.stop_site(index);
    }
    for (size_t index = kServerCount; index < kSiteCount; ++index) {
      ASSERT_TRUE(fixture.cluster.wait_until_exited(index, 3s));
    }
  }

  void drain_desktops() {
    submit_programs();
    for (size_t index = kServerCount; index < kSiteCount; ++index) {
      fixture.cluster.get_site(index).set_leave_time(start_unix_ms + 120'000);
    }
    fixture.run_for(90s);
    EXPECT_EQ(list_suspensions(), (std::vector{false, false, false}));
    fixture.run_for(30s);
    stop_desktops();
  }

  std::vector<bool> list_suspensions() {
    std::vector<bool> suspensions;
    suspensions.reserve(programs.size());
    for (const ProgramUid& program : programs) {
      suspensions.push_back(get_program(fixture.client, program).is_suspended);
    }
    return suspensions;
  }

  void expect_undisturbed_results() {
    CheckpointFixture reference(CheckpointFixture::make_options(2));
    const auto expected_output = reference.wait_for_output(reference.client.submit_program(make_submission(0, false)));
    for (const ProgramUid& program : programs) {
      EXPECT_EQ(fixture.client.wait_for_program(program, 5h).rollback_count, 0);
      EXPECT_EQ(fixture.wait_for_output(program), expected_output);
    }
    EXPECT_TRUE(fixture.get_view().program_demands->empty());
  }

  CheckpointFixture fixture{make_options(GetParam())};
  std::vector<ProgramUid> programs;
  int64_t start_unix_ms = fixture.cluster.get_simulator().get_unix_time_ms();
};

TEST_P(ProgramSuspension, FreesTheLaterProgramsAndResumesThemInOrder) {
  drain_desktops();
  EXPECT_EQ(list_suspensions(), (std::vector{true, false, true}));
  EXPECT_THAT(explain_program(fixture.client, programs[0]).front(), testing::HasSubstr("suspended at a checkpoint"));
  const std::vector<uint64_t> frame_counts = fixture.read_counter(&EngineCounters::frame_count);
  EXPECT_LE(std::reduce(frame_counts.begin(), frame_counts.end()), (kChainCount + 1) * (1 + GetParam() % 2));
  fixture.client.wait_for_program(programs[1], 5h);
  fixture.run_for(5s);
  EXPECT_EQ(list_suspensions(), (std::vector{true, false, false}));
  expect_undisturbed_results();
}

TEST_P(ProgramSuspension, OutlastsAServerAndEndsWhenSitesJoin) {
  drain_desktops();
  fixture.cluster.restart_site(fixture.find_replicas(get_catalog_shard(programs[0])).front());
  fixture.run_for(20s);
  EXPECT_TRUE(list_suspensions().front());
  for (int count = 0; count < 12; ++count) {
    fixture.cluster.add_site();
  }
  fixture.run_for(10s);
  EXPECT_EQ(list_suspensions(), (std::vector{false, false, false}));
  expect_undisturbed_results();
}

TEST_P(ProgramSuspension, FollowsADrainThatEndsBeforeTheFinalCheckpoint) {
  submit_programs();
  fixture.run_for(30s);
  stop_desktops();
  fixture.run_for(10s);
  EXPECT_EQ(list_suspensions(), (std::vector{true, false, true}));
  expect_undisturbed_results();
}

TEST_P(ProgramSuspension, OutlastsTheLossOfAllSitesThatHadItsCheckpoint) {
  drain_desktops();
  fixture.run_for(30s);
  const ProgramInfo info = get_program(fixture.client, programs[0]);
  for (size_t index = 0; index < kServerCount; ++index) {
    fixture.cluster.add_site();
    fixture.run_for(5s);
    fixture.cluster.kill_site(index);
    fixture.run_for(25s);
  }
  SimulatedClient& client = fixture.cluster.add_client();
  ASSERT_TRUE(get_program(client, programs[0]).is_suspended);
  EXPECT_GT(fixture.count_fault_point("checkpoint.part_repaired"), 0);
  fixture.interrupt_power(fixture.list_running_sites());
  EXPECT_EQ(client.wait_for_program(programs[0], 5h).state, ProgramInfo::State::kSucceeded);
  EXPECT_GT(info.checkpoint_task_count, 0);
  EXPECT_EQ(fixture.count_fault_point("rollback.checkpoint_lost"), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ProgramSuspension, testing::Range<uint64_t>(1, 3));

}  // namespace
}  // namespace neap
