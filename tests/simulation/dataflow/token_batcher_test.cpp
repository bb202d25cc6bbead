#include "execution/frames/token_batcher.h"

#include <gtest/gtest.h>

namespace neap {
namespace {

using namespace std::chrono_literals;

Frame make_keyed_frame(uint64_t depth, bool is_interior) {
  return {.header = {.kind = FrameKind::kKeyed}, .depth = depth, .is_interior = is_interior};
}

TEST(TokenBatcher, WaitsOnlyForBorderFramesOfTheSameStep) {
  TokenBatcher batcher;
  batcher.count_ready_frame(make_keyed_frame(7, false), 1);
  batcher.count_ready_frame(make_keyed_frame(7, true), 1);
  batcher.count_ready_frame(make_keyed_frame(8, false), 1);
  batcher.add_token(7, TimePoint());
  EXPECT_GT(batcher.compute_delay(TimePoint(), 3, 1ms, 1), 0ms);
  batcher.count_ready_frame(make_keyed_frame(7, false), -1);
  EXPECT_EQ(batcher.compute_delay(TimePoint(), 2, 1ms, 1), 0ms);
}

TEST(TokenBatcher, BoundsTheDelay) {
  TokenBatcher batcher;
  batcher.count_ready_frame(make_keyed_frame(7, false), 1);
  batcher.add_token(7, TimePoint());
  EXPECT_EQ(batcher.compute_delay(TimePoint(5ms), 100, 1ms, 1), 7ms);
  EXPECT_EQ(batcher.compute_delay(TimePoint(5ms), 1, 1ms, 1), 0ms) << "the backlog is about to end";
  EXPECT_EQ(batcher.compute_delay(TimePoint(), 100, 100ms, 1), 0ms) << "no further frame ends in time";
  EXPECT_EQ(batcher.compute_delay(TimePoint(), 8, 1ms, 4), 6ms);
  EXPECT_EQ(batcher.compute_delay(TimePoint(), 5, 20ms, 4), 0ms);
  EXPECT_EQ(batcher.compute_delay(TimePoint(), 8, 20ms, 4), 10ms);
}

}  // namespace
}  // namespace neap
