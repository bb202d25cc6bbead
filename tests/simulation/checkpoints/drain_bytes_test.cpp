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
  void start_program(size_t site_count, size_t server_count) {
    SimulatedClusterOptions options = CheckpointFixture::make_options(site_count, GetParam());
    options.host.link_mbit = 1000;
    options.configure_site = [=](size_t index, MembershipOptions& site) { site.is_always_on = index < server_count; };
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
    EXPECT_EQ(fixture->get_info().rollback_count, 0);
    std::cout << "checkpoints: " << sent.checkpoint_mib / kStateMib << ", all: " << sent.total_mib / kStateMib << "\n";
  }

  SentBytes sent;
  std::optional<CheckpointFixture> fixture;
};

// A leaver's files are the parts of its own replicas, and third copies. Some new replicas have a third copy already.
TEST_P(DrainBytesTest, ANewReplicaWritesItsCopyFromItsOwnMemory) {
  start_program(20, 0);
  double file_mib = 0;
  double replica_mib = 0;
  for (size_t index = 16; index < 20; ++index) {
    for (const auto& [name, contents] : fixture->cluster.get_host(index).get_disk().files) {
      file_mib += static_cast<double>(contents.size()) / kMebibyte;
    }
    replica_mib +=
        static_cast<double>(fixture->cluster.get_site(index).get_report().replication.held_bytes) / kMebibyte;
    fixture->cluster.stop_site(index);
    fixture->run_for(5s);
  }
  verify_copies(16);
  EXPECT_LT(sent.checkpoint_mib, file_mib - replica_mib / 2);
}

INSTANTIATE_TEST_SUITE_P(Seeds, DrainBytesTest, testing::Values(1, 2));

}  // namespace
}  // namespace neap
