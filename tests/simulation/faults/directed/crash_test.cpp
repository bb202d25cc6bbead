#include "monitored_cluster.h"

namespace neap::faults {
namespace {

using namespace std::chrono_literals;

TEST(Crash, ItemsAndProgramsOutliveTheirCreatorsAndSubmitter) {
  MonitoredCluster cluster(make_cluster_options(3, 100ms));
  SimulatedClient& submitter = cluster.add_client();
  submitter.put_item("counter", std::string(sizeof(uint64_t), '\0'));
  cluster.wait_for_result(
      cluster.start_program("named_item_programs", {"increment", "counter", "7"}, true, &submitter));
  const ProgramCase program = cluster.start_program("random_program", {"4", "12", "24"}, false, &submitter);
  submitter.get_host().cut_power();
  cluster.run_for(1s);

  for (size_t index = 0; index < 3; ++index) {
    cluster.get_host(index).cut_power();
    cluster.add_site();
    ASSERT_TRUE(cluster.wait_until_stable());
    ASSERT_EQ(get_program(cluster.get_client(), program.id).state, ProgramInfo::State::kRunning);
  }
  cluster.expect_single_machine_result(program);
  EXPECT_EQ(get_item(cluster.get_client(), "counter").at(0), 7);
}

TEST(Crash, TwoDifferentRunsOfAFrameNeverMixTheirEffects) {
  std::set<std::string> outputs;
  for (Duration delay{}; delay < 300ms; delay = 2 * delay + 200us) {
    MonitoredCluster cluster(make_cluster_options(4, 50ms));
    cluster.get_client().put_item("width", std::string(12, 'x'));
    const ProgramCase program = cluster.start_program("varying_fan_out", {});
    const size_t index = cluster.run_to_fault_point("frame.committed");
    cluster.run_for(delay);
    cluster.get_host(index).cut_power();
    cluster.add_client({(index + 1) % 4}).put_item("width", std::string(11, 'x'));
    outputs.insert(cluster.wait_for_result(program).format_output());
  }
  EXPECT_THAT(outputs, testing::UnorderedElementsAre("++++++++++++ 12 12", "+++++++++++ 11 11"));
}

TEST(Crash, LateInALongRunRepeatsOnlyTheUnsavedFrames) {
  constexpr Duration kTaskDuration = 10ms;
  constexpr uint64_t kCrashCount = 3;
  using Arguments = std::vector<std::string>;
  // Each has over 12,000 tasks.
  for (const auto& [module, arguments] :
       {std::pair("stencil", Arguments{"48", "4", "260"}), std::pair("fibonacci", Arguments{"18"})}) {
    SCOPED_TRACE(module);
    MonitoredCluster cluster(make_cluster_options(7, kTaskDuration));
    const auto count_commits = [&] { return cluster.get_simulator().get_fault_point_count("frame.committed"); };
    const ProgramCase program = cluster.start_program(module, arguments);
    for (uint64_t index = 0; index < kCrashCount; ++index) {
      ASSERT_TRUE(cluster.run_until([&] { return count_commits() > 9000 + 1000 * index; }));
      cluster.kill_site(index);
    }
    cluster.expect_single_machine_result(program);
    const uint64_t repeated_count = count_commits() - get_program(cluster.get_client(), program.id).task_count;
    EXPECT_LE(repeated_count, kCrashCount * 2 * (kBatchAgeLimit / kTaskDuration));
  }
}

TEST(Crash, InTheMiddleOfAnyTransferChangesNoResult) {
  constexpr size_t kSiteCount = 4;
  for (const std::string_view step : {"steal.sent", "ownership.sent", "permission.granted", "permission.released",
                                      "body.chunk_received", "replication.batch_part_received",
                                      "replication.snapshot_part_received", "attempt.probed", "program.published"}) {
    for (size_t index = 0; index < kSiteCount; ++index) {
      SCOPED_TRACE(fmt::format("site {} crashes after {}", index, step));
      MonitoredCluster cluster(make_cluster_options(kSiteCount, 5ms));
      const ProgramCase program = cluster.start_program("hot_items", {"56", "12", "8", "100000"});
      if (step == "replication.snapshot_part_received") {
        cluster.stop_site(cluster.run_to_fault_point("ownership.received"));
      }
      cluster.run_to_fault_point(step);
      // The step is saved by then, and its bytes are on the wire.
      cluster.run_for(2500us);
      cluster.restart_site(index);
      cluster.expect_single_machine_result(program);
    }
  }
}

TEST(Crash, ALongTaskRunsAgainWithinSeconds) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    constexpr size_t kSiteCount = 5;
    MonitoredCluster cluster(make_cluster_options(kSiteCount, 2h, seed));
    cluster.start_program("fibonacci", {"1"});
    size_t index = 0;
    const auto find_running_task = [&] {
      for (index = 0; index < kSiteCount; ++index) {
        if (cluster.is_running(index) && cluster.get_site(index).get_report().engine.running_task_count > 0) {
          return true;
        }
      }
      return false;
    };
    cluster.run_for(10s);
    ASSERT_TRUE(find_running_task());
    // A power loss is silent, so it is found by a timeout.
    const bool is_power_loss = seed % 2 == 1;
    is_power_loss ? cluster.get_host(index).cut_power() : cluster.kill_site(index);
    const TimePoint crash_time = cluster.get_time();
    ASSERT_TRUE(cluster.run_until(find_running_task));
    EXPECT_LT((cluster.get_time() - crash_time) / 1ms, is_power_loss ? 4000 : 300);
  }
}

}  // namespace
}  // namespace neap::faults
