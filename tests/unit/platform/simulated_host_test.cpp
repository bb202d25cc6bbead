#include <gmock/gmock.h>

#include "network_recorder.h"
#include "platform/simulation/simulator.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

void write_key(Platform& platform, const std::string& key, Callback on_synced = nullptr) {
  platform.storage.write_batch({{.key = key, .value = make_text_message("value")}}, std::move(on_synced));
}

struct SimulatedHostTest : testing::Test {
  Simulator simulator{1};
  SimulatedHost& host = simulator.add_host("host:1");
};

TEST_F(SimulatedHostTest, PowerLossKeepsSyncedBatchesAndAPrefixOfTheRest) {
  std::set<std::string> outcomes;
  for (int round = 0; round < 50; ++round) {
    host.get_disk() = {};
    Platform& platform = host.start_process();
    write_key(platform, "a");
    simulator.run_for(1s);
    write_key(platform, "b");
    write_key(platform, "c");
    host.cut_power();
    std::string keys;
    for (const auto& [key, value] : host.get_disk().records) {
      keys += key;
    }
    outcomes.insert(keys);
  }
  EXPECT_THAT(outcomes, testing::ElementsAre("a", "ab", "abc"));
}

TEST_F(SimulatedHostTest, FullDiskEndsTheProcess) {
  host.get_disk().is_full = true;
  write_key(host.start_process(), "a", [] { FAIL() << "the failed batch was acknowledged"; });
  simulator.run_for(1s);
  EXPECT_FALSE(host.is_running());
  EXPECT_THAT(host.get_storage_failure(), testing::HasSubstr("no space"));
}

TEST_F(SimulatedHostTest, CorruptDiskFailsTheScan) {
  host.get_disk() = {.records = {{"a", {}}}, .is_corrupt = true};
  EXPECT_THROW(host.start_process().storage.scan_prefix("", [](std::string_view, const Message&) {}), StorageError);
}

TEST_F(SimulatedHostTest, ClockSkewAffectsTimersAndWallTime) {
  host.set_options({.clock_offset = 1h, .clock_rate = 2});
  EventLoop& loop = host.start_process().loop;
  const TimePoint start = loop.get_time();
  bool has_fired = false;
  loop.schedule_timer(10s, [&] { has_fired = true; });
  ASSERT_TRUE(simulator.run_until([&] { return has_fired; }, 1min));
  EXPECT_EQ(simulator.get_time().time_since_epoch(), 5s);
  EXPECT_EQ(loop.get_time() - start, 10s);
  EXPECT_EQ(loop.get_unix_time_ms() - simulator.get_unix_time_ms(), 3'600'000);
}

TEST_F(SimulatedHostTest, FaultPointHookRunsBetweenCallbacks) {
  Platform& platform = host.start_process();
  const std::weak_ptr<int> object = host.emplace_object<std::shared_ptr<int>>(std::make_shared<int>());
  simulator.set_fault_point_hook([](SimulatedHost& target, std::string_view) { target.crash_process(); });
  platform.loop.schedule_timer(0s, [&] {
    platform.reach_fault_point("test.step");
    EXPECT_FALSE(object.expired());
  });
  platform.loop.schedule_timer(0s, [] { FAIL() << "a callback ran after the crash"; });
  simulator.run_for(1s);
  EXPECT_TRUE(object.expired());
  EXPECT_EQ(simulator.get_fault_point_count("test.step"), 1);
}

TEST_F(SimulatedHostTest, ProcessMayExitFromItsOwnCallback) {
  host.start_process().loop.schedule_timer(0s, [&] {
    host.exit_process();
    EXPECT_TRUE(host.is_running());
  });
  simulator.run_for(1s);
  EXPECT_FALSE(host.is_running());
}

}  // namespace
}  // namespace neap
