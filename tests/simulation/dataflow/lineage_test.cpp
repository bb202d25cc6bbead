#include <random>

#include "base/codec.h"
#include "dataflow_fixture.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kTileCount = 24;
constexpr uint64_t kTileBytes = 512 << 10U;
constexpr uint64_t kStepCount = 150;

/// An audit would fail an irreproducible program before a failover replays it.
constexpr SiteLimits kNoAudits{.audit_fraction = 0};

class LineageFixture : public DataflowFixture {
 public:
  explicit LineageFixture(size_t site_count, const SiteLimits& limits = {})
      : DataflowFixture({.site_count = site_count,
                         .host = {.limits = limits},
                         .executor = {.min_task_duration = 2ms, .max_task_duration = 2ms}}) {}

  ProgramUid submit_ring(bool is_irreproducible = false) {
    return submit_module("hashed_ring", {std::to_string(kTileCount), std::to_string(kTileBytes / sizeof(int64_t)),
                                         "300", std::to_string(kStepCount), is_irreproducible ? "1" : "0"});
  }

  size_t find_busiest_site() {
    cluster.get_simulator().run_for(1s);
    const auto counts = read_counter(&EngineCounters::committed_frame_count);
    return std::ranges::max_element(counts) - counts.begin();
  }
};

std::string compute_expected_output() {
  LineageFixture fixture(2);
  return fixture.wait_for_output(fixture.submit_ring());
}

TEST(Lineage, CoupledTilesAreNotReplicatedInEachStep) {
  LineageFixture fixture(4);
  const uint64_t initial_bytes = fixture.count_sent_bytes();
  EXPECT_EQ(fixture.client.wait_for_program(fixture.submit_ring()).state, ProgramInfo::State::kSucceeded);
  EXPECT_THAT(fixture.read_counter(&EngineCounters::committed_frame_count), testing::Each(testing::Gt(kStepCount)));
  EXPECT_LT(fixture.count_sent_bytes() - initial_bytes, kTileCount * kTileBytes * kStepCount / 5);
}

TEST(Lineage, TasksAreLoggedUnderMemoryPressure) {
  LineageFixture fixture(4);
  const ProgramUid program = fixture.submit_ring();
  // A site under pressure takes no tiles, so they spread first.
  fixture.cluster.get_simulator().run_for(500ms);
  for (size_t index = 0; index < fixture.cluster.get_site_count(); ++index) {
    fixture.cluster.get_host(index).set_options({.is_under_memory_pressure = true});
  }
  EXPECT_EQ(fixture.client.wait_for_program(program).state, ProgramInfo::State::kSucceeded);
  EXPECT_GT(fixture.count_fault_point("lineage.task_logged"), kTileCount * kStepCount * 9 / 10);
}

TEST(Lineage, FailoverRecomputesTilesAndCommitsNoTaskTwice) {
  const std::string expected_output = compute_expected_output();
  LineageFixture fixture(4);
  const ProgramUid program = fixture.submit_ring();
  fixture.cluster.kill_site(fixture.find_busiest_site());
  EXPECT_EQ(fixture.wait_for_output(program), expected_output);
  EXPECT_EQ(fixture.client.wait_for_program(program).task_count, 1 + kTileCount * (kStepCount + 1));
  EXPECT_GT(fixture.count_fault_point("lineage.task_replayed"), 0);
  EXPECT_EQ(fixture.count_fault_point("attempt.restarted"), 0);
}

TEST(Lineage, IncompleteBackupReplaysFromTheBodiesOfItsPredecessor) {
  const std::string expected_output = compute_expected_output();
  LineageFixture fixture(6);
  Simulator& simulator = fixture.cluster.get_simulator();
  const ProgramUid program = fixture.submit_ring();
  SimulatedHost& predecessor = fixture.cluster.get_host(fixture.find_busiest_site());
  predecessor.pause_process();
  simulator.set_fault_point_hook([&](SimulatedHost& host, std::string_view name) {
    if (name == "replication.incomplete_candidate_proposed" && predecessor.is_paused()) {
      HostOptions options = host.get_options();
      options.link_mbit = 10;
      host.set_options(options);
      simulator.schedule_timer(300ms, [&host] { host.crash_process(); });
      predecessor.resume_process();
    }
  });
  EXPECT_EQ(fixture.wait_for_output(program), expected_output);
  EXPECT_GT(fixture.count_fault_point("replication.values_fetched"), 0);
  EXPECT_EQ(fixture.count_fault_point("attempt.restarted"), 0);
}

TEST(Lineage, LogIsBoundedWhileTheShardHasNoBackup) {
  constexpr uint64_t kTokenBytes = 125 * sizeof(int64_t);
  static_assert(kTokenBytes < kMinAttachmentBytes, "a larger token is logged as a reference");
  constexpr uint64_t kInputBytesPerTask = 3 * kTokenBytes;
  DataflowFixture fixture({.site_count = 2, .executor = {.min_task_duration = 330us, .max_task_duration = 330us}});
  Simulator& simulator = fixture.cluster.get_simulator();
  const std::vector<std::string> arguments{"1", "4000", "125", "25000"};
  const ProgramUid program = fixture.submit_module("hashed_ring", arguments);
  simulator.run_for(1s);
  const size_t backup = fixture.read_counter(&EngineCounters::frame_count)[0] > 0 ? 1 : 0;
  fixture.cluster.get_host(backup).pause_process();
  simulator.run_for(22s);
  ASSERT_GT(fixture.read_counter(&EngineCounters::committed_frame_count)[1 - backup], 20'000);
  EXPECT_THAT(simulator.get_fault_point_count("lineage.task_logged") * kInputBytesPerTask,
              testing::AllOf(testing::Gt(0), testing::Lt(80'000'000)));

  fixture.cluster.get_host(backup).resume_process();
  ASSERT_TRUE(fixture.cluster.wait_until_stable());
  fixture.cluster.restart_site(1 - backup);
  EXPECT_EQ(fixture.wait_for_output(program), fixture.wait_for_output(fixture.submit_module("hashed_ring", arguments)));
  EXPECT_EQ(simulator.get_fault_point_count("attempt.restarted"), 0);
}

TEST(Lineage, GracefulLeaveRecomputesNothing) {
  LineageFixture fixture(4);
  const ProgramUid program = fixture.submit_ring();
  fixture.cluster.stop_site(fixture.find_busiest_site());
  EXPECT_GT(fixture.count_fault_point("lineage.task_logged"), 0);
  EXPECT_EQ(fixture.client.wait_for_program(program).state, ProgramInfo::State::kSucceeded);
  EXPECT_EQ(fixture.count_fault_point("lineage.task_replayed"), 0);
}

/// Returns the bytes that the busiest site sends while it leaves, for each byte of its tiles.
double measure_leave_traffic(const SiteLimits& limits, Duration delay) {
  LineageFixture fixture(4, limits);
  const ProgramUid program = fixture.submit_ring();
  fixture.cluster.get_simulator().run_for(delay);
  const size_t leaver = fixture.find_busiest_site();
  const uint64_t derived_bytes = fixture.read_counter(&EngineCounters::derived_bytes)[leaver];
  const uint64_t initial_bytes = fixture.cluster.get_host(leaver).get_traffic().sent_byte_count;
  fixture.cluster.stop_site(leaver);
  EXPECT_TRUE(fixture.cluster.wait_until_exited(leaver));
  EXPECT_GT(fixture.count_fault_point("lineage.receipts_awaited"), 0);
  const uint64_t sent_bytes = fixture.cluster.get_host(leaver).get_traffic().sent_byte_count - initial_bytes;
  EXPECT_EQ(fixture.client.wait_for_program(program).state, ProgramInfo::State::kSucceeded);
  return static_cast<double>(sent_bytes) / static_cast<double>(derived_bytes);
}

TEST(Lineage, LeaverSendsATileToItsNewOwnerOnly) {
  // Sending each tile to the backup as well takes over 2.
  for (Duration delay{}; delay < 40ms; delay += 5ms) {
    EXPECT_LT(measure_leave_traffic({}, delay), 1.8) << delay / 1ms << " ms";
  }
  EXPECT_LT(measure_leave_traffic(kNoAudits, {}), 1.8);
}

TEST(Lineage, JoinsAndOverlappingLeavesRecomputeNothing) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    SimulatedClusterOptions options{.seed = seed, .site_count = 6, .executor = {.max_task_duration = 200ms}};
    options.host.limits.flush_run_time_per_byte = 1ms;
    DataflowFixture fixture(options);
    Simulator& simulator = fixture.cluster.get_simulator();
    fixture.submit_module("hashed_ring", {"14", "4000", "600", "1000"});
    for (size_t index = 0; index < options.site_count; index += 2) {
      simulator.run_for(3s);
      fixture.cluster.stop_site(index);
      simulator.run_for(4ms * seed);
      fixture.cluster.stop_site(index + 1);
      ASSERT_TRUE(fixture.cluster.wait_until_exited(index) && fixture.cluster.wait_until_exited(index + 1));
      simulator.run_for(3s);
      fixture.cluster.restart_site(index);
      fixture.cluster.restart_site(index + 1);
      ASSERT_TRUE(fixture.cluster.wait_until_stable());
    }
    EXPECT_GT(simulator.get_fault_point_count("lineage.task_logged"), 0);
    EXPECT_EQ(simulator.get_fault_point_count("lineage.task_replayed"), 0) << "seed " << seed;
  }
}

TEST(Lineage, LeaverStagesALargeFlushBeforeItsShardMoves) {
  LineageFixture fixture(3);
  const ProgramUid program = fixture.submit_module("memory_load", {"hold", "512", "1048576"});
  const size_t leaver = fixture.find_busiest_site();
  fixture.cluster.stop_site(leaver);
  ASSERT_TRUE(fixture.cluster.wait_until_exited(leaver));
  EXPECT_GT(fixture.count_fault_point("replication.swap_delayed"), 0);
  EXPECT_EQ(fixture.count_fault_point("lineage.task_replayed"), 0);
  EXPECT_EQ(get_program(fixture.client, program).attempt_number, 1);
}

TEST(Lineage, ProgramRestartsIfATaskDoesNotReproduceItsOutputs) {
  LineageFixture fixture(4, kNoAudits);
  const ProgramUid program = fixture.submit_ring(true);
  fixture.cluster.kill_site(fixture.find_busiest_site());
  EXPECT_EQ(fixture.client.wait_for_program(program).state, ProgramInfo::State::kSucceeded);
  EXPECT_LE(fixture.count_fault_point("lineage.task_replayed"), 1) << "only the entry task is reproducible";
  EXPECT_EQ(fixture.count_fault_point("lineage.replay_finished"), 0);
  EXPECT_EQ(fixture.count_fault_point("attempt.restarted"), 1);
}

TEST(Lineage, OutputSurvivesCrashesAndLeavesDuringReplaysAndFlushes) {
  const std::vector<std::string> arguments{"14", "4000", "600", "60"};
  DataflowFixture reference({});
  const std::string expected_output = reference.wait_for_output(reference.submit_module("hashed_ring", arguments));
  uint64_t replay_count = 0;
  std::map<std::string, uint64_t> fault_point_counts{{"lineage.envelope_parked", 0},
                                                     {"replication.paused_packets_skipped", 0},
                                                     {"replication.restored_before_loans", 0}};
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    SimulatedClusterOptions options{.seed = seed, .site_count = 4, .executor = {.max_task_duration = 200ms}};
    options.host.limits.min_lineage_bytes = seed % 2 == 0 ? 2048 : 16384;
    options.host.limits.flush_run_time_per_byte = seed % 3 == 0 ? 10us : 1ms;
    DataflowFixture fixture(options);
    Simulator& simulator = fixture.cluster.get_simulator();
    const ProgramUid program = fixture.submit_module("hashed_ring", arguments);
    std::mt19937_64 random(seed);
    for (int fault_index = 0; fault_index < 20; ++fault_index) {
      simulator.run_for(1ms * (random() % 2 == 0 ? random() % 4000 : 0));
      const size_t index = random() % options.site_count;
      if (random() % 4 == 0) {
        fixture.cluster.stop_site(index);
        ASSERT_TRUE(fixture.cluster.wait_until_exited(index));
      }
      fixture.cluster.restart_site(index);
      ASSERT_TRUE(fixture.cluster.wait_until_stable());
    }
    ASSERT_EQ(fixture.wait_for_output(program), expected_output) << "seed " << seed;
    EXPECT_EQ(simulator.get_fault_point_count("attempt.restarted"), 0);
    replay_count += simulator.get_fault_point_count("lineage.replay_finished");
    for (auto& [name, count] : fault_point_counts) {
      count += simulator.get_fault_point_count(name);
    }
    fixture.expect_no_program_state();
  }
  EXPECT_GT(replay_count, 100);
  EXPECT_THAT(fault_point_counts, testing::Each(testing::Pair(testing::_, testing::Gt(10))));
}

/// Pauses a site just after a batch with a stub. The batch reaches the backup, but its packets are never released.
class UnsentMessageFixture : public DataflowFixture {
 public:
  explicit UnsentMessageFixture(uint64_t seed, const SiteLimits& limits = {})
      : DataflowFixture(make_options(seed, limits)) {
    simulator.set_fault_point_hook([this, seed](SimulatedHost& host, std::string_view name) {
      if (name == "lineage.stub_created" && sender_ == nullptr && simulator.get_fault_point_count(name) >= 4 * seed) {
        sender_ = &host;
        simulator.schedule_timer(1ms, [&host] { host.pause_process(); });
      }
    });
  }

  bool has_reached(std::string_view fault_point) const { return simulator.get_fault_point_count(fault_point) > 0; }

  void resume_sender() {
    ASSERT_NE(sender_, nullptr);
    sender_->resume_process();
    ASSERT_TRUE(cluster.wait_until_stable());
  }

  Simulator& simulator = cluster.get_simulator();

 private:
  static SimulatedClusterOptions make_options(uint64_t seed, const SiteLimits& limits) {
    SimulatedClusterOptions options{
        .seed = seed, .site_count = 4, .host = {.limits = limits}, .executor = {.max_task_duration = 50ms}};
    options.host.limits.flush_run_time_per_byte = 1ms;
    options.host.limits.min_staged_packet_bytes = seed % 2 == 0 ? 4096 : SIZE_MAX;
    return options;
  }

  SimulatedHost* sender_ = nullptr;
};

TEST(Lineage, FailoverRecomputesTokensAndTilesThatWereNeverSent) {
  const std::vector<std::string> arguments{"14", "4000", "600", "40"};
  DataflowFixture reference({});
  const std::string expected_output = reference.wait_for_output(reference.submit_module("hashed_ring", arguments));
  int pause_count = 0;
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    UnsentMessageFixture fixture(seed);
    ASSERT_EQ(fixture.wait_for_output(fixture.submit_module("hashed_ring", arguments)), expected_output)
        << "seed " << seed;
    EXPECT_FALSE(fixture.has_reached("attempt.restarted"));
    pause_count += fixture.has_reached("replication.sending_paused") ? 1 : 0;
    fixture.resume_sender();
    fixture.expect_no_program_state();
  }
  EXPECT_GT(pause_count, 20);
}

TEST(Lineage, ChannelsResumeIfAnAttemptEndsBeforeItsMessagesAreRecomputed) {
  int outlived_count = 0;
  for (uint64_t seed = 1; seed <= 24; ++seed) {
    const bool is_irreproducible = seed % 4 < 2;
    UnsentMessageFixture fixture(seed, is_irreproducible ? kNoAudits : SiteLimits());
    const ProgramUid program =
        fixture.submit_module("hashed_ring", {"14", "4000", "600", "40", is_irreproducible ? "1" : "0"});
    if (!is_irreproducible &&
        fixture.simulator.run_until([&] { return fixture.has_reached("replication.sending_paused"); }, 10s)) {
      cancel_program(fixture.client, program);
    }
    EXPECT_THAT(fixture.client.wait_for_program(program).state,
                testing::AnyOf(ProgramInfo::State::kSucceeded, ProgramInfo::State::kCancelled))
        << "seed " << seed;
    fixture.resume_sender();
    EXPECT_EQ(fixture.client.wait_for_program(fixture.submit_module("hashed_ring", {"14", "4000", "600", "10"})).state,
              ProgramInfo::State::kSucceeded);
    outlived_count += fixture.has_reached("lineage.stub_outlived_attempt") ? 1 : 0;
    fixture.expect_no_program_state();
  }
  EXPECT_GT(outlived_count, 8);
}

TEST(Lineage, CancellationResumesPausedChannelsWithNoFurtherMessage) {
  int paused_count = 0;
  for (uint64_t seed = 10; seed <= 25; ++seed) {
    UnsentMessageFixture fixture(seed);
    const ProgramUid program = fixture.submit_module("hashed_ring", {"14", "4000", "600", "40"});
    if (!fixture.simulator.run_until([&] { return fixture.has_reached("replication.sending_paused"); }, 10s)) {
      continue;
    }
    cancel_program(fixture.client, program);
    fixture.simulator.run_for(30s);
    if (!fixture.has_reached("lineage.replay_finished")) {
      ++paused_count;
      EXPECT_TRUE(fixture.has_reached("replication.messages_restored")) << "seed " << seed;
    }
  }
  EXPECT_GT(paused_count, 0);
}

TEST(Lineage, SiteWithoutWorkersReplaysOnAnotherSite) {
  SimulatedClusterOptions options{.site_count = 2,
                                  .executor = {.min_task_duration = 100ms, .max_task_duration = 100ms}};
  options.host.limits.flush_run_time_per_byte = 1ms;
  options.configure_site = [](size_t index, MembershipOptions& site) { site.worker_count = index < 2 ? 1 : 0; };
  DataflowFixture fixture(options);
  const std::vector<std::string> arguments{"4", "4000", "300", "40"};
  const std::string expected_output = fixture.wait_for_output(fixture.submit_module("hashed_ring", arguments));
  const ProgramUid program = fixture.submit_module("hashed_ring", arguments);
  Simulator& simulator = fixture.cluster.get_simulator();
  simulator.run_for(3500ms);
  fixture.cluster.restart_site(1);
  ASSERT_TRUE(simulator.run_until([&] { return simulator.get_fault_point_count("lineage.task_replayed") > 0; }, 10s));
  for (int count = 0; count < 3; ++count) {
    fixture.cluster.add_site();
  }
  simulator.run_for(500ms);
  fixture.cluster.stop_site(0);
  fixture.cluster.stop_site(1);
  ASSERT_TRUE(fixture.cluster.wait_until_exited(0));
  fixture.cluster.restart_site(0);
  EXPECT_EQ(fixture.wait_for_output(program), expected_output);
  EXPECT_EQ(get_program(fixture.client, program).rollback_count, 0);
}

TEST(Lineage, ABackupWithNoWorkersGetsOnlyTheLog) {
  SimulatedClusterOptions options{.site_count = 4, .executor = {.min_task_duration = 2ms, .max_task_duration = 2ms}};
  options.configure_site = [](size_t index, MembershipOptions& site) { site.worker_count = index < 3 ? 0 : 1; };
  DataflowFixture fixture(options);
  constexpr uint64_t kTaskCount = 40 * 30;
  constexpr uint64_t kSmallTileBytes = 32000 * sizeof(uint64_t);
  const std::vector<std::string> arguments{"40", "32000", "4", "30"};
  const std::string expected_output = fixture.wait_for_output(fixture.submit_module("hashed_ring", arguments));
  EXPECT_LT(fixture.cluster.get_host(3).get_traffic().sent_byte_count, kTaskCount * kSmallTileBytes / 4);
  const ProgramUid program = fixture.submit_module("hashed_ring", arguments);
  Simulator& simulator = fixture.cluster.get_simulator();
  simulator.run_for(1s);
  fixture.cluster.restart_site(3);
  EXPECT_EQ(fixture.wait_for_output(program), expected_output);
  EXPECT_GT(simulator.get_fault_point_count("lineage.task_replayed"), 0);
  EXPECT_EQ(get_program(fixture.client, program).rollback_count, 0);
}

}  // namespace
}  // namespace neap
