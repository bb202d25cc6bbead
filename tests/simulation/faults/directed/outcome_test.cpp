// Clients that act on a reply, while the links between the sites are unreliable.
#include "forwarding_network.h"
#include "monitored_cluster.h"

namespace neap::faults {
namespace {

using namespace std::chrono_literals;
using State = ProgramInfo::State;

constexpr size_t kSiteCount = 6;
constexpr int kItemCount = 24;

class OutcomeTest : public testing::TestWithParam<std::tuple<State, uint64_t>> {};

TEST_P(OutcomeTest, AnEndedProgramDoesNotOverwriteALaterPut) {
  const auto [expected_state, seed] = GetParam();
  MonitoredCluster cluster(make_cluster_options(kSiteCount, 5ms, seed));
  SimulatedClient& client = cluster.get_client();
  const ProgramCase program =
      cluster.start_program("named_item_programs", {"overwrite", "key", std::to_string(kItemCount)}, true);
  cluster.run_for(2s);
  // The coordinator's messages to most sites are late, because it must first find a relay.
  const auto [primary, backup] = cluster.get_holders(get_catalog_shard(program.id));
  for (size_t index = 1; index < kSiteCount; ++index) {
    if (index != primary && index != backup) {
      cluster.get_simulator().block_link(cluster.get_host(primary), cluster.get_host(index));
    }
  }
  if (expected_state == State::kFailed) {
    client.put_item("fail", "1");
    ASSERT_EQ(client.wait_for_program(program.id).state, expected_state);
  } else {
    ASSERT_EQ(cancel_program(client, program.id).state, expected_state);
  }
  for (int index = 0; index < kItemCount; ++index) {
    client.put_item("key" + std::to_string(index), "client");
  }
  cluster.get_simulator().heal_network();
  cluster.run_for(2s);
  for (int index = 0; index < kItemCount; ++index) {
    ASSERT_EQ(get_item(client, "key" + std::to_string(index)), "client");
  }
  cluster.expect_reclamation();
}

INSTANTIATE_TEST_SUITE_P(Seeds, OutcomeTest,
                         testing::Combine(testing::Values(State::kCancelled, State::kFailed),
                                          testing::Range<uint64_t>(1, 7)));

TEST(Listing, HasTheItemsOfAProgramThatHasSucceeded) {
  MonitoredCluster cluster(make_cluster_options(kSiteCount, 50ms));
  for (size_t count = 1; count <= kItemCount; ++count) {
    const std::string name = "key" + std::to_string(count);
    const size_t primary = cluster.get_holders(make_named_item_id(name).directory_shard)[0];
    SimulatedClient& client = cluster.add_client({primary});
    const auto count_migrations = [&cluster](size_t index) {
      return cluster.get_site(index).get_report().engine.migrated_item_count;
    };
    const size_t writer = (primary + 1 + count % (kSiteCount - 1)) % kSiteCount;
    const uint64_t initial_count = count_migrations(writer);
    const ProgramCase program = cluster.start_program("named_item_programs", {"store", name}, true);
    // If the task runs on `writer`, it commits while the name's shard is out of reach.
    if (cluster.get_simulator().run_until([&] { return count_migrations(writer) > initial_count; }, 1s)) {
      cluster.get_simulator().block_link(cluster.get_host(writer), cluster.get_host(primary));
    }
    ASSERT_EQ(cluster.get_client().wait_for_program(program.id).state, State::kSucceeded);
    const auto list =
        client.run_request<catalog::ItemList>(catalog::ListItems{make_named_item_id(name).directory_shard});
    EXPECT_THAT(list.entries, testing::Contains(testing::Truly([&](const auto& entry) { return entry.name == name; })));
    cluster.get_simulator().heal_network();
  }
}

TEST(Gateway, RequestsAreRelayedAroundALinkThatNoFailureDetectorWatches) {
  constexpr size_t kLargeSiteCount = 24;
  for (const bool is_one_way : {false, true}) {
    SCOPED_TRACE(is_one_way);
    MonitoredCluster cluster(make_cluster_options(kLargeSiteCount, 5ms));
    SimulatedHost& gateway = cluster.get_host(kLargeSiteCount - 1);
    SimulatedClient& client = cluster.add_client({kLargeSiteCount - 1});
    for (size_t index = 0; index < kLargeSiteCount / 2; ++index) {
      cluster.get_simulator().block_link(gateway, cluster.get_host(index));
      if (!is_one_way) {
        cluster.get_simulator().block_link(cluster.get_host(index), gateway);
      }
    }
    for (int index = 0; index < kItemCount; ++index) {
      const TimePoint start_time = cluster.get_time();
      client.put_item("key" + std::to_string(index), "value");
      EXPECT_LT(cluster.get_time() - start_time, 4s);
    }
  }
}

/// Drops a gateway message with no disconnect, as a relay can: the one that is sent while `countdown` is 0.
class DroppingNetwork final : public ForwardingNetwork {
 public:
  DroppingNetwork(Network& network, int& countdown) : ForwardingNetwork(network), countdown_(countdown) {}

  void send_message(const Address& receiver, Port port, Priority priority, Message message) override {
    if (!is_for_service(port, message, Service::kGateway) || countdown_-- != 0) {
      ForwardingNetwork::send_message(receiver, port, priority, std::move(message));
    }
  }

 private:
  int& countdown_;
};

TEST(Gateway, ARequestIsRepeatedSoonAfterAnUnannouncedLoss) {
  int countdown = -1;
  SimulatedClusterOptions options = make_cluster_options(kSiteCount, 5ms);
  options.wrap_network = [&countdown](Platform& platform) {
    return std::make_unique<DroppingNetwork>(platform.network, countdown);
  };
  MonitoredCluster cluster(options);
  const size_t primary = cluster.get_holders(make_named_item_id("key").directory_shard)[0];
  SimulatedClient& client = cluster.add_client({(primary + 1) % kSiteCount});
  for (const bool is_reply_lost : {false, true}) {
    countdown = is_reply_lost ? 1 : 0;
    const TimePoint start_time = cluster.get_time();
    client.put_item("key", "value");
    EXPECT_LT(countdown, 0);
    EXPECT_LT(cluster.get_time() - start_time, 2s);
  }
}

}  // namespace
}  // namespace neap::faults
