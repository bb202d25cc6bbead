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

}  // namespace
}  // namespace neap
