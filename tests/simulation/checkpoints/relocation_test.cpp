// The new home of a relocated program has its record only in memory, until the shard's next batch is saved.
#include "../faults/directed/forwarding_network.h"
#include "checkpoint_fixture.h"

namespace neap {
namespace {

/// Drops all replication messages while `is_blocked` is set. No batch is saved, but the voters still work.
class ReplicationBlocker final : public faults::ForwardingNetwork {
 public:
  ReplicationBlocker(Network& network, const bool& is_blocked) : ForwardingNetwork(network), is_blocked_(is_blocked) {}

  void send_message(const Address& receiver, Port port, Priority priority, Message message) override {
    if (!is_blocked_ || !is_for_service(port, message, Service::kReplication)) {
      ForwardingNetwork::send_message(receiver, port, priority, std::move(message));
    }
  }

 private:
  const bool& is_blocked_;
};

class UnsavedRelocation : public testing::TestWithParam<uint64_t> {
 protected:
  /// Relocates a program with a checkpoint, and blocks replication from just before the adoption.
  void SetUp() override {
    fixture.submit_chains({.chain_count = 2, .duration = 100s});
    fixture.run_until_fault_point("checkpoint.committed");
    fixture.run_for(2s);
    fixture.cut_power(fixture.find_replicas(get_catalog_shard(fixture.program)));
    fixture.run_until_fault_point("relocation.proposed");
    is_replication_blocked = true;
    fixture.run_until_fault_point("relocation.finished");
  }

  SimulatedClusterOptions make_options() {
    SimulatedClusterOptions options = CheckpointFixture::make_options(7, GetParam());
    options.wrap_network = [this](Platform& platform) {
      return std::make_unique<ReplicationBlocker>(platform.network, is_replication_blocked);
    };
    return options;
  }

  /// Waits until the outcome of the program is decided, and its wait for a third copy has timed out.
  void cancel_without_reply() {
    const uint64_t closing_count = fixture.count_fault_point("program.closing");
    EXPECT_THROW(cancel_program(fixture.cluster.add_client({}, 45s), fixture.program), ClientError);
    ASSERT_GT(fixture.count_fault_point("program.closing"), closing_count);
  }

  /// The cancellation was never acknowledged, so either outcome is correct.
  void expect_outcome() {
    if (fixture.client.wait_for_program(fixture.program, 1h).state != ProgramInfo::State::kCancelled) {
      EXPECT_EQ(fixture.get_info().task_count, fixture.shape.count_tasks());
      EXPECT_EQ(fixture.get_info().state, ProgramInfo::State::kSucceeded);
    }
    EXPECT_EQ(list_programs(fixture.client).size(), 1);
  }

  void restart_all_sites() {
    fixture.cut_power(fixture.list_running_sites());
    is_replication_blocked = false;
    for (size_t index = 0; index < fixture.cluster.get_site_count(); ++index) {
      fixture.cluster.restart_site(index);
    }
  }

  bool is_replication_blocked = false;
  CheckpointFixture fixture{make_options()};
};

TEST_P(UnsavedRelocation, ProgramThatHasEndedOutlivesTheCrashOfItsPrimary) {
  cancel_without_reply();
  const ShardConfig config = fixture.get_view().shards.at(get_home_shard(fixture.get_view(), fixture.program));
  for (const size_t index : fixture.list_running_sites()) {
    if (fixture.cluster.get_site(index).get_report().process == config.primary) {
      fixture.cut_power({index});
    }
  }
  fixture.run_for(10s);
  restart_all_sites();
  expect_outcome();
}

INSTANTIATE_TEST_SUITE_P(Seeds, UnsavedRelocation, testing::Range<uint64_t>(1, 4));

}  // namespace
}  // namespace neap
