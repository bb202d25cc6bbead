#include "daemon/stall_monitor.h"

#include <gtest/gtest.h>

#include "platform/simulation/simulator.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

TEST(StallMonitor, CountsALongStepButNoPause) {
  Simulator simulator({});
  SimulatedHost& host = simulator.add_host("site", {.record_cpu_time = 1ms});
  Platform& platform = host.start_process();
  host.emplace_object<StallMonitor>(platform);
  simulator.run_for(1s);
  host.pause_process();
  simulator.run_for(2s);
  host.resume_process();
  simulator.run_for(1s);
  EXPECT_EQ(platform.trace.list_totals().at("event_loop_stall_count"), 0);

  platform.loop.schedule_timer({}, [&platform] { platform.charge_records(800); });
  simulator.run_for(2s);
  EXPECT_EQ(platform.trace.list_totals().at("event_loop_stall_count"), 1);
  const Duration stall_time(platform.trace.list_totals().at("event_loop_stall_ns"));
  EXPECT_GE(stall_time, 800ms - StallMonitor::kTickInterval);
  EXPECT_LE(stall_time, 800ms);
}

}  // namespace
}  // namespace neap
