#include "memory/body_exchange.h"

#include <gtest/gtest.h>

#include <deque>

#include "base/codec.h"
#include "platform/simulation/simulator.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

constexpr Uid kVersion{1, 2};
constexpr ShardId kOwner = 1;
constexpr ShardId kSiteCount = 4;

/// Site N has the address "N", and is the primary of shard N in a constant view.
class MockSite final : public Membership, public Messenger {
 public:
  MockSite(Simulator& simulator, SiteId id)
      : host(simulator.add_host(std::to_string(id))), platform_(host.start_process()), id_(id) {
    for (ShardId shard = 1; shard <= kSiteCount; ++shard) {
      view_.shards[shard].primary = view_.sites[shard].process = {shard, 1};
    }
    store.emplace(platform_, &platform_.storage.get_file_store());
    exchange.emplace(platform_, *this, *this, *store);
  }

  ProcessId get_local_process() const override { return {id_, 1}; }
  const View& get_view() const override { return view_; }
  void add_view_handler(ViewHandler /*handler*/) override {}
  void propose_change(ViewProposal /*proposal*/) override {}
  void synchronize_view(Callback /*on_current*/) override {}
  void add_interruption_handler(InterruptionHandler /*handler*/) override {}

  void send_message(SiteId receiver, Service /*service*/, Priority priority, Message message) override {
    if (auto decoded = decode<BodyMessage>(message); filter_message(decoded)) {
      platform_.network.send_message(std::to_string(receiver), Port::kSite, priority, encode(decoded));
    }
  }

  void set_message_handler(Service /*service*/, MessageHandler handler) override {
    platform_.network.set_message_handler(Port::kSite, [handler](const Address& sender, Message message) {
      handler({std::stoul(sender), 1}, std::move(message));
    });
  }

  SimulatedHost& host;
  /// May change an outgoing message, or drop it by returning false.
  std::function<bool(BodyMessage&)> filter_message = [](BodyMessage& /*message*/) { return true; };
  std::optional<BodyStore> store;
  std::optional<BodyExchange> exchange;
  std::unique_ptr<BodyExchange::Handle> handle;

 private:
  Platform& platform_;
  SiteId id_;
  View view_;
};

class BodyExchangeTest : public testing::Test {
 public:
  BodyExchangeTest() {
    std::string text;
    while (text.size() < 10 * ChunkedBody::kChunkBytes) {
      text += std::to_string(text.size());
    }
    body = Buffer::copy_from(text);
    while (sites.size() < kSiteCount) {
      sites.emplace_back(simulator, sites.size() + 1);
    }
    offer_body(kOwner);
  }

  MockSite& get_site(ShardId shard) { return sites.at(shard - 1); }
  void offer_body(ShardId shard) {
    get_site(shard).handle = get_site(shard).exchange->offer_body(kVersion, body, [] { ADD_FAILURE(); });
  }

  void fetch_body(ShardId shard, const BodySources& sources) {
    get_site(shard).handle = get_site(shard).exchange->fetch_body(
        kVersion, body.size(), sources, kOwner, [] {}, [] { ADD_FAILURE(); });
  }

  bool wait_for_body(ShardId shard, Duration timeout) {
    const BodyExchange::Handle& handle = *get_site(shard).handle;
    return simulator.run_until([&] { return handle.get_body() != nullptr; }, timeout) && *handle.get_body() == body;
  }

  double count_sent_bodies(ShardId shard) {
    return static_cast<double>(get_site(shard).host.get_traffic().sent_byte_count) / body.size();
  }

  Simulator simulator{1};
  Buffer body;
  std::deque<MockSite> sites;
};

TEST_F(BodyExchangeTest, ACorruptChunkIsFetchedFromAnotherHolder) {
  offer_body(2);
  offer_body(3);
  get_site(2).filter_message = [](BodyMessage& message) {
    if (auto* chunk = std::get_if<ChunkData>(&message); chunk != nullptr && chunk->chunk.index == 3) {
      chunk->data = Buffer::copy_from(std::string(chunk->data.size(), 'x'));
    }
    return true;
  };
  fetch_body(4, {2, {2, 3}});
  EXPECT_TRUE(wait_for_body(4, 100ms));
  EXPECT_EQ(count_sent_bodies(kOwner), 0);
}

TEST_F(BodyExchangeTest, APausedHolderIsReplacedByAnother) {
  offer_body(2);
  offer_body(3);
  fetch_body(4, {2, {2, 3}});
  simulator.run_for(10ms);
  get_site(2).host.pause_process();
  EXPECT_TRUE(wait_for_body(4, 1300ms));
  EXPECT_GT(count_sent_bodies(3), 0);
  EXPECT_EQ(count_sent_bodies(kOwner), 0);
}

TEST_F(BodyExchangeTest, TheOwnerServesIfNoHolderHasTheBody) {
  fetch_body(4, {2, {2, 3, 4, 99}});
  EXPECT_TRUE(wait_for_body(4, 150ms));
}

TEST_F(BodyExchangeTest, SitesThatWaitForEachOtherTurnToTheOwner) {
  fetch_body(2, {5, {3, 4}});
  fetch_body(3, {6, {2, 4}});
  fetch_body(4, {6, {2, 3}});
  EXPECT_TRUE(wait_for_body(2, 2s) && wait_for_body(3, 1s) && wait_for_body(4, 1s));
}

TEST_F(BodyExchangeTest, LostMessagesAreRepeatedWithoutAnInterruption) {
  for (MockSite& site : sites) {
    site.filter_message = [this](BodyMessage& /*message*/) { return simulator.generate_random() % 4 != 0; };
  }
  fetch_body(2, {});
  fetch_body(3, {1, {2}});
  EXPECT_TRUE(wait_for_body(3, 30s));
}

TEST_F(BodyExchangeTest, ASlowLinkRepeatsNoChunkAndKeepsTheTree) {
  get_site(kOwner).host.set_options({.link_mbit = 1});
  fetch_body(2, {});
  fetch_body(3, {1, {2}});
  fetch_body(4, {2, {2, 3}});
  EXPECT_TRUE(wait_for_body(4, 25s));
  EXPECT_NEAR(count_sent_bodies(kOwner), 1, 0.02);
  EXPECT_NEAR(count_sent_bodies(2) + count_sent_bodies(3), 2, 0.05);
}

}  // namespace
}  // namespace neap
