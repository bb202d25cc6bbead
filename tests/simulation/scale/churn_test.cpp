#include <gtest/gtest-spi.h>

#include "scale_fixture.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

/// Returns the simulated seconds until `predicate` holds, checking it every 50 ms for up to a minute.
double measure_wait(ScaleFixture& fixture, const std::string& name, const std::function<bool()>& predicate) {
  const TimePoint start_time = fixture.simulator.get_time();
  while (!predicate() && fixture.simulator.get_time() - start_time < 1min) {
    fixture.simulator.run_for(50ms);
  }
  return fixture.measure_seconds_since(name, start_time);
}

void add_sites(ScaleFixture& fixture, size_t count) {
  for (size_t added = 0; added < count; ++added) {
    fixture.cluster.add_site();
  }
}

double measure_first_commits(ScaleFixture& fixture) {
  return measure_wait(fixture, "first_commit_p95_s", [&] {
    const std::vector<uint64_t> counts = fixture.read_counter(&EngineCounters::committed_frame_count);
    return std::ranges::count(counts, 0) <= std::ssize(counts) / 20;
  });
}

double measure_drain(ScaleFixture& fixture, size_t first_index, size_t count) {
  const size_t remaining_count = fixture.read_counter(&EngineCounters::frame_count).size() - count;
  for (size_t index = first_index; index < first_index + count; ++index) {
    fixture.cluster.stop_site(index);
  }
  return measure_wait(fixture, "drain_s",
                      [&] { return fixture.read_counter(&EngineCounters::frame_count).size() == remaining_count; });
}

size_t find_leader_index(ScaleFixture& fixture) {
  for (size_t index = 0;; ++index) {
    if (fixture.cluster.is_running(index)) {
      const View& view = fixture.cluster.get_site(index).get_view();
      if (view.number > 0 && view.sites.at(view.leader).address == fixture.cluster.get_host(index).get_address()) {
        return index;
      }
    }
  }
}

class JoinStorm : public testing::TestWithParam<size_t> {};

TEST_P(JoinStorm, KnownBugNewcomersAreBusyWithinOneSecond) {
  ScaleFixture fixture(20, 20ms);
  fixture.submit_tree(100'000'000, 4, 65536);
  fixture.simulator.run_for(1s);
  add_sites(fixture, GetParam() - 20);
  EXPECT_LT(measure_first_commits(fixture), 1);
  EXPECT_GT(fixture.measure_utilization(3s), 0.95);
  const std::vector<uint64_t> counts = fixture.list_message_counts();
  EXPECT_LT(counts[counts.size() / 2], 350);  // A forwarded message counts at each hop.
  // An expected failure: journal/bugs/relaxed-speed-limits.md.
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(counts[counts.size() / 2], 250), "250");
  EXPECT_LT(counts.back(), 10 * counts.size());
}

INSTANTIATE_TEST_SUITE_P(Sites, JoinStorm, testing::Values(420, 1000));

TEST(Churn, TinyTasksSpreadToNewcomers) {
  ScaleFixture fixture(4, 50us);
  fixture.submit_tree(100'000'000, 4);
  add_sites(fixture, 28);
  EXPECT_LT(measure_first_commits(fixture), 1);
  EXPECT_GT(fixture.measure_utilization(200ms), 0.9);
}

TEST(Churn, AStencilSpreadsOverAStormAndSurvivesADrain) {
  ScaleFixture fixture(20, 50ms);
  const ProgramUid program = fixture.submit_stencil(80, 50, 1024);
  fixture.simulator.run_for(1s);
  add_sites(fixture, 400);
  EXPECT_LT(measure_first_commits(fixture), 2);
  EXPECT_GT(fixture.measure_utilization(15s), 0.85);
  EXPECT_LT(measure_drain(fixture, 0, 200), 3);
  EXPECT_GT(fixture.measure_utilization(15s), 0.85);
  EXPECT_EQ(fixture.client.wait_for_program(program).task_count, 80 * 80 * 50 + 1);
  const std::vector<uint64_t> counts = fixture.list_message_counts();
  EXPECT_LT(counts[counts.size() / 2], 20'000);
  EXPECT_LT(counts.back(), 10 * counts[counts.size() / 2]);
}

TEST(Churn, AJoinStormSurvivesCrashesOfTheLeaderAndOfASeed) {
  ScaleFixture fixture(20, 50ms);
  const ProgramUid program = fixture.submit_tree(60'000, 4);
  fixture.simulator.run_for(1s);
  add_sites(fixture, 200);
  fixture.simulator.run_for(30ms);
  const size_t leader_index = find_leader_index(fixture);
  fixture.cluster.kill_site(leader_index);
  EXPECT_LT(measure_first_commits(fixture), 2);
  fixture.cluster.get_host(leader_index == 1 ? 2 : 1).cut_power();
  add_sites(fixture, 200);
  EXPECT_LT(measure_first_commits(fixture), 4);  // A silent site is detected within 3 s.
  EXPECT_EQ(fixture.wait_for_output(program), "60000");
  EXPECT_EQ(get_program(fixture.client, program).attempt_number, 1);
}

TEST(Churn, NewcomersCommitWithinTwoSecondsOfACrashOfTheCoordinator) {
  ScaleFixture fixture(
      {.site_count = 20, .host = kCostlyHost, .executor = {.min_task_duration = 50ms, .max_task_duration = 50ms}});
  const ProgramUid program = fixture.submit_tree(100'000'000, 4, 65536);
  fixture.simulator.run_for(1s);
  add_sites(fixture, 400);
  fixture.simulator.run_for(200ms);
  const View& view = fixture.cluster.get_site(0).get_view();
  const SiteId coordinator = view.shards.at(get_catalog_shard(program)).primary.site;
  fixture.simulator.find_host(view.sites.at(coordinator).address)->crash_process();
  EXPECT_LT(measure_first_commits(fixture), 1.8);
  EXPECT_GT(fixture.measure_utilization(1s), 0.9);
}

TEST(Churn, NewcomersThatShareOneSeedCommitWithinTwoSeconds) {
  HostOptions host = kCostlyHost;
  host.handshake_thread_count = 4;
  ScaleFixture fixture(
      {.site_count = 20,
       .host = host,
       .executor = {.min_task_duration = 50ms, .max_task_duration = 50ms},
       .configure_site = [](size_t /*index*/, MembershipOptions& options) { options.seed_addresses.resize(1); }});
  fixture.submit_tree(100'000'000, 4, 65536);
  fixture.simulator.run_for(1s);
  add_sites(fixture, 400);
  EXPECT_LT(measure_first_commits(fixture), 2);
}

TEST(Churn, ADrainSurvivesCrashesOfTheLeaderAndOfASilentSite) {
  ScaleFixture fixture(420, 50ms);
  const ProgramUid program = fixture.submit_tree(60'000, 4);
  fixture.simulator.run_for(1s);
  const size_t leader_index = find_leader_index(fixture);
  const size_t first_index = leader_index < 210 ? 210 : 5;
  fixture.cluster.kill_site(leader_index);
  EXPECT_LT(measure_drain(fixture, first_index, 100), 3);
  fixture.cluster.get_host(first_index + 200).cut_power();
  EXPECT_LT(measure_drain(fixture, first_index + 100, 100), 5);  // A silent site is detected within 3 s.
  EXPECT_EQ(fixture.wait_for_output(program), "60000");
  EXPECT_EQ(get_program(fixture.client, program).attempt_number, 1);
}

TEST(Churn, LeavesFinishDuringAJoinStorm) {
  ScaleFixture fixture(120, 50ms);
  const ProgramUid program = fixture.submit_tree(30'000, 4);
  fixture.simulator.run_for(2s);
  add_sites(fixture, 300);
  fixture.simulator.run_for(100ms);
  EXPECT_LT(measure_drain(fixture, 20, 200), 3);  // Half of these have only just started.
  EXPECT_EQ(fixture.wait_for_output(program), "30000");
  EXPECT_EQ(get_program(fixture.client, program).attempt_number, 1);
}

}  // namespace
}  // namespace neap
