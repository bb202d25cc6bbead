// Checkpoints outlive the sites that leave, and the catalog shards that are lost.
#include "checkpoint_fixture.h"
#include "client/recovery_operations.h"
#include "replication/shard_health.h"

namespace neap {
namespace {

class CheckpointHandover : public testing::TestWithParam<uint64_t> {};

void replace_running_sites(CheckpointFixture& fixture) {
  const std::vector<size_t> leavers = fixture.list_running_sites();
  for (int count = 0; count < 3; ++count) {
    fixture.cluster.add_site();
  }
  fixture.run_for(1s);
  for (const size_t index : leavers) {
    fixture.cluster.stop_site(index);
  }
  for (const size_t index : leavers) {
    ASSERT_TRUE(fixture.cluster.wait_until_exited(index, 30s));
  }
}

TEST_P(CheckpointHandover, PowerCutAfterAllHoldersHaveLeftResumesFromTheCheckpoint) {
  CheckpointFixture fixture(CheckpointFixture::make_options(3, GetParam()));
  fixture.submit_chains({.chain_count = 3, .duration = 100s});
  fixture.run_until_fault_point("checkpoint.committed");
  fixture.run_until_fault_point("checkpoint.committed");
  replace_running_sites(fixture);
  fixture.interrupt_power(fixture.list_running_sites());
  EXPECT_EQ(fixture.cluster.add_client().wait_for_program(fixture.program, 1h).task_count, fixture.shape.count_tasks());
  EXPECT_EQ(fixture.count_fault_point("rollback.checkpoint_lost"), 0);
  EXPECT_GT(fixture.count_fault_point("rollback.resumed"), 0);
}

TEST_P(CheckpointHandover, PartsThatTakeLongToCopyOutliveTheirHolders) {
  SimulatedClusterOptions options = CheckpointFixture::make_options(3, GetParam());
  options.host.disk_bytes_per_s = 1e6;
  CheckpointFixture fixture(options);
  fixture.submit_chains({.chain_count = 3, .duration = 100s, .item_bytes = 3 << 20, .input_count = 0});
  fixture.run_until_fault_point("checkpoint.committed");
  replace_running_sites(fixture);
  fixture.interrupt_power(fixture.list_running_sites());
  EXPECT_EQ(fixture.cluster.add_client().wait_for_program(fixture.program, 1h).task_count, fixture.shape.count_tasks());
  EXPECT_EQ(fixture.count_fault_point("rollback.checkpoint_lost"), 0);
  EXPECT_GT(fixture.count_fault_point("rollback.resumed"), 0);
}

TEST_P(CheckpointHandover, SmallObjectsKeepThreeCopies) {
  CheckpointFixture fixture(CheckpointFixture::make_options(3, GetParam()));
  fixture.submit_chains({.chain_count = 3, .duration = 100s});
  fixture.run_until_fault_point("checkpoint.committed");
  fixture.run_for(6s);
  const size_t copy_count = fixture.list_object_holders(".object").size();
  replace_running_sites(fixture);
  EXPECT_EQ(fixture.count_fault_point("checkpoint.committed"), 1);
  EXPECT_EQ(fixture.list_object_holders(".object").size(), copy_count);
  EXPECT_EQ(fixture.list_object_holders(".manifest").size(), 3);
}

TEST_P(CheckpointHandover, InputsOfALostShardOutliveTheirLastHolder) {
  CheckpointFixture fixture(CheckpointFixture::make_options(7, GetParam()));
  fixture.submit_chains({.chain_count = 2, .duration = 200s, .input_count = 1});
  fixture.run_until_fault_point("checkpoint.committed");
  fixture.cut_power(fixture.find_replicas(make_input_item_id(fixture.program, "").directory_shard));
  fixture.run_for(60s);
  replace_running_sites(fixture);
  SimulatedClient& client = fixture.cluster.add_client(fixture.list_running_sites());
  recover_cluster(client, plan_recovery(client));
  const ProgramInfo info = client.wait_for_program(fixture.program, 1h);
  EXPECT_EQ(info.state, ProgramInfo::State::kSucceeded) << info.error;
}

TEST_P(CheckpointHandover, RecoveryResumesAProgramThatWasSubmittedAfterTheLoss) {
  CheckpointFixture fixture(CheckpointFixture::make_options(7, GetParam()));
  fixture.cut_power(fixture.find_replicas(1));
  fixture.run_for(10s);
  // A submission times out if its random id selects an unavailable shard.
  for (int count = 0; count < 20 && fixture.program == ProgramUid(); ++count) {
    try {
      fixture.submit_chains({.chain_count = 3, .duration = 100s, .input_count = 1});
    } catch (const ClientError& error) {
      EXPECT_THAT(error.what(), testing::HasSubstr("timed out"));
    }
  }
  fixture.run_until_fault_point("checkpoint.committed");
  const RecoveryPlan plan = plan_recovery(fixture.client);
  ASSERT_GT(plan.lost_catalog_shard_count, 0);
  recover_cluster(fixture.client, plan);
  fixture.expect_undisturbed_result();
}

INSTANTIATE_TEST_SUITE_P(Seeds, CheckpointHandover, testing::Range<uint64_t>(1, 7));

}  // namespace
}  // namespace neap
