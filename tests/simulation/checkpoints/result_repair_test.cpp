// A failover or a move can make the site with a result's third copy a replica, which leaves only two copies.
#include "checkpoint_fixture.h"
#include "client/recovery_operations.h"

namespace neap {
namespace {

constexpr size_t kSiteCount = 5;
/// Each catalog shard then has results on most of the other sites.
constexpr size_t kProgramCount = 90;

/// The parameter selects the two sites that are lost.
class ResultRepair : public testing::TestWithParam<std::tuple<size_t, size_t>>, public CheckpointFixture {
 protected:
  ResultRepair() : CheckpointFixture(make_short_task_options()) {
    for (size_t index = 0; index < kProgramCount; ++index) {
      submit_chains({.chain_count = 1, .duration = kTaskDuration, .input_count = 0});
      client.wait_for_program(program);
    }
    run_for(10s);
  }

  static SimulatedClusterOptions make_short_task_options() {
    SimulatedClusterOptions options = make_options(kSiteCount);
    options.executor = {.max_task_duration = 1ms};
    return options;
  }

  void wait_until_replicated() {
    ASSERT_TRUE(cluster.wait_until_stable());
    const TimePoint deadline = client.get_time() + 1min;
    while (client.get_status().under_replicated_shard_count > 0) {
      ASSERT_LT(client.get_time(), deadline);
    }
  }

  void expect_all_programs_after_losing_two_sites() {
    cut_power({std::get<0>(GetParam()), std::get<1>(GetParam())});
    run_for(5s);
    if (client.get_status().unavailable_shard_count > 0) {
      recover_cluster(client, plan_recovery(client));
    }
    EXPECT_EQ(list_programs(client).size(), kProgramCount);
  }
};

TEST_P(ResultRepair, HasFinishedOnceNoShardIsUnderReplicatedAfterAPause) {
  cluster.get_host(0).pause_process();
  const SiteId site = cluster.get_site(0).get_report().process.site;
  ASSERT_TRUE(
      cluster.get_simulator().run_until([&] { return !cluster.get_site(1).get_view().is_site_live(site); }, 1min));
  run_for(200ms);
  cluster.get_host(0).resume_process();
  wait_until_replicated();
  expect_all_programs_after_losing_two_sites();
}

TEST_P(ResultRepair, HasFinishedOnceNoShardIsUnderReplicatedAfterALeave) {
  cluster.add_site();
  cluster.stop_site(0);
  ASSERT_TRUE(cluster.wait_until_exited(0));
  wait_until_replicated();
  expect_all_programs_after_losing_two_sites();
}

INSTANTIATE_TEST_SUITE_P(Pairs, ResultRepair,
                         testing::Values(std::tuple(1, 2), std::tuple(1, 3), std::tuple(1, 4), std::tuple(2, 3),
                                         std::tuple(2, 4), std::tuple(3, 4)));

}  // namespace
}  // namespace neap
