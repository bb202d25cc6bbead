#include "base/codec.h"
#include "forwarding_network.h"
#include "monitored_cluster.h"

namespace neap::faults {
namespace {

using namespace std::chrono_literals;

/// Delivers each message of the stealing protocol zero to three times, each after a delay of its own.
class StealMessageShuffler final : public ForwardingNetwork {
 public:
  StealMessageShuffler(Platform& platform, uint64_t& shuffled_count)
      : ForwardingNetwork(platform.network),
        loop_(platform.loop),
        random_(loop_.generate_random()),
        shuffled_count_(shuffled_count) {}

  void send_message(const Address& receiver, Port port, Priority priority, Message message) override {
    if (!is_for_service(port, message, Service::kScheduler)) {
      return ForwardingNetwork::send_message(receiver, port, priority, std::move(message));
    }
    ++shuffled_count_;
    for (uint32_t count = random_.draw_count(0, 3); count > 0; --count) {
      loop_.schedule_timer(random_.draw_duration(100us, 1s),
                           [=, this] { ForwardingNetwork::send_message(receiver, port, priority, message); });
    }
  }

 private:
  EventLoop& loop_;
  RandomSource random_;
  uint64_t& shuffled_count_;
};

TEST(Progress, LateRepeatedAndReorderedStealMessagesLoseNoFrame) {
  for (uint64_t seed = 0; seed < 8; ++seed) {
    SCOPED_TRACE(seed);
    uint64_t shuffled_count = 0;
    SimulatedClusterOptions options = make_cluster_options(6, 10ms, seed);
    options.wrap_network = [&](Platform& platform) {
      return std::make_unique<StealMessageShuffler>(platform, shuffled_count);
    };
    MonitoredCluster cluster(options);
    const ProgramCase fork_join = cluster.start_program("fibonacci", {"12"});
    const ProgramCase mixed = cluster.start_program("random_program", {std::to_string(seed), "6", "20"});
    cluster.expect_single_machine_result(fork_join);
    cluster.expect_single_machine_result(mixed);
    EXPECT_GT(shuffled_count, 100);
    EXPECT_GT(cluster.get_simulator().get_fault_point_count("steal.received"), 10);
    cluster.expect_reclamation();
  }
}

TEST(Progress, AProgramFinishesWhileLinksOfAnItemsOwnerStayBlocked) {
  constexpr size_t kSiteCount = 5;
  for (uint64_t seed = 0; seed < 18; ++seed) {
    const bool blocks_sending = seed % 3 != 0;
    const bool blocks_receiving = seed % 3 != 1;
    const bool reaches_leader = seed % 2 == 0;
    SCOPED_TRACE(seed);
    MonitoredCluster cluster(make_cluster_options(kSiteCount, 10ms, seed));
    const ProgramCase program = cluster.start_program("hot_items", {"56", "10", "15", "40000"});
    const size_t owner = cluster.run_to_fault_point("revocation.sent");
    Address spared_address = cluster.get_view().sites.at(cluster.get_view().leader).address;
    if (spared_address == cluster.get_host(owner).get_address()) {
      spared_address = cluster.get_host((owner + 1) % kSiteCount).get_address();
    }
    for (size_t index = 0; index < kSiteCount; ++index) {
      const SimulatedHost& peer = cluster.get_host(index);
      if (reaches_leader && peer.get_address() == spared_address) {
        continue;
      }
      if (blocks_sending) {
        cluster.get_simulator().block_link(cluster.get_host(owner), peer);
      }
      if (blocks_receiving) {
        cluster.get_simulator().block_link(peer, cluster.get_host(owner));
      }
    }
    const TimePoint start_time = cluster.get_time();
    cluster.expect_single_machine_result(program);
    EXPECT_LT((cluster.get_time() - start_time) / 1s, 30);
  }
}

TEST(Progress, RequestsBeyondTheLimitsOnCallsAndBytesAllFinish) {
  MonitoredCluster cluster(make_cluster_options(3, 1ms));
  SimulatedClient& client = cluster.get_client();
  const Buffer large_value = Buffer::copy_from(std::string(size_t{12} << 20U, 'v'));
  // The 40 large values exceed the window of a log stream each, and the bytes that a client or a site keeps open
  // together.
  const auto get_value = [&](size_t index) {
    return large_value.get_slice(0, index % 39 == 0 ? large_value.size() : index);
  };
  constexpr size_t kRequestCount = 3 * client_protocol::kMaxOpenCallCount;
  std::vector<ReplyFuture> replies;
  for (size_t index = 0; index < kRequestCount; ++index) {
    replies.push_back(client.start_request(catalog::PutItem{.name = std::to_string(index), .value = get_value(index)}));
  }
  cluster.run_for(500ms);
  cluster.get_host(1).pause_process();
  cluster.run_for(5s);
  cluster.get_host(1).resume_process();
  for (ReplyFuture& reply : std::exchange(replies, {})) {
    EXPECT_FALSE(await_result<catalog::WriteReply>(std::move(reply)).did_exist);
  }
  for (size_t index = 0; index < kRequestCount; ++index) {
    replies.push_back(client.start_request(catalog::GetItem{std::to_string(index)}));
  }
  for (size_t index = 0; index < kRequestCount; ++index) {
    EXPECT_TRUE(await_result<catalog::ItemReply>(std::move(replies[index])).value == get_value(index));
  }
  cluster.expect_reclamation();
}

TEST(Progress, FramesBeyondTheLimitsOnFetchesAndChannelBytesAllFinish) {
  MonitoredCluster cluster(make_cluster_options(4, 2ms));
  // One item exceeds the window of a channel, and the other has far more waiting tasks than a site fetches for.
  const ProgramCase large = cluster.start_program("hot_items", {"56", "12", "8", "1200000"});
  const size_t index = cluster.run_to_fault_point("body.chunk_received");
  const ProgramCase wide = cluster.start_program("hot_items", {"56", "6", "1000", "1000"});
  cluster.get_host(index).pause_process();
  cluster.run_for(1500ms);
  cluster.get_host(index).resume_process();
  cluster.expect_single_machine_result(large);
  cluster.expect_single_machine_result(wide);
  cluster.expect_reclamation();
}

}  // namespace
}  // namespace neap::faults
