// The bytes that checkpoint files cost when their holders leave.
#include "../faults/directed/forwarding_network.h"
#include "checkpoint_fixture.h"

namespace neap {
namespace {

constexpr int kStateMib = 160;
constexpr double kMebibyte = 1U << 20U;

struct SentBytes {
  double checkpoint_mib = 0;
  double total_mib = 0;
};

class ByteCountingNetwork final : public faults::ForwardingNetwork {
 public:
  ByteCountingNetwork(Network& network, SentBytes& sent) : ForwardingNetwork(network), sent_(sent) {}

  void send_message(const Address& receiver, Port port, Priority priority, Message message) override {
    const double size_mib = static_cast<double>(message.get_byte_count()) / kMebibyte;
    sent_.total_mib += size_mib;
    sent_.checkpoint_mib += is_for_service(port, message, Service::kCheckpoint) ? size_mib : 0;
    ForwardingNetwork::send_message(receiver, port, priority, std::move(message));
  }

 private:
  SentBytes& sent_;
};

/// A program holds idle items, and has a checkpoint of all of them.
class DrainBytesTest : public testing::TestWithParam<uint64_t> {
 protected:
  void start_program(size_t site_count) {
    SimulatedClusterOptions options = CheckpointFixture::make_options(site_count, GetParam());
    options.host.link_mbit = 1000;
    options.wrap_network = [this](Platform& platform) {
      return std::make_unique<ByteCountingNetwork>(platform.network, sent);
    };
    fixture.emplace(options);
    fixture->program = fixture->submit_module("memory_load", {"hold", std::to_string(kStateMib), "1048576"});
    fixture->run_for(2min);
    sent = {};
  }

  void verify_copies(size_t site_count) {
    fixture->run_for(1min);
    EXPECT_EQ(fixture->list_running_sites().size(), site_count);
    EXPECT_GE(static_cast<double>(fixture->count_file_bytes()) / kMebibyte, 3 * kStateMib);
    EXPECT_EQ(get_program(fixture->cluster.add_client(fixture->list_running_sites()), fixture->program).rollback_count,
              0);
    std::cout << "checkpoints: " << sent.checkpoint_mib / kStateMib << ", all: " << sent.total_mib / kStateMib << "\n";
  }

  SentBytes sent;
  std::optional<CheckpointFixture> fixture;
};

// Only the third copy of each part has to cross a link. Without the replicas' bytes, all three would.
TEST_P(DrainBytesTest, ANewReplicaWritesItsCopyFromItsOwnMemory) {
  start_program(3);
  for (int count = 0; count < 3; ++count) {
    fixture->cluster.add_site();
  }
  ASSERT_TRUE(fixture->cluster.wait_until_stable());
  for (size_t index = 0; index < 3; ++index) {
    fixture->cluster.stop_site(index);
  }
  verify_copies(3);
  EXPECT_LT(sent.checkpoint_mib, 1.5 * kStateMib);
}

INSTANTIATE_TEST_SUITE_P(Seeds, DrainBytesTest, testing::Values(1, 2));

}  // namespace
}  // namespace neap
