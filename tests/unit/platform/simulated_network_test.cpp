#include "test_environment.h"

namespace neap {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using enum DisconnectReason;

struct SimulatedNetworkTest : testing::Test {
  SimulatedNetworkTest() {
    first.send_text("second:1", "connect");
    simulator.run_for(1s);
    second.texts.clear();
  }

  Simulator simulator{1};
  SimulatedHost& first_host = simulator.add_host("first:1");
  SimulatedHost& second_host = simulator.add_host("second:1");
  NetworkRecorder& first = SimulatedEnvironment::start_recorder(first_host);
  NetworkRecorder& second = SimulatedEnvironment::start_recorder(second_host);
};

TEST_F(SimulatedNetworkTest, PowerLossIsSilentUntilTheTimeout) {
  second_host.cut_power();
  first.send_text("second:1", "lost");
  simulator.run_for(9s);
  EXPECT_THAT(first.reasons, IsEmpty());
  simulator.run_for(2s);
  first.send_text("second:1", "lost");
  simulator.run_for(11s);
  EXPECT_THAT(first.reasons, ElementsAre(kReset, kUnreachable));
}

TEST_F(SimulatedNetworkTest, ShortPartitionOnlyDelays) {
  simulator.isolate_host(second_host);
  first.send_text("second:1", "1");
  simulator.run_for(3s);
  EXPECT_THAT(second.texts, IsEmpty());
  simulator.heal_network();
  first.send_text("second:1", "2");
  simulator.run_for(20s);
  EXPECT_THAT(second.texts, ElementsAre("1", "2"));
  EXPECT_THAT(first.reasons, IsEmpty());
}

TEST_F(SimulatedNetworkTest, LongOneWayPartitionLosesMessagesAndNotifiesBothEnds) {
  simulator.block_link(first_host, second_host);
  first.send_text("second:1", "lost");
  second.send_text("first:1", "reverse");
  simulator.run_for(11s);
  EXPECT_THAT(first.texts, ElementsAre("reverse"));
  simulator.unblock_link(first_host, second_host);
  first.send_text("second:1", "later");
  simulator.run_for(1s);
  EXPECT_THAT(second.texts, ElementsAre("later"));
  EXPECT_THAT(first.reasons, ElementsAre(kReset));
  EXPECT_THAT(second.reasons, ElementsAre(kReset));
}

TEST_F(SimulatedNetworkTest, PausedProcessReceivesAfterResume) {
  second_host.pause_process();
  first.send_text("second:1", "buffered");
  simulator.run_for(60s);
  EXPECT_THAT(second.texts, IsEmpty());
  second_host.resume_process();
  simulator.run_for(1ms);
  EXPECT_THAT(second.texts, ElementsAre("buffered"));
  EXPECT_THAT(first.reasons, IsEmpty());
}

TEST_F(SimulatedNetworkTest, TransfersShareTheLinkWithoutCopyingBodies) {
  NetworkRecorder& third = SimulatedEnvironment::start_recorder(simulator.add_host("third:1"));
  const Buffer body = make_pattern_buffer(12'500'000);
  const TimePoint start = simulator.get_time();
  first.send_bulk("second:1", body);
  first.send_bulk("third:1", body);
  ASSERT_TRUE(simulator.run_until([&] { return !second.texts.empty() || !third.texts.empty(); }, 1s));
  EXPECT_GT(simulator.get_time() - start, 185ms);
  ASSERT_TRUE(simulator.run_until([&] { return !second.texts.empty() && !third.texts.empty(); }, 1s));
  EXPECT_LT(simulator.get_time() - start, 205ms);
  EXPECT_EQ(third.messages.at(0).attachments.at(0).data(), body.data());
  EXPECT_EQ(first_host.get_traffic().sent_message_count, 3);
  EXPECT_EQ(simulator.get_host(2).get_traffic().received_byte_count, body.size() + 4);
}

/// Sends increasing numbers between random hosts under random faults, checks their order and returns the trace hash.
uint64_t run_random_faults(uint64_t seed) {
  constexpr size_t kHostCount = 4;
  Simulator simulator(seed);
  std::vector<Network*> networks(kHostCount);
  std::map<std::pair<Address, size_t>, int> last_numbers;
  for (size_t index = 0; index < kHostCount; ++index) {
    simulator.add_host(fmt::format("host{}:1", index), {.jitter = 5ms, .connection_timeout = 300ms});
  }
  for (int number = 1; number <= 1000; ++number) {
    SimulatedHost& host = simulator.get_host(simulator.generate_random() % kHostCount);
    const SimulatedHost& peer = simulator.get_host(simulator.generate_random() % kHostCount);
    const size_t index = host.get_index();
    if (!host.is_running()) {
      networks[index] = &host.start_process().network;
      networks[index]->set_message_handler(Port::kSite, [&, index](const Address& sender, const Message& message) {
        const int received = std::stoi(std::string(message.header.as_string_view()));
        EXPECT_LT(std::exchange(last_numbers[{sender, index}], received), received) << "seed " << seed;
      });
    }
    networks[index]->send_message(peer.get_address(), Port::kSite, Priority::kControl,
                                  make_text_message(std::to_string(number)));
    const std::vector<std::function<void()>> faults = {[&] { host.crash_process(); },
                                                       [&] { host.exit_process(); },
                                                       [&] { host.cut_power(); },
                                                       [&] { host.pause_process(); },
                                                       [&] { host.resume_process(); },
                                                       [&] { host.reset_connections(peer); },
                                                       [&] { simulator.block_link(host, peer); },
                                                       [&] { simulator.heal_network(); }};
    if (const size_t fault_index = simulator.generate_random() % 100; fault_index < faults.size()) {
      faults[fault_index]();
    }
    simulator.run_for(simulator.generate_duration(5ms));
  }
  EXPECT_FALSE(last_numbers.empty());
  return simulator.get_trace_hash();
}

TEST(SimulatedFaultTest, SeedReproducesTheRunAndMessagesStayOrdered) {
  std::set<uint64_t> hashes;
  for (uint64_t seed = 0; seed < 500; ++seed) {
    const uint64_t hash = run_random_faults(seed);
    EXPECT_EQ(run_random_faults(seed), hash);
    EXPECT_TRUE(hashes.insert(hash).second);
  }
}

}  // namespace
}  // namespace neap
