// The two uses of repetition/group_protocol.h: precopies of moving anchors, and replays on other sites.
#include "dataflow_fixture.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

enum class Fault : uint8_t { kCrash, kPause, kLeave };

class RingFixture : public DataflowFixture {
 public:
  RingFixture(size_t site_count, uint64_t seed, Duration task_duration)
      : DataflowFixture(make_options(site_count, seed, task_duration)) {}

  uint64_t count_fault_point(std::string_view name) const { return simulator.get_fault_point_count(name); }

  /// Applies `fault` to the next site that reaches `fault_point`.
  void inject_fault(const std::string& fault_point, Fault fault) {
    simulator.set_fault_point_hook([this, fault_point, fault](SimulatedHost& host, std::string_view name) {
      if (name != fault_point || std::exchange(has_injected_fault, true)) {
        return;
      }
      size_t index = 0;
      while (&cluster.get_host(index) != &host) {
        ++index;
      }
      if (fault == Fault::kCrash) {
        cluster.restart_site(index);
      } else if (fault == Fault::kLeave) {
        cluster.stop_site(index);
      } else {
        host.pause_process();
        simulator.schedule_timer(10s, [&host] { host.resume_process(); });
      }
    });
  }

  Simulator& simulator = cluster.get_simulator();
  bool has_injected_fault = false;

 private:
  static SimulatedClusterOptions make_options(size_t site_count, uint64_t seed, Duration task_duration) {
    SimulatedClusterOptions options{
        .seed = seed,
        .site_count = site_count,
        .host = {.link_mbit = 1000},
        .executor = {.min_task_duration = task_duration, .max_task_duration = task_duration}};
    // Tiles of 32 KB then count as large, and their tasks as short.
    options.host.limits.min_staged_packet_bytes = 16384;
    options.host.limits.flush_run_time_per_byte = 1ms;
    return options;
  }
};

const std::vector<std::string> kRingArguments{"24", "4000", "300", "60"};

std::string compute_ring_output() {
  DataflowFixture fixture({});
  return fixture.wait_for_output(fixture.submit_module("hashed_ring", kRingArguments));
}

/// Lets three sites join a running ring.
std::string run_growing_ring(RingFixture& fixture) {
  const ProgramUid program = fixture.submit_module("hashed_ring", kRingArguments);
  fixture.simulator.run_for(1s);
  for (int count = 0; count < 3; ++count) {
    fixture.cluster.add_site();
  }
  return fixture.wait_for_output(program);
}

TEST(Precopy, TheReceiverOfARunningAnchorComputesItsBody) {
  RingFixture fixture(3, 1, 10ms);
  EXPECT_EQ(run_growing_ring(fixture), compute_ring_output());
  EXPECT_GT(fixture.count_fault_point("transfer.handed_over"), 5);
  EXPECT_EQ(fixture.count_fault_point("transfer.handover_failed"), 0);
  EXPECT_EQ(fixture.count_fault_point("replication.preview_missing"), 0);
  fixture.expect_no_program_state();
}

TEST(Precopy, AFaultAtEachStepChangesNoOutput) {
  const std::string expected_output = compute_ring_output();
  uint64_t seed = 0;
  for (const char* fault_point :
       {"transfer.precopy_started", "remote_group.opened", "transfer.handover_started", "transfer.handed_over"}) {
    for (const Fault fault : {Fault::kCrash, Fault::kPause, Fault::kLeave}) {
      SCOPED_TRACE(fmt::format("{}, fault {}", fault_point, static_cast<int>(fault)));
      RingFixture fixture(3, ++seed, 10ms);
      fixture.inject_fault(fault_point, fault);
      EXPECT_EQ(run_growing_ring(fixture), expected_output);
      EXPECT_TRUE(fixture.has_injected_fault);
      EXPECT_EQ(fixture.count_fault_point("attempt.restarted"), 0);
    }
  }
}

/// Crashes the site with the most of several rings. `on_delegated` is called once a replay has moved to another site.
void run_rings_with_crash(RingFixture& fixture, const std::function<void()>& on_delegated) {
  std::vector<ProgramUid> programs(10);
  std::ranges::generate(programs, [&] { return fixture.submit_module("hashed_ring", kRingArguments); });
  fixture.simulator.run_for(6s);
  const std::vector<uint64_t> program_counts = fixture.read_counter(&EngineCounters::program_count);
  fixture.cluster.restart_site(std::ranges::max_element(program_counts) - program_counts.begin());
  ASSERT_TRUE(fixture.simulator.run_until([&] { return fixture.count_fault_point("replay.delegated") > 0; }, 5s));
  on_delegated();
  const std::string expected_output = compute_ring_output();
  for (const ProgramUid& program : programs) {
    EXPECT_EQ(fixture.wait_for_output(program), expected_output);
  }
  EXPECT_EQ(fixture.count_fault_point("attempt.restarted"), 0);
}

TEST(ReplayDelegation, AStarvedReplayRunsOnAnotherSite) {
  RingFixture fixture(4, 1, 20ms);
  run_rings_with_crash(fixture, [] {});
  EXPECT_EQ(fixture.count_fault_point("replay.returned"), fixture.count_fault_point("replay.delegated"));
}

TEST(ReplayDelegation, AReplayGoesOnIfItsServerFails) {
  for (const Fault fault : {Fault::kCrash, Fault::kPause, Fault::kLeave}) {
    SCOPED_TRACE(static_cast<int>(fault));
    RingFixture fixture(5, 2, 20ms);
    run_rings_with_crash(fixture, [&] { fixture.inject_fault("remote_group.task_repeated", fault); });
    EXPECT_GT(fixture.count_fault_point("replay.delegated"), fixture.count_fault_point("replay.returned"));
  }
}

}  // namespace
}  // namespace neap
