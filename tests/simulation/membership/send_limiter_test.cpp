#include "membership/send_limiter.h"

#include <gmock/gmock.h>

#include "platform/simulation/simulator.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

constexpr size_t kLimitBytes = kDefaultSiteLimits.max_queued_bytes;

class SendLimiterTest : public testing::Test {
 protected:
  PendingSend await_capacity(int id) {
    return limiter.await_capacity(1, Priority::kBulk, [this, id] {
      sent_ids.push_back(id);
      queued_bytes += kLimitBytes;
    });
  }

  void set_queued_bytes(size_t byte_count) {
    queued_bytes = byte_count;
    simulator.run_for(10ms);
  }

  Simulator simulator{1};
  size_t queued_bytes = kLimitBytes;
  std::vector<int> sent_ids;
  SendLimiter limiter{simulator.add_host("site:1").start_process(), [this](SiteId receiver, Priority) {
                        return SendLimiter::NetworkQueue{receiver, queued_bytes};
                      }};
};

TEST_F(SendLimiterTest, AdmitsSendsInOrderAndSkipsCancelledOnes) {
  std::vector sends{await_capacity(0), await_capacity(1), await_capacity(2)};
  sends[1].reset();
  queued_bytes = 0;
  EXPECT_FALSE(limiter.has_capacity(1, Priority::kBulk));
  set_queued_bytes(0);
  EXPECT_THAT(sent_ids, testing::ElementsAre(0));
  set_queued_bytes(0);
  EXPECT_THAT(sent_ids, testing::ElementsAre(0, 2));
}

TEST_F(SendLimiterTest, SendersThatDoNotWaitCannotStarveThoseThatDo) {
  const PendingSend send = await_capacity(0);
  for (int count = 0; count < 4; ++count) {
    set_queued_bytes(3 * kLimitBytes);
    set_queued_bytes(2 * kLimitBytes);
  }
  EXPECT_THAT(sent_ids, testing::ElementsAre(0));
}

}  // namespace
}  // namespace neap
