#include "platform/real/transfer_window.h"

#include <gtest/gtest.h>

#include <deque>

namespace neap {
namespace {

using namespace std::chrono_literals;

constexpr size_t kFrameBytes = 16384;

TEST(TransferWindow, FillsALinkWithAShortQueue) {
  for (const auto& [frame_time, min_round_trip] : {std::pair(131us, 2ms), {13us, 2ms}, {131us, 40ms}}) {
    TransferWindow window;
    std::deque<std::pair<TimePoint, TimePoint>> send_and_receipt_times;
    uint64_t position = 0;
    TimePoint link_free_time;
    Duration round_trip = min_round_trip;
    Duration total_queue_time{};
    for (TimePoint now; now < TimePoint(20s); now = window.get_next_sample_time()) {
      for (auto& times = send_and_receipt_times; !times.empty() && times.front().second <= now; times.pop_front()) {
        round_trip = (7 * round_trip + (times.front().second - times.front().first)) / 8;
      }
      window.record_sample(now, position, {send_and_receipt_times.size() * kFrameBytes, 0, round_trip, min_round_trip});
      while (!window.is_full()) {
        window.add_bytes(position += kFrameBytes, kFrameBytes);
        link_free_time = std::max(link_free_time, now) + frame_time;
        total_queue_time += link_free_time - now;
        send_and_receipt_times.emplace_back(now, link_free_time + min_round_trip);
      }
    }
    const auto frame_count = static_cast<int64_t>(position / kFrameBytes);
    EXPECT_GT(frame_count * frame_time, 18s);
    EXPECT_LT(total_queue_time / frame_count, min_round_trip / 2 + 2ms);
  }
}

TEST(TransferWindow, CountsOnlyItsOwnBytesAndSamplesASilentPeerSeldom) {
  TransferWindow window;
  constexpr size_t kBytes = 4 * TransferWindow::kMinBytes;
  window.add_bytes(kBytes, kBytes);
  int sample_count = 0;
  for (TimePoint now; now < TimePoint(1s); now = window.get_next_sample_time(), ++sample_count) {
    window.record_sample(now, kBytes, {kBytes, kBytes, 50us, 50us});
    ASSERT_TRUE(window.is_full());
  }
  EXPECT_LT(sample_count, 100);
  window.record_sample(TimePoint(1s), 3 * kBytes, {2 * kBytes, 0, 50us, 50us});
  EXPECT_FALSE(window.is_full());
}

}  // namespace
}  // namespace neap
