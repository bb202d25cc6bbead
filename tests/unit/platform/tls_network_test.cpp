#include <linux/filter.h>

#include <asio/ip/tcp.hpp>

#include <thread>

#include "platform/real/message_stream.h"
#include "test_environment.h"

namespace neap {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;
using enum DisconnectReason;

struct TlsNetworkTest : testing::Test, RealEnvironment {};

ptrdiff_t count_open_descriptors() { return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {}); }

TEST_F(TlsNetworkTest, RejectsAnotherKey) {
  auto& site = start_site();
  options.key = generate_cluster_key();
  auto& client = start_client();
  client.send_text(site.get_address(), "request");
  expect_disconnect(*this, client, kRejected, "different cluster key");
  // The handshake thread sends the alert before the site logs the failure.
  EXPECT_TRUE(run_until([&] { return log.str().find("different cluster key") != std::string::npos; })) << log.str();
  EXPECT_THAT(site.texts, IsEmpty());
}

TEST_F(TlsNetworkTest, RejectsAnotherVersion) {
  options.wire_protocol_version = 99;
  auto& site = start_site();
  options.wire_protocol_version = kWireProtocolVersion;
  auto& client = start_client();
  client.send_text(site.get_address(), "request");
  expect_disconnect(*this, client, kRejected, "version 99");
  EXPECT_THAT(site.texts, IsEmpty());
}

TEST_F(TlsNetworkTest, ReportsInvalidAddresses) {
  auto& site = start_site();
  EXPECT_THAT([&] { start_site(site.get_address()); }, ThrowsMessage<std::runtime_error>(HasSubstr("cannot listen")));
  for (const char* address : {"127.0.0.1", "127.0.0.1:", "127.0.0.1:65536", ":1", "127.0.0.1:1x"}) {
    EXPECT_THAT([&] { start_site(address); }, ThrowsMessage<std::runtime_error>(HasSubstr("invalid address")));
    site.send_text(address, "lost");
    expect_disconnect(*this, site, kUnreachable, "invalid address");
  }
}

TEST_F(TlsNetworkTest, PeerMayBeDialedUnderTwoNames) {
  auto& sender = start_site();
  auto& receiver = start_site();
  const Address alias = "127.1" + receiver.get_address().substr(receiver.get_address().find(':'));
  for (size_t count = 1; count <= 6; ++count) {
    sender.send_text(count % 2 == 0 ? alias : receiver.get_address(), "text");
    ASSERT_TRUE(run_until([&] { return receiver.texts.size() == count; }));
  }
  EXPECT_THAT(sender.details, IsEmpty());
}

TEST_F(TlsNetworkTest, NewProcessAtAnAddressReplacesASilentOne) {
  auto& site = start_site();
  auto& old_process = start_site();
  transfer_text(*this, old_process, site, "old");
  options.advertised_address = old_process.get_address();
  auto& new_process = start_site();
  transfer_text(*this, new_process, site, "new");
  expect_disconnect(*this, site, kReset, "another process");
  transfer_text(*this, site, new_process, "reply");
}

/// Makes the sockets that this process has accepted at `address` discard all incoming packets.
void drop_incoming_packets(const Address& address) {
  sock_filter drop = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog program{1, &drop};
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    asio::ip::tcp::endpoint endpoint;
    socklen_t byte_count = endpoint.capacity();
    if (getpeername(descriptor, endpoint.data(), &byte_count) == 0 &&
        getsockname(descriptor, endpoint.data(), &byte_count) == 0 &&
        address.ends_with(":" + std::to_string(endpoint.port()))) {
      ASSERT_EQ(setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof(program)), 0);
    }
  }
}

TEST_F(TlsNetworkTest, ANewMessageReplacesAConnectionInRetransmissionBackoff) {
  options.dead_peer_timeout = 1h;
  options.max_retransmission_count = 2;
  auto& sender = start_site();
  auto& receiver = start_site();
  transfer_text(*this, sender, receiver, "before");
  drop_incoming_packets(receiver.get_address());
  const auto has_arrived = [&] { return receiver.texts.size() > 1; };
  for (int count = 0; count < 300 && !loop.run_until(has_arrived, 100ms); ++count) {
    sender.send_text(receiver.get_address(), "after");
  }
  EXPECT_TRUE(has_arrived());
  expect_disconnect(*this, sender, kReset, "retransmissions");
}

/// A sender whose receiver has a loop of its own, which stops reading after the first message.
struct BusyReceiverTest : TlsNetworkTest {
  void SetUp() override {
    options.dead_peer_timeout = 2s;
    receiver_environment.options = options;
    sender = &start_site();
    receiver = &receiver_environment.start_site();
    sender->send_text(receiver->get_address(), "first");
    run_both_loops_until([this] { return receiver->texts.size() == 1; });
    sender->send_bulk(receiver->get_address(), make_pattern_buffer(size_t{64} << 20U));
  }

  void run_both_loops_until(const std::function<bool()>& predicate) {
    const TimePoint deadline = loop.get_time() + kTestTimeout;
    while (!loop.run_until(predicate, 1ms) && !receiver_environment.loop.run_until(predicate, 1ms)) {
      ASSERT_LT(loop.get_time(), deadline);
    }
  }

  bool has_disconnected_within(Duration timeout) {
    return loop.run_until([this] { return !sender->reasons.empty(); }, timeout);
  }

  RealEnvironment receiver_environment;
  NetworkRecorder* sender = nullptr;
  NetworkRecorder* receiver = nullptr;
};

TEST_F(BusyReceiverTest, ConnectionOutlastsTheDeadPeerTimeout) {
  ASSERT_FALSE(has_disconnected_within(4 * options.dead_peer_timeout));
  run_both_loops_until([this] { return receiver->texts.size() == 2; });
}

TEST_F(BusyReceiverTest, ConnectionBreaksIfItsMachineStopsAnswering) {
  ASSERT_FALSE(has_disconnected_within(options.dead_peer_timeout));
  drop_incoming_packets(receiver->get_address());
  EXPECT_TRUE(has_disconnected_within(kTestTimeout));
}

TEST_F(TlsNetworkTest, SendQueueOfAClientIsBounded) {
  options.max_send_queue_bytes = 1000;
  auto& site = start_site();
  auto& client = start_client();
  transfer_text(*this, client, site, "before");
  site.send_bulk(site.senders.back(), make_pattern_buffer(1000));
  site.send_text(site.senders.back(), "excess");
  EXPECT_THAT(site.reasons, IsEmpty());
  expect_disconnect(*this, site, kReset, "send queue exceeds 1000 bytes");
  ASSERT_TRUE(run_until([&] { return !client.reasons.empty(); }));
  transfer_text(*this, client, site, "after");
}

TEST_F(TlsNetworkTest, LongSendQueueDoesNotResetTheConnectionToASite) {
  options.max_send_queue_bytes = 1000;
  auto& sender = start_site();
  auto& receiver = start_site();
  for (int count = 0; count < 10; ++count) {
    sender.send_bulk(receiver.get_address(), make_pattern_buffer(1000));
  }
  EXPECT_GT(sender.network.get_queued_bytes(receiver.get_address(), Priority::kBulk), 10'000);
  EXPECT_EQ(sender.network.get_queued_bytes(receiver.get_address(), Priority::kBackground), 0);
  EXPECT_TRUE(run_until([&] { return receiver.messages.size() == 10; }));
  EXPECT_EQ(sender.network.get_queued_bytes(receiver.get_address(), Priority::kBulk), 0);
  EXPECT_THAT(sender.reasons, IsEmpty());
}

TEST_F(TlsNetworkTest, DeliversMessagesAboveTheLimitsOfAFragment) {
  auto& sender = start_site();
  auto& receiver = start_site();
  const Buffer small = make_pattern_buffer(3);
  std::vector<Message> messages(2, make_text_message("large"));
  messages[0].attachments = {small, make_pattern_buffer(kMaxMessageBytes + 5), {}, small};
  messages[1].attachments.assign(2 * kMaxAttachmentCount + 1, small);
  for (const Message& message : messages) {
    sender.network.send_message(receiver.get_address(), Port::kSite, Priority::kBulk, message);
    ASSERT_TRUE(loop.run_until([&] { return !receiver.messages.empty(); }, 5min));
    EXPECT_TRUE(std::exchange(receiver.messages, {}).front() == message);
  }
  EXPECT_THAT(sender.reasons, IsEmpty());
}

/// A site whose loop the test blocks, and a receiver of its busy notices with a loop of its own.
struct BusyNoticeTest : TlsNetworkTest {
  /// The loop is blocked for `delay` between the start of the sites, which takes CPU time, and the setting of the
  /// notice.
  void start_sites(Duration delay = {}) {
    receiver_environment.options.key = options.key;
    auto& receiver = receiver_environment.start_site();
    receiver.network.set_message_handler(Port::kBusyNotice, [this](const Address&, const Message& message) {
      notice_count += message.header.as_string_view() == "busy" ? 1 : 0;
    });
    auto& sender = start_site();
    const Address address = receiver.get_address();
    const Message message = make_text_message("busy");
    receiver_thread = std::jthread([this] { receiver_environment.loop.run_loop(); });
    std::this_thread::sleep_for(delay);
    sender.network.set_busy_notice({{address}, message});
  }

  void TearDown() override { receiver_environment.loop.stop_loop(); }

  /// Computes without running the loop, and returns whether a notice has arrived within `timeout`.
  bool compute_until_notice(Duration timeout) {
    for (const TimePoint deadline = loop.get_time() + timeout; notice_count == 0 && loop.get_time() < deadline;) {
    }
    return notice_count > 0;
  }

  RealEnvironment receiver_environment;
  std::atomic<int> notice_count = 0;
  std::jthread receiver_thread;
};

TEST_F(BusyNoticeTest, IsSentDuringALongStep) {
  start_sites();
  EXPECT_TRUE(compute_until_notice(50s));
}

TEST_F(BusyNoticeTest, IsNotSentForABlockedLoop) {
  start_sites(4 * kBusyNoticeInterval);
  std::this_thread::sleep_for(6 * kBusyNoticeInterval);
  EXPECT_EQ(notice_count, 0);
}

TEST_F(BusyNoticeTest, IsNotSentAfterTheMaximumBusyTime) {
  options.max_busy_time = kBusyNoticeInterval / 2;
  start_sites();
  EXPECT_FALSE(compute_until_notice(6 * kBusyNoticeInterval));
}

TEST_F(TlsNetworkTest, IdleClosesLoseAndReorderNothing) {
  logger.set_level(spdlog::level::debug);
  options.idle_timeout = 400us;
  options.retained_connection_count = 0;
  for (const double link_rtt_ms : {0.0, 2.0}) {
    options.link_rtt_ms = link_rtt_ms;
    const std::array sites{&start_site(), &start_site()};
    std::array<std::vector<std::string>, 2> expected;
    for (int number = 0; number < 1000; ++number) {
      const size_t index = loop.generate_random() % 2;
      sites[1 - index]->send_text(sites[index]->get_address(), expected[index].emplace_back(std::to_string(number)));
      ASSERT_FALSE(
          loop.run_until([&] { return !sites[index]->reasons.empty(); }, 1us * (loop.generate_random() % 1500)))
          << sites[index]->details.at(0);
    }
    for (const size_t index : {0, 1}) {
      ASSERT_TRUE(run_until([&] { return sites[index]->texts.size() >= expected[index].size(); }));
      EXPECT_EQ(sites[index]->texts, expected[index]);
    }
  }
  EXPECT_THAT(log.str(), HasSubstr("closing the idle connection"));
}

TEST_F(TlsNetworkTest, ConnectionsAboveTheSoftLimitCloseEarly) {
  const std::array peers{&start_site(), &start_site(), &start_site(), &start_site()};
  options.retained_connection_count = 0;
  options.soft_max_connection_count = 1;
  auto& site = start_site();
  const ptrdiff_t initial_count = count_open_descriptors();
  for (NetworkRecorder* peer : peers) {
    transfer_text(*this, site, *peer, "text");
  }
  ASSERT_TRUE(loop.run_until([&] { return count_open_descriptors() == initial_count + 2; }, options.idle_timeout / 2));
  EXPECT_THAT(site.details, IsEmpty());
}

TEST_F(TlsNetworkTest, TheMostRecentlyUsedConnectionOutlastsTheIdleTimeout) {
  options.idle_timeout = 1ms;
  options.retained_connection_count = 1;
  auto& site = start_site();
  auto& first = start_site();
  auto& second = start_site();
  transfer_text(*this, site, first, "text");
  transfer_text(*this, site, second, "text");
  ASSERT_TRUE(loop.run_until([&] { return !site.network.is_connected(first.get_address()); }, 30s));
  EXPECT_FALSE(loop.run_until([&] { return !site.network.is_connected(second.get_address()); }, 20ms));
}

TEST_F(TlsNetworkTest, EmulatedRoundTripIsALowerBound) {
  options.link_rtt_ms = 50;
  auto& first = start_site();
  auto& second = start_site();
  transfer_text(*this, first, second, "connect");
  const TimePoint start = loop.get_time();
  transfer_text(*this, first, second, "request");
  transfer_text(*this, second, first, "reply");
  EXPECT_GE(loop.get_time() - start, 50ms);
}

TEST_F(TlsNetworkTest, EmulatedBandwidthLimitsTheTotalEachWay) {
  const std::array peers{&start_site(), &start_site()};
  options.link_mbit = 80;
  auto& site = start_site();
  const Buffer body = make_pattern_buffer(1'000'000);
  TimePoint start = loop.get_time();
  for (NetworkRecorder* peer : peers) {
    site.send_bulk(peer->get_address(), body);
  }
  ASSERT_TRUE(run_until([&] { return !peers[0]->texts.empty() && !peers[1]->texts.empty(); }));
  EXPECT_GE(loop.get_time() - start, 190ms);
  start = loop.get_time();
  for (NetworkRecorder* peer : peers) {
    peer->send_bulk(site.get_address(), body);
  }
  ASSERT_TRUE(run_until([&] { return site.texts.size() == 2; }));
  EXPECT_GE(loop.get_time() - start, 200ms);
}

TEST_F(TlsNetworkTest, SmoothArraysArePackedAtAnyOffsetInTheStream) {
  auto& receiver = start_site();
  static MessageCounters counters;
  options.counters = &(counters = {});
  auto& sender = start_site();
  std::vector<uint32_t> words(100'003);
  std::ranges::generate(words, [this, word = 0U]() mutable { return word += loop.generate_random() % 100; });
  const auto bytes = std::as_bytes(std::span(words));
  constexpr size_t kMessageCount = 8;
  for (size_t index = 0; index < kMessageCount; ++index) {
    sender.send_bulk(receiver.get_address(), Buffer::copy_from(bytes.first(bytes.size() - index)));
  }
  ASSERT_TRUE(run_until([&] { return receiver.messages.size() == kMessageCount; }));
  for (size_t index = 0; index < kMessageCount; ++index) {
    EXPECT_TRUE(receiver.messages[index].attachments.at(0) == Buffer::borrow_from(bytes.first(bytes.size() - index)));
  }
  EXPECT_LT(counters.sent_bytes, kMessageCount * bytes.size() / 3);
}

TEST_F(TlsNetworkTest, ZeroDelayTimersDoNotStarveSockets) {
  std::function<void()> repeat_timer = [&] { loop.schedule_timer(0s, repeat_timer); };
  repeat_timer();
  auto& site = start_site();
  site.network.set_message_handler(Port::kSite, [&](const Address&, const Message&) { loop.stop_loop(); });
  loop.schedule_timer(kTestTimeout, [] { throw std::runtime_error("the message did not arrive"); });
  start_client().send_text(site.get_address(), "stop");
  EXPECT_NO_THROW(loop.run_loop());
}

}  // namespace
}  // namespace neap
