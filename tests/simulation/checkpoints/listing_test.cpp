#include "checkpoint_fixture.h"
#include "client/history_operations.h"

namespace neap {
namespace {

class ListingAcrossARelocation : public testing::Test, public CheckpointFixture {
 protected:
  ListingAcrossARelocation() : CheckpointFixture(make_options(7)) {
    submit_chains({.chain_count = 4, .duration = 300s});
    run_until_fault_point("checkpoint.committed");
    run_for(2s);
    const std::vector<size_t> sites = find_replicas(get_catalog_shard(program));
    cut_power(sites);
    Simulator& simulator = cluster.get_simulator();
    simulator.add_host("operator").start_process().loop.schedule_timer(30s, [this, sites] { restart_sites(sites); });
  }

  void TearDown() override { EXPECT_EQ(count_fault_point("relocation.finished"), 1); }
};

TEST_F(ListingAcrossARelocation, ListsTheProgramOnce) { EXPECT_EQ(list_programs(client).size(), 1); }

TEST_F(ListingAcrossARelocation, HistoryHasTheProgramOnce) {
  const ClusterHistory history = get_history(client, 0);
  EXPECT_TRUE(history.is_complete);
  EXPECT_EQ(history.open_programs.size(), 1);
}

TEST(CutOffHome, DoesNotShowARelocatedProgramAsRunning) {
  CheckpointFixture fixture(CheckpointFixture::make_options(7));
  SimulatedCluster& cluster = fixture.cluster;
  fixture.submit_chains({.chain_count = 4, .duration = 100s});
  fixture.run_until_fault_point("checkpoint.committed");
  fixture.run_for(2s);
  const ShardId home = get_catalog_shard(fixture.program);
  const std::vector<size_t> sites = fixture.find_replicas(home);
  SimulatedClient& client = cluster.add_client(sites, 10s);
  cluster.get_simulator().partition_hosts(
      {&cluster.get_host(sites.at(0)), &cluster.get_host(sites.at(1)), &client.get_host()});
  ASSERT_EQ(fixture.client.wait_for_program(fixture.program).state, ProgramInfo::State::kSucceeded);
  const auto names_quorum = testing::ThrowsMessage<ClientError>(testing::HasSubstr("quorum"));
  EXPECT_THAT([&] { get_program(client, fixture.program); }, names_quorum);
  EXPECT_THAT([&] { client.run_request<catalog::ProgramList>(catalog::ListPrograms{home}); }, names_quorum);
  cluster.get_simulator().heal_network();
  ASSERT_TRUE(cluster.wait_until_stable());
  EXPECT_EQ(get_program(client, fixture.program).state, ProgramInfo::State::kSucceeded);
}

}  // namespace
}  // namespace neap
