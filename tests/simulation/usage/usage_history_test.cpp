#include "catalog/event_history.h"
#include "checkpoint_fixture.h"
#include "client/history_operations.h"

namespace neap {
namespace {

class UsageHistoryTest : public testing::Test, public CheckpointFixture {
 protected:
  UsageHistoryTest() : CheckpointFixture(make_options(5)) {
    for (const size_t index : list_running_sites()) {
      cluster.get_site(index).start_usage_reports();
    }
  }

  double read_busy_s(size_t index) {
    return cluster.get_site(index).get_report().trace_totals.at("occupied_worker_ns") / 1e9;
  }

  std::string get_address(size_t index) {
    return get_view().sites.at(cluster.get_site(index).get_report().process.site).address;
  }

  static double sum_busy_s(const ClusterUsage& usage) {
    double busy_s = 0;
    for (const UsageInterval& interval : usage.intervals) {
      busy_s += interval.busy_core_count * usage.interval_ms / 1e3;
    }
    return busy_s;
  }
};

TEST_F(UsageHistoryTest, HasTheWorkOfEachSiteAfterALeaveAndACrashOfItsShard) {
  submit_chains({.chain_count = 10, .duration = 40s});
  run_for(22s);
  const std::vector<size_t> replicas = find_replicas(EventHistory::kSiteEventShard);
  std::vector<size_t> others = list_running_sites();
  std::erase_if(others, [&](size_t index) { return std::ranges::count(replicas, index) > 0; });
  std::map<std::string, double> expected_busy_s = {{get_address(others.at(0)), read_busy_s(others.at(0))}};
  cluster.stop_site(others.at(0));
  ASSERT_TRUE(cluster.wait_until_exited(others.at(0)));
  ASSERT_TRUE(cluster.wait_until_stable());
  for (const size_t index : find_replicas(EventHistory::kSiteEventShard)) {
    if (cluster.get_site(index).get_report().process == get_view().shards.at(EventHistory::kSiteEventShard).primary) {
      cluster.kill_site(index);
      break;
    }
  }
  ASSERT_EQ(client.wait_for_program(program).state, ProgramInfo::State::kSucceeded);
  run_for(30s);
  for (const size_t index : list_running_sites()) {
    expected_busy_s[get_address(index)] = read_busy_s(index);
  }

  const ClusterUsage usage = get_history(client, 0).usage;
  ASSERT_EQ(usage.sites.size(), 5);
  ASSERT_EQ(expected_busy_s.size(), 4);
  double total_s = 0;
  for (const SiteWork& site : usage.sites) {
    total_s += site.busy_s;
    if (expected_busy_s.contains(site.address)) {
      EXPECT_NEAR(site.busy_s, expected_busy_s.at(site.address), 0.05) << site.address;
    }
  }
  EXPECT_NEAR(sum_busy_s(usage), total_s, 1e-6);
  EXPECT_EQ(std::ranges::max(usage.intervals, {}, &UsageInterval::core_count).core_count, 5);
  EXPECT_EQ(usage.intervals.back().core_count, 3);
}

TEST_F(UsageHistoryTest, TimeWithoutSitesIsAStall) {
  submit_chains({.chain_count = 4, .duration = 60s});
  run_for(20s);
  const std::string id = format_uid(program);
  EXPECT_EQ(get_history(client, 0).program_timings.at(id).stall_ms, 0);
  interrupt_power(list_running_sites(), 100s);
  const ProgramInfo ended = client.wait_for_program(program);
  ASSERT_EQ(ended.state, ProgramInfo::State::kSucceeded);
  const ProgramTiming timing = get_history(client, 0).program_timings.at(id);
  EXPECT_NEAR(timing.start_unix_ms, ended.submit_unix_ms, 2000);
  EXPECT_THAT(timing.stall_ms, testing::AllOf(testing::Ge(90'000), testing::Le(130'000)));
}

TEST_F(UsageHistoryTest, IdlePoolReportsNothingAndARepeatedReportCountsOnce) {
  run_for(30min);
  EXPECT_TRUE(get_history(client, 0).usage.sites.empty());
  for (const uint64_t sequence_number : {1, 1, 2, 1}) {
    client.run_request<catalog::Done>(
        catalog::ReportUsage{EventHistory::kSiteEventShard, "desk:1", 7, sequence_number, 1, 25'000, 3000});
  }
  const ClusterUsage usage = get_history(client, 0).usage;
  EXPECT_EQ(usage.sites.at(0).busy_s, 6);
  EXPECT_NEAR(sum_busy_s(usage), 6, 1e-6);
}

TEST_F(UsageHistoryTest, KeepsABoundedNumberOfRecords) {
  for (size_t index = 0; index <= UsageHistory::kMaxSiteHourCount; ++index) {
    client.run_request<catalog::Done>(
        catalog::ReportUsage{EventHistory::kSiteEventShard, "desk:" + std::to_string(index), 1, 1, 1, 1, 1});
  }
  EXPECT_EQ(get_history(client, 0).usage.sites.size(), UsageHistory::kMaxSiteHourCount);
}

}  // namespace
}  // namespace neap
