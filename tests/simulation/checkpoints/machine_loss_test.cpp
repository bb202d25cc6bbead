// Machines crash together, and some never return.
#include "checkpoint_fixture.h"
#include "client/recovery_operations.h"
#include "membership/view_editing.h"

namespace neap {
namespace {

class MachineLoss : public testing::TestWithParam<uint64_t>, public CheckpointFixture {
 protected:
  static SimulatedClusterOptions make_zoned_options() {
    SimulatedClusterOptions options = make_options(9, GetParam());
    options.configure_site = [](size_t index, MembershipOptions& site) { site.zone = std::to_string(index / 3); };
    return options;
  }

  MachineLoss() : CheckpointFixture(make_zoned_options()) {
    submit_chains({.chain_count = 9, .duration = 150s});
    run_for(40s);
    promised_task_count_ = get_info().task_count;
    run_for(60s);
  }

  void expect_resumption() {
    if (count_fault_point("rollback.resumed") == 0) {
      run_until_fault_point("rollback.resumed");
    }
    EXPECT_GE(get_info().task_count, promised_task_count_);
    expect_undisturbed_result();
    EXPECT_EQ(count_fault_point("attempt.restarted"), 0);
  }

 private:
  uint64_t promised_task_count_ = 0;
};

TEST_P(MachineLoss, ProgramOutlivesBothReplicasOfAWorkShard) {
  cut_power(find_replicas(list_used_shards(true).at(0)));
  expect_resumption();
}

TEST_P(MachineLoss, ProgramOutlivesBothReplicasOfItsRecord) {
  const std::vector<size_t> sites = find_replicas(get_catalog_shard(program));
  cut_power(sites);
  expect_resumption();
  // The superseded record neither runs the program again nor hides its result.
  const std::string output = wait_for_output(program);
  restart_sites(sites);
  ASSERT_TRUE(cluster.wait_until_stable());
  EXPECT_EQ(list_programs(client).size(), 1);
  EXPECT_EQ(wait_for_output(program), output);
  remove_program(client, program);
  run_for(11s);
  expect_no_program_state();
  EXPECT_EQ(count_file_bytes(), 0);
  EXPECT_TRUE(get_view().program_homes->empty());
}

TEST_P(MachineLoss, RelocatedProgramThatIsRemovedAtOnceLeavesNoFile) {
  cut_power(find_replicas(get_catalog_shard(program)));
  client.wait_for_program(program, 1h);
  remove_program(client, program);
  run_for(6s);
  EXPECT_EQ(count_file_bytes(), 0);
}

TEST_P(MachineLoss, RemovedProgramIsNotListedWhenItsFormerHomeReturns) {
  const std::vector<size_t> sites = find_replicas(get_catalog_shard(program));
  cut_power(sites);
  client.wait_for_program(program, 1h);
  remove_program(client, program);
  run_for(5s);
  cluster.get_simulator().add_host("operator").start_process().loop.schedule_timer(1s, [&] { restart_sites(sites); });
  EXPECT_THAT(list_programs(client), testing::IsEmpty());
  run_for(10s);
  EXPECT_THAT(list_programs(client), testing::IsEmpty());
  EXPECT_TRUE(get_view().program_homes->empty());
}

TEST_P(MachineLoss, ProgramOutlivesBothReplicasOfAnInputThatItHasNotReadYet) {
  cut_power(find_replicas(make_input_item_id(program, "7").directory_shard));
  expect_resumption();
  EXPECT_EQ(count_fault_point("relocation.finished"), 1);
}

TEST_P(MachineLoss, IsolatedFormerHomeDoesNotDenyTheResult) {
  const std::vector<size_t> sites = find_replicas(get_catalog_shard(program));
  SimulatedClient& isolated_client = cluster.add_client(sites, 5s);
  for (const size_t index : list_running_sites()) {
    for (SimulatedHost* host :
         {&cluster.get_host(sites[0]), &cluster.get_host(sites[1]), &isolated_client.get_host()}) {
      if (std::ranges::count(sites, index) == 0) {
        cluster.get_simulator().block_link(*host, cluster.get_host(index));
        cluster.get_simulator().block_link(cluster.get_host(index), *host);
        cluster.get_simulator().block_link(client.get_host(), *host);
      }
    }
  }
  EXPECT_EQ(client.wait_for_program(program).task_count, shape.count_tasks());
  EXPECT_THAT([&] { get_output(isolated_client, program); },
              testing::ThrowsMessage<ClientError>(testing::HasSubstr("timed out")));
}

TEST_P(MachineLoss, OnlyThePrimaryOfACatalogShardChangesAHome) {
  const ProgramHome home = get_view().program_homes->at(program);
  const ShardConfig& config = get_view().shards.at(home.shard);
  EXPECT_TRUE(
      is_proposal_pending(get_view(), ReplaceProgramHome{program, home, std::nullopt, home.shard, config.primary}));
  EXPECT_FALSE(
      is_proposal_pending(get_view(), ReplaceProgramHome{program, home, std::nullopt, home.shard, config.backup}));
}

TEST_P(MachineLoss, ProgramOutlivesAZone) {
  cut_power(list_running_sites());
  restart_sites({0, 1, 2, 6, 7, 8});
  run_for(4s);
  if (const RecoveryPlan plan = plan_recovery(client); plan.replaces_voters) {
    recover_cluster(client, plan);
  }
  expect_resumption();
}

TEST_P(MachineLoss, CancelledProgramIsNotResumedElsewhere) {
  cancel_program(client, program);
  cut_power(find_replicas(get_catalog_shard(program)));
  run_for(60s);
  EXPECT_EQ(count_fault_point("relocation.started"), 0);
}

TEST_P(MachineLoss, RelocationNeverResumesFromADiscardedCheckpoint) {
  client.run_request<catalog::Done>(catalog::ReportAudit{program, 1, 1, catalog::AuditFinding::kWrongResult});
  run_for(100ms);
  cut_power(find_replicas(get_catalog_shard(program)));
  run_until_fault_point("relocation.finished");
  EXPECT_EQ(get_info().task_count, 0);
  expect_undisturbed_result();
}

TEST_P(MachineLoss, ProgramResumesAfterARecoveryWithoutAQuorum) {
  const std::vector<size_t> all_sites = list_running_sites();
  std::vector<size_t> lost_sites = find_replicas(get_catalog_shard(program));
  if (GetParam() % 2 == 0) {
    lost_sites = all_sites;
    std::erase_if(lost_sites, [&](size_t index) {
      return !get_view().is_voter(cluster.get_site(index).get_report().process.site);
    });
    lost_sites.resize(2);
  }
  cut_power(all_sites);
  std::vector<size_t> other_sites;
  std::ranges::set_difference(all_sites, lost_sites, std::back_inserter(other_sites));
  restart_sites(other_sites);
  run_for(4s);
  const RecoveryPlan plan = plan_recovery(client);
  EXPECT_TRUE(GetParam() % 2 == 0 ? plan.replaces_voters : plan.lost_catalog_shard_count > 0);
  recover_cluster(client, plan);
  EXPECT_EQ(list_programs(client).size(), 1);
  expect_undisturbed_result();
  EXPECT_GE(get_info().rollback_count, 1);
  EXPECT_EQ(count_fault_point("attempt.restarted"), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, MachineLoss, testing::Range<uint64_t>(1, 9));

TEST(ZoneLoss, InputsFollowIntoAZoneThatJoinsLater) {
  SimulatedClusterOptions options = CheckpointFixture::make_options(3);
  options.configure_site = [](size_t index, MembershipOptions& site) { site.zone = index < 3 ? "first" : "second"; };
  CheckpointFixture fixture(options);
  fixture.submit_chains({.chain_count = 3, .duration = 100s});
  fixture.run_until_fault_point("checkpoint.committed");
  for (int count = 0; count < 3; ++count) {
    fixture.cluster.add_site();
  }
  fixture.run_for(60s);
  EXPECT_GT(fixture.get_info().checkpoint_task_count, 0);  // The client also learns of the new sites.
  fixture.run_for(1s);
  fixture.cut_power({0, 1, 2});
  fixture.run_for(5s);
  recover_cluster(fixture.client, plan_recovery(fixture.client));
  fixture.expect_undisturbed_result();
  EXPECT_EQ(fixture.count_fault_point("attempt.restarted"), 0);
}

}  // namespace
}  // namespace neap
