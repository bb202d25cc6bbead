#include "execution/lineage/lag_throttle.h"

#include <gtest/gtest.h>

#include "execution/lineage/confirmation_window.h"
#include "platform/simulation/simulator.h"

namespace neap {
namespace {

void add_tasks(ConfirmationWindow& window, int task_count) {
  for (int count = 0; count < task_count; ++count) {
    window.add_task({.first_output_id = window.get_last_position().first_output_id + 1, .run_time_ns = 10'000'000}, 0);
  }
}

TEST(LagThrottle, StopsOnlyTheAttemptsThatLag) {
  const Simulator simulator(1);
  LagThrottle throttle(simulator, /*worker_count=*/1);
  ConfirmationWindow spanning(throttle);
  ConfirmationWindow backfill(throttle);
  throttle.set_repairing(false);
  add_tasks(spanning, 10);
  add_tasks(backfill, 30);
  EXPECT_FALSE(backfill.is_throttled());
  backfill.set_positions(backfill.get_last_position(), backfill.get_last_position());
  EXPECT_FALSE(backfill.is_throttled());  // This also ends the higher limit that follows a repair.
  add_tasks(backfill, 60);
  EXPECT_TRUE(backfill.is_throttled());
  EXPECT_FALSE(spanning.is_throttled());
  add_tasks(spanning, 30);
  EXPECT_TRUE(spanning.is_throttled());
}

}  // namespace
}  // namespace neap
