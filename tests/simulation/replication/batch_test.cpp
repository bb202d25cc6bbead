#include "shard_fixture.h"

namespace neap {
namespace {

using namespace std::chrono_literals;
using BatchTest = ShardFixture;

TEST(SingleSiteTest, AcknowledgesNothingUntilASecondSiteJoins) {
  ReplicatedCluster cluster(1, 1);
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.find_state_machine(1) != nullptr; }));
  cluster.find_state_machine(1)->put_record("data", 10);
  const WriteId write = cluster.find_state_machine(1)->get_summary().write;
  EXPECT_FALSE(cluster.wait_until_confirmed(1, 30s));
  cluster.add_site();
  ASSERT_TRUE(cluster.wait_until_replicated());
  ASSERT_TRUE(cluster.wait_until_confirmed(1));
  EXPECT_EQ(cluster.find_state_machine(1)->get_summary().write, write);
}

TEST_F(BatchTest, ChangesOnWhichNothingWaitsShareABatch) {
  const uint64_t batch_count = cluster.sum_counter(&ReplicationCounters::saved_batch_count);
  for (int index = 0; index < 50; ++index) {
    put_records(1, 10);
    simulator.run_for(1ms);
  }
  simulator.run_for(60s);
  EXPECT_EQ(cluster.sum_counter(&ReplicationCounters::saved_batch_count), batch_count + 1);
}

TEST_F(BatchTest, WritesSyncBothDisksInParallelAndReadsSyncNone) {
  select_shard(ShardKind::kCatalog);
  set_host_options({.disk_bytes_per_s = 10.0 * kMebibyte});
  put_records(1, kMebibyte);
  const Duration write_duration = measure_confirmation();
  EXPECT_GT(write_duration, 100ms);
  EXPECT_LT(write_duration, 150ms);
  set_host_options({.sync_latency = 100ms});
  EXPECT_LE(measure_confirmation(), 5ms);
}

TEST_F(BatchTest, StagedValuesDelayNoBatchAndAreSentOnce) {
  const uint64_t sent_bytes = primary->host->get_traffic().sent_byte_count;
  const TimePoint start = simulator.get_time();
  get_state_machine().stage_records(1000, 200'000);
  Duration longest_stall{};
  while (get_state_machine().is_staging() && !HasFailure()) {
    longest_stall = std::max(longest_stall, measure_confirmation());
  }
  EXPECT_LE(longest_stall, 10ms);
  EXPECT_LE(simulator.get_time() - start, 1600ms + 50ms);
  EXPECT_LE(primary->host->get_traffic().sent_byte_count - sent_bytes, 202'000'000);
  const WriteId write = get_last_write();
  cluster.crash_site(*primary);
  expect_state(write);
}

TEST_F(BatchTest, StagingContinuesWithANewBackup) {
  get_state_machine().stage_records(1000, 200'000);
  simulator.run_for(500ms);
  cluster.crash_site(*backup);
  ASSERT_TRUE(cluster.wait_until([&] { return !get_state_machine().is_staging(); }));
  EXPECT_LE(measure_confirmation(), 10ms);
}

TEST_F(BatchTest, SlowTransferIsNotResent) {
  set_host_options({.link_mbit = 20});
  const uint64_t retransmission_count = cluster.sum_counter(&ReplicationCounters::retransmission_count);
  put_records(10, 4 * kMebibyte);
  EXPECT_GT(measure_confirmation(), 15s);
  EXPECT_EQ(cluster.sum_counter(&ReplicationCounters::retransmission_count), retransmission_count);
}

TEST_F(BatchTest, BatchLargerThanANetworkMessageSurvivesAReset) {
  const WriteId write = put_records(kMaxMessageBytes / kMebibyte + 1, kMebibyte);
  simulator.run_for(1s);
  primary->host->reset_connections(*backup->host);
  measure_confirmation();
  cluster.crash_site(*primary);
  expect_state(write);
}

TEST_F(BatchTest, PartlyReceivedBatchIsDroppedAtFailover) {
  const WriteId write = save_records(3, 10);
  put_records(100, kMebibyte);
  simulator.run_for(500ms);
  ASSERT_GT(simulator.get_fault_point_count("replication.batch_part_received"), 0);
  cluster.crash_site(*primary);
  expect_state(write);
}

TEST_F(BatchTest, AcknowledgedMessagesAreErasedAndTheShardsBecomeIdle) {
  for (int index = 0; index < 40; ++index) {
    get_state_machine().send_message(1, kMebibyte);
  }
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.are_channels_drained(); }));
  simulator.run_for(5s);
  EXPECT_LT(cluster.sum_counter(&ReplicationCounters::held_bytes), 1000);
  const uint64_t cut_count = simulator.get_fault_point_count("replication.batch_cut");
  simulator.run_for(60s);
  EXPECT_EQ(simulator.get_fault_point_count("replication.batch_cut"), cut_count);
}

TEST_F(BatchTest, MessageToAShardOfALaterViewIsHeld) {
  const ShardId receiver = cluster.get_view().next_shard_id;
  get_state_machine().send_message(receiver, 10);
  simulator.run_for(10s);
  cluster.add_site();
  ASSERT_TRUE(cluster.wait_until_replicated());
  simulator.run_for(50ms);
  EXPECT_EQ(cluster.find_state_machine(receiver)->get_summary().received_counts.at(shard), 1);
}

}  // namespace
}  // namespace neap
