#include "dataflow_fixture.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kMebibyte = 1U << 20U;

void set_full(SimulatedHost& host, bool is_full) {
  HostOptions options = host.get_options();
  options.is_full = is_full;
  host.set_options(options);
}

/// Emits 64 MiB in about a tenth of the time that the links need for it. Returns how many of its 512 tasks have
/// committed after two seconds.
uint64_t count_early_commits(size_t max_channel_bytes) {
  DataflowFixture fixture({.site_count = 2, .host = {.link_mbit = 50, .limits = {max_channel_bytes}}});
  const ProgramUid program = fixture.submit_module("memory_load", {"emit", "512", "131072"});
  fixture.cluster.get_simulator().run_for(2s);
  const std::vector<uint64_t> counts = fixture.read_counter(&EngineCounters::committed_frame_count);
  EXPECT_EQ(fixture.wait_for_output(program).size(), 64 * kMebibyte);
  return counts[0] + counts[1];
}

TEST(Limits, ProducerPausesWhileItsChannelIsFullAndThenFinishes) {
  EXPECT_GE(count_early_commits(SIZE_MAX), 512);
  EXPECT_LT(count_early_commits(kMebibyte), 200);
}

TEST(Limits, LeaveWaitsWhileTheOtherSitesAreFull) {
  DataflowFixture fixture({.site_count = 5});
  fixture.client.put_item("name", "value");
  for (size_t index = 0; index < 4; ++index) {
    set_full(fixture.cluster.get_host(index), true);
  }
  fixture.cluster.stop_site(4);
  EXPECT_FALSE(fixture.cluster.wait_until_exited(4, 30s));
  EXPECT_THAT(fixture.cluster.get_site(4).describe_wait(), testing::HasSubstr("free memory or disk space on site"));
  EXPECT_GT(name_counters(fixture.cluster.get_site(4).get_report()).at("full_successor_count"), 0);
  EXPECT_EQ(fixture.wait_for_output(fixture.submit_module("fibonacci", {"10"})), "55\n");
  for (size_t index = 0; index < 4; ++index) {
    set_full(fixture.cluster.get_host(index), false);
  }
  EXPECT_TRUE(fixture.cluster.wait_until_exited(4));
  EXPECT_TRUE(fixture.cluster.wait_until_stable());
}

TEST(Limits, ColdItemsLeaveASiteThatIsFullOrOffloadsEarly) {
  for (const std::string state : {"spilling", "offloading", "full"}) {
    SCOPED_TRACE(state);
    DataflowFixture fixture({.site_count = 6,
                             .host = {.trade_offs = {.offloads_before_spilling = state == "offloading"}},
                             .executor = {.max_task_duration = 20ms}});
    const ProgramUid program = fixture.submit_module("memory_load", {"hold", "300", "65536"});
    fixture.cluster.get_simulator().run_for(3s);
    const std::vector<uint64_t> counts = fixture.read_counter(&EngineCounters::committed_frame_count);
    const size_t index = std::ranges::min_element(counts) - counts.begin();
    ASSERT_GT(counts[index], 2);
    HostOptions options = fixture.cluster.get_host(index).get_options();
    options.is_under_memory_pressure = true;
    options.is_full = state == "full";
    fixture.cluster.get_host(index).set_options(options);
    fixture.cluster.get_simulator().run_for(30s);
    // Each task but the entry task has filled one item.
    EXPECT_NEAR(fixture.cluster.get_simulator().get_fault_point_count("ownership.offloaded"),
                state == "spilling" ? 0 : counts[index], state == "spilling" ? 0 : 1);
    fixture.client.put_item("resume", "1");
    EXPECT_EQ(fixture.wait_for_output(program), fmt::format("{}\n", 300ULL * 8192 * (300 + 8192 - 2) / 2));
  }
}

TEST(Limits, UnusedInputIsEvictedOnlyUnderPressureAndFetchedAgain) {
  for (const bool is_under_pressure : {false, true}) {
    SCOPED_TRACE(is_under_pressure);
    HostOptions host{.is_under_memory_pressure = is_under_pressure};
    host.limits.input_eviction_interval = 20ms;
    DataflowFixture fixture({.site_count = 4, .host = host, .executor = {.max_task_duration = 500ms}});
    const ProgramUid program =
        fixture.client.submit_program({.module_path = NEAP_MODULE_DIRECTORY "/input_scan.so",
                                       .arguments = {"200", "1"},
                                       .inputs = {{.key = "0", .value = std::string(kMebibyte, 3)}}});
    EXPECT_EQ(fixture.wait_for_output(program), "600");
    const uint64_t eviction_count = fixture.cluster.get_simulator().get_fault_point_count("copy.input_evicted");
    EXPECT_EQ(eviction_count > 0, is_under_pressure);
    EXPECT_LT(eviction_count, 50);
  }
}

TEST(Limits, ResultsExpireAfterTheRetentionDespiteRestarts) {
  DataflowFixture fixture({.host = {.limits = {.result_retention = 200s}}});
  const ProgramUid program = fixture.submit_module("fibonacci", {"10"});
  EXPECT_EQ(fixture.wait_for_output(program), "55\n");
  fixture.cluster.get_simulator().run_for(100s);
  for (size_t index = 0; index < 3; ++index) {
    fixture.cluster.restart_site(index);
  }
  fixture.cluster.get_simulator().run_for(90s);
  EXPECT_EQ(fixture.wait_for_output(program), "55\n");
  fixture.cluster.get_simulator().run_for(40s);
  EXPECT_THROW(get_program(fixture.client, program), ClientError);
}

TEST(Limits, AbandonedUploadIsCancelled) {
  DataflowFixture fixture({.host = {.limits = {.upload_timeout = 100s}}});
  const ProgramUid program{1, 2};
  fixture.client.run_request<catalog::ProgramStatus>(
      catalog::Request(catalog::CreateProgram{program, {.name = "abandoned"}}));
  fixture.cluster.get_simulator().run_for(90s);
  EXPECT_EQ(get_program(fixture.client, program).state, ProgramInfo::State::kUploading);
  fixture.cluster.get_simulator().run_for(30s);
  EXPECT_EQ(get_program(fixture.client, program).state, ProgramInfo::State::kCancelled);
}

/// Returns the sum of `counter` over three sites after one program.
uint64_t sum_counter_after_run(bool is_under_pressure, std::string_view module, std::vector<std::string> arguments,
                               uint64_t EngineCounters::*counter) {
  DataflowFixture fixture(
      {.host = {.is_under_memory_pressure = is_under_pressure}, .executor = {.max_task_duration = 50ms}});
  EXPECT_THAT(fixture.wait_for_output(fixture.submit_module(module, std::move(arguments))),
              testing::Not(testing::StartsWith("error")));
  const std::vector<uint64_t> counts = fixture.read_counter(counter);
  return counts[0] + counts[1] + counts[2];
}

TEST(Limits, MemoryPressureStopsTheStealingOfAnchors) {
  const std::vector<std::string> arguments{"wavefront", "20"};
  EXPECT_GT(sum_counter_after_run(false, "element_reuse", arguments, &EngineCounters::migrated_item_count), 0);
  EXPECT_EQ(sum_counter_after_run(true, "element_reuse", arguments, &EngineCounters::migrated_item_count), 0);
}

TEST(Limits, MemoryPressureEvictsUnusedCopies) {
  const std::vector<std::string> arguments{"scan", "1500", "64"};
  EXPECT_EQ(sum_counter_after_run(false, "memory_load", arguments, &EngineCounters::invalidation_count), 0);
  EXPECT_GT(sum_counter_after_run(true, "memory_load", arguments, &EngineCounters::invalidation_count), 500);
}

/// Returns the largest number of frames on one site while 1,000 producers feed 8,000 consumers.
uint64_t measure_peak_backlog(const std::string& mode, size_t max_backlog_frame_count, uint64_t seed = 1) {
  DataflowFixture fixture({.seed = seed,
                           .host = {.limits = {.max_backlog_frame_count = max_backlog_frame_count}},
                           .executor = {.max_task_duration = 20ms}});
  const ProgramUid program = fixture.submit_module("fast_producer", {mode, "1000"});
  uint64_t peak_count = 0;
  while (get_program(fixture.client, program).state == ProgramInfo::State::kRunning) {
    peak_count = std::max(peak_count, std::ranges::max(fixture.read_counter(&EngineCounters::frame_count)));
    fixture.cluster.get_simulator().run_for(50ms);
  }
  EXPECT_EQ(fixture.wait_for_output(program), "8000\n");
  fmt::print("peak backlog: {} frames\n", peak_count);
  return peak_count;
}

TEST(Limits, AProducerThatTradesSitesWithItsConsumersIsStillPaused) {
  for (uint64_t seed = 2; seed <= 8; ++seed) {
    EXPECT_LT(measure_peak_backlog("keyed", 100, seed), 300) << "seed " << seed;
  }
}

TEST(Limits, ProducerIsPausedWhileTheSiteOfItsConsumersIsSuspended) {
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    std::optional<size_t> broken_index;
    DataflowFixture fixture({.seed = seed,
                             .host = {.limits = {.max_backlog_frame_count = 100}},
                             .executor = {.max_task_duration = 20ms},
                             .select_worker_fault = [&broken_index](size_t index, const Task& /*task*/) {
                               return index == broken_index ? WorkerFault{WorkerFault::Kind::kKill} : WorkerFault();
                             }});
    Simulator& simulator = fixture.cluster.get_simulator();
    fixture.submit_module("fast_producer", {"keyed", "1000"});
    simulator.run_for(20s);
    const std::vector<uint64_t> counts = fixture.read_counter(&EngineCounters::frame_count);
    broken_index = std::ranges::max_element(counts) - counts.begin();
    ASSERT_TRUE(simulator.run_until([&] { return simulator.get_fault_point_count("retry.site_suspended") > 0; }, 30s));
    for (int step = 0; step < 100; ++step) {
      simulator.run_for(50ms);
      ASSERT_LT(std::ranges::max(fixture.read_counter(&EngineCounters::frame_count)), 300) << "seed " << seed;
    }
  }
}

TEST(Limits, ProducerDoesNotOutrunItsConsumers) {
  for (const std::string mode : {"spawned", "keyed"}) {
    EXPECT_GT(measure_peak_backlog(mode, 1'000'000), 2000) << mode;
    EXPECT_LT(measure_peak_backlog(mode, 100), 300) << mode;
  }
}

}  // namespace
}  // namespace neap
