#include "transfer/transfer_scheduler.h"

#include <gmock/gmock.h>

#include "platform/simulation/simulator.h"

namespace neap {
namespace {

using namespace std::chrono_literals;
using enum TransferClass;
using enum TransferDirection;
using testing::ElementsAre;

constexpr size_t kLimitBytes = kDefaultSiteLimits.max_queued_bytes;
constexpr size_t kBlockBytes = size_t{1} << 20U;

/// The test sets the length of the network's queue.
class TransferBudgetTest : public testing::Test {
 protected:
  PendingSend schedule_tokens(int id) {
    return scheduler.schedule_transfer({kOutgoing, kTokens, 1}, [this, id] {
      started_ids.push_back(id);
      queued_bytes += kLimitBytes;
    });
  }

  PendingSend schedule_request(int id, TransferClass transfer_class, uint64_t peer) {
    return scheduler.schedule_transfer({kIncoming, transfer_class, peer, kDefaultSiteLimits.max_requested_block_bytes},
                                       [this, id] { started_ids.push_back(id); });
  }

  void set_queued_bytes(size_t byte_count) {
    queued_bytes = byte_count;
    simulator.run_for(10ms);
  }

  Simulator simulator{1};
  size_t queued_bytes = kLimitBytes;
  std::vector<int> started_ids;
  TransferScheduler scheduler{simulator.add_host("site:1").start_process(), [this](uint64_t peer, Priority) {
                                return TransferScheduler::NetworkQueue{peer, queued_bytes};
                              }};
};

TEST_F(TransferBudgetTest, AdmitsSendsInOrderAndSkipsCancelledOnes) {
  std::vector sends{schedule_tokens(0), schedule_tokens(1), schedule_tokens(2)};
  sends[1].reset();
  queued_bytes = 0;
  EXPECT_FALSE(scheduler.has_send_capacity(1, Priority::kBulk));
  set_queued_bytes(0);
  EXPECT_THAT(started_ids, ElementsAre(0));
  set_queued_bytes(0);
  EXPECT_THAT(started_ids, ElementsAre(0, 2));
}

TEST_F(TransferBudgetTest, SendersThatDoNotWaitCannotStarveThoseThatDo) {
  const PendingSend send = schedule_tokens(0);
  for (int count = 0; count < 4; ++count) {
    set_queued_bytes(3 * kLimitBytes);
    set_queued_bytes(2 * kLimitBytes);
  }
  EXPECT_THAT(started_ids, ElementsAre(0));
}

TEST_F(TransferBudgetTest, AnUnansweredRequestDelaysOnlyItsOwnPeerAndClass) {
  std::vector requests{schedule_request(0, kBackgroundCopy, 1), schedule_request(1, kBackgroundCopy, 1),
                       schedule_request(2, kBackgroundCopy, 2), schedule_request(3, kAwaited, 1)};
  simulator.run_for(10s);
  EXPECT_THAT(started_ids, ElementsAre(0, 2, 3));
  requests[0].reset();
  simulator.run_for(10ms);
  EXPECT_THAT(started_ids, ElementsAre(0, 2, 3, 1));
}

TEST_F(TransferBudgetTest, APauseDelaysOnlyThePausableClassesUntilItsLastHandleIsGone) {
  std::vector pauses{scheduler.pause_moves(kIncoming), scheduler.pause_moves(kIncoming)};
  const std::vector requests{schedule_request(0, kLeaveCopy, 1), schedule_request(1, kPausableCopy, 1),
                             schedule_request(2, kBackgroundCopy, 1), schedule_request(3, kReplica, 1)};
  pauses.pop_back();
  simulator.run_for(10s);
  EXPECT_THAT(started_ids, ElementsAre(2, 3));
  pauses = {scheduler.pause_moves(kOutgoing)};
  simulator.run_for(10ms);
  EXPECT_THAT(started_ids, ElementsAre(2, 3, 0, 1));
}

TEST_F(TransferBudgetTest, AnEndlessPauseDelaysAMoveFor40Seconds) {
  const MovePause pause = scheduler.pause_moves(kIncoming);
  const PendingSend request = schedule_request(0, kLeaveCopy, 1);
  simulator.run_for(39s);
  EXPECT_THAT(started_ids, ElementsAre());
  simulator.run_for(2s);
  EXPECT_THAT(started_ids, ElementsAre(0));
}

/// Endless flows of blocks over the simulated network.
class TransferShareTest : public testing::Test {
 protected:
  struct Flow {
    TransferClass transfer_class = kAwaited;
    uint64_t peer = 0;
    double sent_bytes = 0;
    PendingSend pending_send = nullptr;
  };

  void start_hosts(std::initializer_list<double> link_mbits) {
    for (uint64_t peer = 0; const double link_mbit : link_mbits) {
      Platform& started = simulator.add_host(std::to_string(peer++), {.link_mbit = link_mbit}).start_process();
      started.network.set_message_handler(Port::kSite, [](const Address&, const Message&) {});
      platform = platform == nullptr ? &started : platform;
    }
    scheduler.emplace(*platform, [this](uint64_t peer, Priority priority) {
      return TransferScheduler::NetworkQueue{peer, platform->network.get_queued_bytes(std::to_string(peer), priority)};
    });
  }

  void send_blocks(Flow& flow) {
    while (!flow.pending_send) {
      flow.pending_send = scheduler->schedule_transfer({kOutgoing, flow.transfer_class, flow.peer, kBlockBytes}, [&] {
        platform->network.send_message(std::to_string(flow.peer), Port::kSite, Priority::kBackground, {block});
        flow.sent_bytes += kBlockBytes;
        if (std::exchange(flow.pending_send, nullptr)) {
          send_blocks(flow);
        }
      });
    }
  }

  /// Returns the bits that each flow sends in a second, in millions, once the rate has been measured.
  std::pair<double, double> measure_mbits(Flow first, Flow second, Duration duration = 10s) {
    send_blocks(first);
    send_blocks(second);
    simulator.run_for(duration);
    first.sent_bytes = second.sent_bytes = 0;
    simulator.run_for(duration);
    const double scale = 8e-6 / (duration / 1.0s);
    return {first.sent_bytes * scale, second.sent_bytes * scale};
  }

  Simulator simulator{1};
  Buffer block = Buffer::copy_from(std::string(kBlockBytes, 'x'));
  Platform* platform = nullptr;
  std::optional<TransferScheduler> scheduler;
};

TEST_F(TransferShareTest, ACheckpointGetsASixteenthBesideARepairToAnotherPeer) {
  start_hosts({400, 400, 400});
  const auto [repair_mbit, copy_mbit] = measure_mbits({kReplica, 1}, {kBackgroundCopy, 2});
  EXPECT_NEAR(scheduler->get_link_bytes_per_s(), 50e6, 10e6);
  EXPECT_NEAR(repair_mbit, 375, 15);
  EXPECT_NEAR(copy_mbit, 25, 10);
}

TEST_F(TransferShareTest, AnUrgentCopyGetsAQuarterBesideARepairToTheSamePeer) {
  start_hosts({1000, 1000});
  const auto [repair_mbit, copy_mbit] = measure_mbits({kReplica, 1}, {kUrgentCopy, 1});
  EXPECT_NEAR(repair_mbit, 750, 80);
  EXPECT_NEAR(copy_mbit, 250, 80);
}

TEST_F(TransferShareTest, ALateCheckpointGetsHalfBesideALongRepair) {
  start_hosts({400, 400, 400});
  const MovePause pause = scheduler->pause_moves(kOutgoing);
  EXPECT_NEAR(measure_mbits({kReplica, 1}, {kUrgentCopy, 2}).second, 200, 30);
}

TEST_F(TransferShareTest, ARepairToASlowPeerLeavesTheLinkToACheckpoint) {
  start_hosts({1000, 10, 1000});
  EXPECT_GT(measure_mbits({kReplica, 1}, {kBackgroundCopy, 2}).second, 800);
}

TEST_F(TransferShareTest, ACheckpointSendsABlockEachSecondOnASlowLink) {
  start_hosts({40, 40, 40});
  EXPECT_NEAR(measure_mbits({kReplica, 1}, {kBackgroundCopy, 2}, 60s).second, 8.4, 0.5);
}

}  // namespace
}  // namespace neap
