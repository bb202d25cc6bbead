// Every site sends a few numbered messages to one receiver.
#include "base/codec.h"
#include "membership_cluster.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

constexpr size_t kSiteCount = 150;
constexpr size_t kReceiverIndex = kSiteCount - 1;

class Overlay : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster.wait_until_stable());
    cluster.get_service(kReceiverIndex)
        .get_messenger()
        .set_message_handler(Service::kScheduler, [this](const ProcessId& sender, const Message& message) {
          EXPECT_EQ((decode<std::pair<size_t, std::string>>(message).first), received_counts[sender.site]++);
        });
  }

  void send_round(size_t byte_count = 0) {
    for (const size_t index : cluster.get_running_indexes()) {
      const std::pair content(sent_counts[cluster.get_site_id(index)]++, std::string(byte_count, 'x'));
      cluster.get_service(index).get_messenger().send_message(cluster.get_site_id(kReceiverIndex), Service::kScheduler,
                                                              Priority::kBulk, encode(content));
    }
  }

  /// Returns the number of handshakes that `round_count` rounds cause at the receiver.
  uint64_t count_handshakes(size_t round_count) {
    const TrafficCounters& traffic = cluster.get_host(kReceiverIndex).get_traffic();
    const uint64_t initial_count = traffic.handshake_count;
    for (size_t round = 0; round < round_count; ++round) {
      send_round();
      cluster.get_simulator().run_for(50ms);
    }
    EXPECT_EQ(received_counts, sent_counts);
    return traffic.handshake_count - initial_count;
  }

  MembershipCluster cluster{1, kSiteCount};
  std::map<SiteId, size_t> sent_counts;
  std::map<SiteId, size_t> received_counts;
};

TEST_F(Overlay, OnlyFrequentSendersOpenAConnection) {
  EXPECT_LT(count_handshakes(10), kSiteCount / 4);
  EXPECT_GT(count_handshakes(30), kSiteCount / 2);
}

TEST_F(Overlay, ALargeMessageDoesNotOvertakeEarlierOnes) {
  send_round();
  send_round(20'000);
  send_round();
  cluster.get_simulator().run_for(100ms);
  EXPECT_EQ(received_counts, sent_counts);
  EXPECT_GT(cluster.get_simulator().get_fault_point_count("overlay.repeated"), kSiteCount / 2);
}

TEST_F(Overlay, APacketThatOvertakesAnotherNeedsNoTimeout) {
  for (size_t index = 0; index < kSiteCount; index += 5) {
    HostOptions options = cluster.get_host(index).get_options();
    options.latency = 5ms;
    cluster.get_host(index).set_options(options);
  }
  // Messages of another service open connections, which shorten the routes while packets are on the longer ones.
  for (size_t round = 0; round < 8; ++round) {
    send_round();
    for (size_t index = 0; index < kReceiverIndex; ++index) {
      const size_t peer_index = (index + 1 + 17 * round) % kReceiverIndex;
      cluster.get_service(peer_index).get_messenger().set_message_handler(Service::kAudit, [](auto&&...) {});
      cluster.get_service(index).get_messenger().send_message(cluster.get_site_id(peer_index), Service::kAudit,
                                                              Priority::kBulk, encode(round));
    }
    cluster.get_simulator().run_for(3ms);
  }
  cluster.get_simulator().run_for(200ms);
  EXPECT_EQ(received_counts, sent_counts);
  EXPECT_EQ(cluster.get_simulator().get_fault_point_count("overlay.timed_out"), 0);
}

TEST_F(Overlay, SilentHopsLoseNoMessage) {
  for (size_t index = 40; index < 70; ++index) {
    cluster.get_host(index).cut_power();
  }
  send_round();
  send_round();
  cluster.get_simulator().run_for(300ms);
  EXPECT_EQ(received_counts, sent_counts);
  EXPECT_GT(cluster.get_simulator().get_fault_point_count("overlay.timed_out"), 0);
}

TEST_F(Overlay, LateAcknowledgementsOpenFewConnectionsAndLoseNoMessage) {
  constexpr size_t kFirstReceiverIndex = kSiteCount / 2;
  constexpr size_t kReceiverCount = kReceiverIndex - kFirstReceiverIndex;
  size_t received_count = 0;
  const auto send_to_receivers = [&] {
    for (size_t index = kFirstReceiverIndex; index < kReceiverIndex; ++index) {
      cluster.get_service(index).get_messenger().set_message_handler(
          Service::kScheduler, [&](const ProcessId& /*sender*/, const Message& /*message*/) { ++received_count; });
      cluster.get_service(kReceiverIndex)
          .get_messenger()
          .send_message(cluster.get_site_id(index), Service::kScheduler, Priority::kBulk, encode(index));
    }
  };
  Simulator& simulator = cluster.get_simulator();
  const TrafficCounters& traffic = cluster.get_host(kReceiverIndex).get_traffic();
  send_to_receivers();  // Opens the connections to the first hops.
  simulator.run_for(1s);
  const uint64_t initial_count = traffic.handshake_count;
  for (size_t index = 0; index < kReceiverIndex; ++index) {
    cluster.get_host(index).pause_process();
  }
  send_to_receivers();
  simulator.run_for(1s);
  for (size_t index = 0; index < kReceiverIndex; ++index) {
    cluster.get_host(index).resume_process();
  }
  simulator.run_for(1s);
  EXPECT_EQ(received_count, 2 * kReceiverCount);
  EXPECT_LT(traffic.handshake_count - initial_count, kReceiverCount / 4);

  // The sender has no dial left when hops fail.
  for (size_t index = 40; index < 70; ++index) {
    cluster.get_host(index).cut_power();
  }
  send_to_receivers();
  simulator.run_for(6s);
  EXPECT_EQ(received_count, 3 * kReceiverCount);
}

TEST(HandshakeOverload, OpensFewFurtherConnections) {
  MembershipCluster cluster(1, kSiteCount, {.handshake_cpu_time = 400ms});
  ASSERT_TRUE(cluster.wait_until_stable(2min));
  uint64_t handshake_count = 0;
  for (size_t index = 0; index < kSiteCount; ++index) {
    handshake_count += cluster.get_host(index).get_traffic().handshake_count;
  }
  fmt::print("handshakes for each site: {}\n", handshake_count / kSiteCount);
  EXPECT_LT(handshake_count / kSiteCount, 30);
}

}  // namespace
}  // namespace neap
