#include "membership/view_editing.h"
#include "replication/shard_health.h"
#include "shard_fixture.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

/// The shard has borrowed kBodyCount bodies from a third site.
class Loan : public ShardFixture {
 protected:
  static constexpr size_t kBodyCount = 20;
  static constexpr size_t kLentBytes = kBodyCount * kMebibyte;

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(ShardFixture::SetUp());
    for (const auto& [id, config] : cluster.get_view().shards) {
      if (config.kind == ShardKind::kRecomputable && !get_config().has_holder(config.primary.site) &&
          !get_config().has_holder(config.backup.site)) {
        sending_shard = id;
        lender = &cluster.get_site(config.primary.site);
      }
    }
    send_bodies(1);
    ASSERT_TRUE(get_config().lenders.processes.contains(lender->process));
    initial_received_bytes = backup->host->get_traffic().received_byte_count;
    send_bodies(kBodyCount);
    write = get_last_write();
  }

  void send_bodies(size_t body_count) {
    for (size_t index = 0; index < body_count; ++index) {
      cluster.find_state_machine(sending_shard)->send_message(shard, kMebibyte + index, std::to_string(index));
    }
    simulator.run_for(3s);
    ASSERT_TRUE(cluster.are_channels_drained());
  }

  ShardHealth get_health() const { return get_shard_health(cluster.get_view(), get_config()); }
  uint64_t get_lent_bytes() const { return lender->replicas->get_counters().lent_bytes; }
  bool has_fetched_loans() const { return simulator.get_fault_point_count("replication.loans_requested") > 0; }

  ShardId sending_shard = kNoShard;
  Site* lender = nullptr;
  uint64_t initial_received_bytes = 0;
  WriteId write = 0;
};

TEST_F(Loan, BodiesSkipTheBackupAndAreReleasedWithTheirRecords) {
  EXPECT_LT(backup->host->get_traffic().received_byte_count - initial_received_bytes, kLentBytes / 100);
  EXPECT_GE(get_lent_bytes(), kLentBytes);
  get_state_machine().erase_records(Mutation::Kind::kErasePrefix, CheckingStateMachine::kBodyKeyPrefix);
  EXPECT_TRUE(cluster.wait_until([&] { return get_lent_bytes() == 0; }, 2s));
  EXPECT_TRUE(cluster.wait_until([&] { return get_config().lenders.processes.empty(); }));
}

TEST_F(Loan, NewPrimaryFetchesBodiesFromTheLender) {
  cluster.crash_site(*primary);
  expect_state(write);
  EXPECT_TRUE(has_fetched_loans());
}

TEST_F(Loan, ShardIsUnderReplicatedUntilTheLoansOfACrashedLenderAreReplicated) {
  cluster.crash_site(*lender);
  ASSERT_TRUE(cluster.wait_until([&] { return get_health().is_under_replicated; }));
  ASSERT_TRUE(cluster.wait_until([&] { return !get_health().is_under_replicated; }, 1s));
  cluster.crash_site(*primary);
  expect_state(write);
  EXPECT_FALSE(has_fetched_loans());
}

TEST_F(Loan, LenderLeavesOnlyOnceItsLoansAreReplicated) {
  cluster.begin_leave(*lender);
  wait_until_exited(*lender);
  cluster.crash_site(*primary);
  expect_state(write);
}

TEST_F(Loan, LeavingSiteLendsAndItsLoansAreReplicatedBeforeItsExit) {
  const uint64_t borrowed_count = simulator.get_fault_point_count("replication.value_borrowed");
  cluster.begin_leave(*lender);
  cluster.find_state_machine(sending_shard)->send_message(shard, 4 * kMebibyte, "late");
  // The swap waits for a second batch, so the lender still runs its shard when the body arrives.
  simulator.run_for(1ms);
  for (int index = 0; index < 8; ++index) {
    cluster.find_state_machine(sending_shard)->send_message(sending_shard, 4 * kMebibyte, "delay");
  }
  wait_until_exited(*lender);
  EXPECT_EQ(simulator.get_fault_point_count("replication.value_borrowed"), borrowed_count + 1);
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.are_channels_drained(); }));
  write = get_last_write();
  cluster.crash_site(*primary);
  expect_state(write);
}

TEST_F(Loan, FirstLargeBodyOfAnUnlistedSenderIsALoan) {
  get_state_machine().erase_records(Mutation::Kind::kErasePrefix, CheckingStateMachine::kBodyKeyPrefix);
  ASSERT_TRUE(cluster.wait_until([&] { return lender->get_view().shards.at(shard).lenders.processes.empty(); }));
  cluster.find_state_machine(sending_shard)->send_message(shard, 4 * kMebibyte, "large");
  simulator.run_for(3s);
  EXPECT_EQ(simulator.get_fault_point_count("replication.packet_staging_started"), 0);
  write = get_last_write();
  cluster.crash_site(*primary);
  expect_state(write);
  EXPECT_TRUE(has_fetched_loans());
}

TEST_F(Loan, PushedBodiesCrossTheLinkOnceAndDelayNoMessage) {
  const uint64_t initial_byte_count = primary->host->get_traffic().received_byte_count;
  const auto count_messages = [&] { return get_state_machine().get_summary().received_counts.at(sending_shard); };
  const uint64_t initial_count = count_messages();
  for (size_t index = 0; index < 3; ++index) {
    cluster.find_state_machine(sending_shard)
        ->push_message(shard, 4 * kMebibyte - index, "pushed" + std::to_string(index));
  }
  simulator.run_for(1ms);
  cluster.find_state_machine(sending_shard)->send_message(shard, 100);
  simulator.run_for(15ms);
  EXPECT_EQ(count_messages(), initial_count + 1);
  simulator.run_for(400ms);
  EXPECT_EQ(count_messages(), initial_count + 4);
  EXPECT_LT(primary->host->get_traffic().received_byte_count - initial_byte_count, 13 * kMebibyte);
  EXPECT_LT(backup->host->get_traffic().received_byte_count - initial_received_bytes, kMebibyte);
}

TEST_F(Loan, MessageCarriesItsBodyIfTheReceiverOfThePushFails) {
  primary->host->pause_process();
  const uint64_t initial_count = get_state_machine().get_summary().received_counts.at(sending_shard);
  cluster.find_state_machine(sending_shard)->push_message(shard, 4 * kMebibyte, "pushed");
  simulator.run_for(5s);
  EXPECT_EQ(get_state_machine().get_summary().received_counts.at(sending_shard), initial_count + 1);
}

TEST_F(Loan, OldLoansAreReplicated) {
  ASSERT_TRUE(cluster.wait_until([&] { return get_lent_bytes() == 0; }, 2 * SiteLimits().min_loan_time));
  cluster.crash_site(*lender);
  cluster.crash_site(*primary);
  expect_state(write);
}

TEST_F(Loan, PausedPrimarySuppliesTheBodiesOfACrashedLender) {
  primary->host->pause_process();
  cluster.crash_site(*lender);
  cluster.start_site(*lender);
  ASSERT_TRUE(cluster.wait_until([&] { return get_health().is_unavailable; }));
  EXPECT_EQ(get_health().awaited_sites, std::vector{primary->process.site});
  primary->host->resume_process();
  expect_state(write);
}

TEST_F(Loan, ClosedLenderSuppliesTheBodiesFromItsDisk) {
  cluster.close_site(*lender);
  cluster.crash_site(*primary);
  wait_until_exited(*lender);
  simulator.run_for(5min);
  ASSERT_TRUE(get_health().is_unavailable);
  cluster.start_site(*lender);
  expect_state(write);
  EXPECT_TRUE(cluster.wait_until([&] {
    return std::ranges::none_of(lender->host->get_disk().records,
                                [](const auto& record) { return record.first.starts_with("loan/"); });
  }));
}

TEST_F(Loan, ShardIsLostIfBothHoldersCrash) {
  cluster.crash_site(*lender);
  cluster.crash_site(*primary);
  ASSERT_TRUE(cluster.wait_until([&] { return is_shard_suspect(cluster.get_view(), get_config()); }));
  cluster.start_stopped_sites();
  EXPECT_TRUE(cluster.wait_until([&] { return cluster.get_view().is_shard_lost(shard); }, 10s));
  EXPECT_TRUE(cluster.wait_until_replicated()) << cluster.describe_state();
}

}  // namespace
}  // namespace neap
