#include "base/codec.h"
#include "test_environment.h"

namespace neap {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using enum DisconnectReason;

template <class Environment>
struct PlatformContractTest : testing::Test, Environment {};
TYPED_TEST_SUITE(PlatformContractTest, Environments);

TYPED_TEST(PlatformContractTest, TimersRunInOrderUnlessCancelled) {
  EventLoop& site_loop = this->get_loop();
  const TimePoint start = site_loop.get_time();
  std::vector<int> order;
  const auto first_id = site_loop.schedule_timer(0ms, [&] { order.push_back(1); });
  site_loop.schedule_timer(0ms, [&] {
    order.push_back(2);
    site_loop.schedule_timer(5ms, [&] { order.push_back(3); });
    site_loop.schedule_timer(5ms, [&] { order.push_back(4); });
    site_loop.cancel_timer(first_id);  // Its slot has been reused.
  });
  site_loop.schedule_timer(Duration::max(), [&] { order.push_back(-1); });
  for (int index = 0; index < 1000; ++index) {
    site_loop.cancel_timer(site_loop.schedule_timer(1ms, [&] { order.push_back(-1); }));
  }
  ASSERT_TRUE(this->run_until([&] { return order.size() >= 4; }));
  EXPECT_THAT(order, ElementsAre(1, 2, 3, 4));
  EXPECT_GE(site_loop.get_time() - start, 5ms);
}

TYPED_TEST(PlatformContractTest, MessagesOfAllShapesArriveIntact) {
  auto& sender = this->start_site();
  auto& receiver = this->start_site();
  std::vector<Message> expected = {{}, {{}, {{}, {}}}, {{}, std::vector(10'000, make_pattern_buffer(3))}};
  for (const size_t size : {1, 16'367, 16'368, 16'369, 16'384, 3'000'001}) {
    expected.push_back({make_pattern_buffer(size), {}});
    expected.push_back({make_pattern_buffer(7), {make_pattern_buffer(size), {}, make_pattern_buffer(size + 1)}});
  }
  for (const Message& message : expected) {
    sender.network.send_message(receiver.get_address(), Port::kSite, Priority::kBulk, message);
  }
  ASSERT_TRUE(this->run_until([&] { return receiver.messages.size() == expected.size(); }));
  EXPECT_TRUE(receiver.messages == expected);
  EXPECT_THAT(receiver.senders, testing::Each(sender.get_address()));
}

TYPED_TEST(PlatformContractTest, BulkMessageOvertakesABackgroundMessage) {
  auto& sender = this->start_site();
  auto& receiver = this->start_site();
  const std::vector<Message> expected{{make_pattern_buffer(100), {}}, {make_pattern_buffer(8'000'000), {}}};
  sender.network.send_message(receiver.get_address(), Port::kSite, Priority::kBackground, expected[1]);
  sender.network.send_message(receiver.get_address(), Port::kSite, Priority::kBulk, expected[0]);
  ASSERT_TRUE(this->run_until([&] { return receiver.messages.size() == expected.size(); }));
  EXPECT_TRUE(receiver.messages == expected);
}

TYPED_TEST(PlatformContractTest, SimultaneousDialsKeepOrder) {
  auto& first = this->start_site();
  auto& second = this->start_site();
  std::vector<std::string> expected;
  // The predicate runs after each event, so messages are sent in every phase of both handshakes.
  ASSERT_TRUE(this->run_until([&] {
    if (expected.size() < 500) {
      first.send_text(second.get_address(), expected.emplace_back(std::to_string(expected.size())));
      second.send_text(first.get_address(), expected.back());
    }
    return first.texts.size() == 500 && second.texts.size() == 500;
  }));
  EXPECT_EQ(first.texts, expected);
  EXPECT_EQ(second.texts, expected);
  EXPECT_THAT(first.reasons, IsEmpty());
}

TYPED_TEST(PlatformContractTest, ControlOvertakesBulk) {
  auto& sender = this->start_site();
  auto& receiver = this->start_site();
  sender.send_bulk(receiver.get_address(), make_pattern_buffer(32 << 20));
  transfer_text(*this, sender, receiver, "first");
  transfer_text(*this, sender, receiver, "second");
  ASSERT_TRUE(this->run_until([&] { return receiver.texts.size() == 3; }));
  EXPECT_THAT(receiver.texts, ElementsAre("first", "second", "bulk"));
}

TYPED_TEST(PlatformContractTest, SiteCanSendToItself) {
  auto& site = this->start_site();
  transfer_text(*this, site, site, "self");
  EXPECT_THAT(site.senders, ElementsAre(site.get_address()));
}

TYPED_TEST(PlatformContractTest, StoppedPeerResetsThenRefusesThenRestarts) {
  auto& sender = this->start_site();
  auto& receiver = this->start_site();
  const Address address = receiver.get_address();
  transfer_text(*this, sender, receiver, "before");
  receiver.send_text(sender.get_address(), "last");
  this->stop_process(receiver);
  expect_disconnect(*this, sender, kReset);
  EXPECT_THAT(sender.texts, ElementsAre("last"));
  sender.send_text(address, "lost");
  expect_disconnect(*this, sender, kRefused);
  EXPECT_THAT(sender.disconnected_peers, ElementsAre(address, address));
  auto& restarted = this->start_site(address);
  transfer_text(*this, sender, restarted, "after");
  EXPECT_THAT(restarted.texts, ElementsAre("after"));
}

TYPED_TEST(PlatformContractTest, ClientIsReachableOnlyWhileConnected) {
  auto& site = this->start_site();
  auto& client = this->start_client();
  transfer_text(*this, client, site, "request");
  transfer_text(*this, this->start_client(), site, "other request");
  EXPECT_NE(site.senders.at(0), site.senders.at(1));
  site.send_text(site.senders[0], "reply");
  ASSERT_TRUE(this->run_until([&] { return !client.texts.empty(); }));
  EXPECT_THAT(client.senders, ElementsAre(site.get_address()));
  this->stop_process(client);
  expect_disconnect(*this, site, kReset);
  site.send_text(site.senders[0], "late reply");
  EXPECT_THAT(site.reasons, IsEmpty());
  expect_disconnect(*this, site, kReset, "has ended");
}

TYPED_TEST(PlatformContractTest, DecodeErrorClosesTheConnection) {
  auto& sender = this->start_site();
  auto& receiver = this->start_site();
  receiver.network.set_message_handler(Port::kClient,
                                       [](const Address&, const Message& message) { decode<uint64_t>(message); });
  sender.network.send_message(receiver.get_address(), Port::kClient, Priority::kControl, make_text_message("x"));
  expect_disconnect(*this, receiver, kReset, "malformed message");
  expect_disconnect(*this, sender, kReset);
  transfer_text(*this, sender, receiver, "after");
}

TYPED_TEST(PlatformContractTest, MutationsApplyInOrderAndPersist) {
  using enum Mutation::Kind;
  const Message value{make_pattern_buffer(5), {make_pattern_buffer(100'000), {}}};
  Storage& site_storage = this->reopen_storage();
  std::vector<std::string> synced_keys;
  const std::vector<std::string> keys = {"a/2",   "a/1",   "a/3", "a/33",
                                         "a/x/1", "a/x/2", "a",   std::string(kMaxKeyBytes, 'b')};
  for (const std::string& key : keys) {
    site_storage.write_batch({{kPut, key, value}}, [&] { synced_keys.push_back(key); });
  }
  sync_batch(*this, site_storage, {{kErase, "a/3"}, {kErase, "a/"}, {kErasePrefix, "a/x/"}, {kPut, "a/x/2", value}});
  sync_batch(*this, site_storage, {});
  EXPECT_EQ(synced_keys, keys);
  std::vector<std::string> scanned_keys;
  this->reopen_storage().scan_prefix("a/", [&](std::string_view key, const Message& scanned) {
    scanned_keys.emplace_back(key);
    EXPECT_TRUE(scanned == value);
  });
  EXPECT_THAT(scanned_keys, ElementsAre("a/1", "a/2", "a/33", "a/x/2"));
}

}  // namespace
}  // namespace neap
