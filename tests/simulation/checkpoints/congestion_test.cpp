// Checkpoints on links whose queues hold many seconds of data.
#include <gtest/gtest-spi.h>

#include <ranges>

#include "../faults/directed/forwarding_network.h"
#include "checkpoint/protocol.h"
#include "checkpoint_fixture.h"

namespace neap {
namespace {

/// How often each sender has sent each block to each receiver.
using SendCounts = std::map<std::tuple<Address, Address, BlockId>, int>;

class BlockCountingNetwork final : public faults::ForwardingNetwork {
 public:
  BlockCountingNetwork(Network& network, SendCounts& counts) : ForwardingNetwork(network), counts_(counts) {}

  void send_message(const Address& receiver, Port port, Priority priority, Message message) override {
    if (is_for_service(port, message, Service::kCheckpoint)) {
      const auto envelope = decode<checkpoint::Envelope>(decode<SiteTransport::Envelope>(message).payload);
      if (const auto* reply = std::get_if<checkpoint::BlockReply>(&envelope.payload);
          reply != nullptr && reply->contents) {
        ++counts_[{get_local_address(), receiver, reply->block}];
      }
    }
    ForwardingNetwork::send_message(receiver, port, priority, std::move(message));
  }

 private:
  SendCounts& counts_;
};

/// A program with 48 MiB of items, whose checkpoint has begun when the links slow down to one block in 4 s.
class CongestedCheckpointTest : public testing::Test {
 protected:
  void SetUp() override {
    fixture.submit_chains({.chain_count = 6, .item_bytes = 8 << 20, .input_count = 0});
    fixture.run_for(2min);
    fixture.run_until_fault_point("checkpoint.committed");
    fixture.run_until_fault_point("checkpoint.upload_started");
    for (const size_t index : fixture.list_running_sites()) {
      fixture.cluster.get_host(index).set_options({.link_mbit = 2});
    }
    send_counts.clear();
  }

  SimulatedClusterOptions make_options() {
    SimulatedClusterOptions options = CheckpointFixture::make_options(6);
    options.executor.min_task_duration = options.executor.max_task_duration = 30s;
    options.wrap_network = [this](Platform& platform) {
      return std::make_unique<BlockCountingNetwork>(platform.network, send_counts);
    };
    return options;
  }

  SendCounts send_counts;
  CheckpointFixture fixture{make_options()};
};

TEST_F(CongestedCheckpointTest, SendsNoBlockTwice) {
  fixture.run_until_fault_point("checkpoint.committed");
  ASSERT_GE(send_counts.size(), 8);
  EXPECT_EQ(std::ranges::max(std::views::values(send_counts)), 1);
  EXPECT_EQ(fixture.count_fault_point("checkpoint.failed"), 0);
}

TEST_F(CongestedCheckpointTest, RepeatsTheBlocksThatAResetHasLost) {
  fixture.run_for(6s);
  for (const size_t index : fixture.list_running_sites()) {
    for (const size_t peer_index : fixture.list_running_sites()) {
      fixture.cluster.get_host(index).reset_connections(fixture.cluster.get_host(peer_index));
    }
  }
  fixture.run_until_fault_point("checkpoint.committed");
  EXPECT_EQ(std::ranges::max(std::views::values(send_counts)), 2);
  EXPECT_EQ(fixture.count_fault_point("checkpoint.failed"), 0);
}

// Two copies of the state take 135 s on the links of the servers. A site saves what is left after 240 s.
TEST(CongestedDrainKnownBug, EndsInTimeIfTheShardsNeedHalfOfThat) {
  constexpr size_t kServerCount = 5;
  SimulatedClusterOptions options = CheckpointFixture::make_options(30);
  options.configure_site = [](size_t index, MembershipOptions& site) { site.is_always_on = index < kServerCount; };
  CheckpointFixture fixture(options);
  for (int count = 0; count < 4; ++count) {
    fixture.submit_module("memory_load", {"hold", "200", "262144"});
  }
  fixture.run_for(2min);
  for (const size_t index : fixture.list_running_sites()) {
    fixture.cluster.get_host(index).set_options({.link_mbit = 5});
  }
  const TimePoint start_time = fixture.client.get_time();
  for (size_t index = kServerCount; index < options.site_count; ++index) {
    fixture.cluster.stop_site(index);
  }
  for (size_t index = kServerCount; index < options.site_count; ++index) {
    ASSERT_TRUE(fixture.cluster.wait_until_exited(index, 20min));
  }
  const int64_t drain_s = (fixture.client.get_time() - start_time) / 1s;
  // An expected failure: journal/bugs/drain-to-few-servers-is-late.md.
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(drain_s, 240), "drain_s");
}

}  // namespace
}  // namespace neap
