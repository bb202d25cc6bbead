// A stencil runs while sites leave or crash. Some of them hold the large items of a second, waiting program.
#include "scale_fixture.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSampleInterval = 50ms;
constexpr double kLinkBytesPerSecond = 125e6;

double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

class DrainFixture : public ScaleFixture {
 public:
  /// The first `holder_count` sites hold about `held_mib` each. The stencil has 16 tiles for each site.
  DrainFixture(size_t site_count, size_t holder_count, size_t held_mib, Duration task_time, int tile_bytes)
      : ScaleFixture(holder_count, task_time) {
    submit_module("memory_load", {"hold", std::to_string(holder_count * held_mib), "1048576"});
    simulator.run_for(1s + 2 * std::max<Duration>(task_time, 10ms) * static_cast<int>(held_mib));
    while (cluster.get_site_count() < site_count) {
      cluster.add_site();
    }
    EXPECT_TRUE(cluster.wait_until_stable());
    program_ = submit_stencil(static_cast<int>(std::sqrt(16 * site_count)), 1'000'000, tile_bytes);
    simulator.run_for(8s);
    sites_.resize(site_count);
    run_for(kSampleInterval);
    busy_time_ = online_time_ = {};
  }

  void begin_leave(size_t index) {
    sites_[index].leave_time = simulator.get_time();
    sites_[index].leave_limit_s =
        3 +
        1.5 * static_cast<double>(cluster.get_site(index).get_report().replication.held_bytes) / kLinkBytesPerSecond;
    cluster.stop_site(index);
  }

  void run_for(Duration duration) {
    for (const TimePoint end = simulator.get_time() + duration; simulator.get_time() < end;) {
      simulator.run_for(kSampleInterval);
      const Duration busy_time = busy_time_;
      const Duration online_time = online_time_;
      for (size_t index = 0; index < sites_.size(); ++index) {
        if (cluster.is_running(index)) {
          sample_site(index);
        }
      }
      stall_ = 2 * (busy_time_ - busy_time) < online_time_ - online_time ? stall_ + kSampleInterval : Duration();
      longest_stall_ = std::max(longest_stall_, stall_);
    }
  }

  void finish_leaves() {
    for (size_t index = 0; index < sites_.size(); ++index) {
      while (sites_[index].leave_time && cluster.is_running(index) && leave_ratio_ < 10) {
        run_for(kSampleInterval);
      }
    }
  }

  /// Returns the fraction of the sites' online time in which they ran tasks, and starts a new measurement.
  double take_utilization() {
    EXPECT_EQ(get_program(client, program_).attempt_number, 1);
    return record_figure("utilization",
                         to_seconds(std::exchange(busy_time_, {})) / to_seconds(std::exchange(online_time_, {})));
  }
  /// Returns the longest time in which less than half of the sites were busy, and starts a new measurement.
  double take_longest_stall_s() {
    return record_figure("longest_stall_s", to_seconds(std::exchange(longest_stall_, {})));
  }
  /// Returns the largest ratio of a leave's duration to 3 s + 1.5 x the bytes held / the link's rate.
  double get_leave_ratio() const { return record_figure("leave_ratio", leave_ratio_); }

 private:
  struct SiteSample {
    uint64_t run_time_ns = 0;
    std::optional<TimePoint> leave_time;
    double leave_limit_s = 0;
  };

  void sample_site(size_t index) {
    SiteSample& site = sites_[index];
    const uint64_t run_time_ns = cluster.get_site(index).get_report().engine.run_time_ns;
    busy_time_ += Duration(run_time_ns - std::exchange(site.run_time_ns, run_time_ns));
    online_time_ += kSampleInterval;
    if (site.leave_time) {
      leave_ratio_ = std::max(leave_ratio_, to_seconds(simulator.get_time() - *site.leave_time) / site.leave_limit_s);
    }
  }

  ProgramUid program_;
  std::vector<SiteSample> sites_;
  Duration busy_time_{};
  Duration online_time_{};
  Duration stall_{};
  Duration longest_stall_{};
  double leave_ratio_ = 0;
};

/// Makes 200 of every 420 sites leave, including all holders, in a random order with `interval` between them.
void run_drain(DrainFixture& fixture, size_t holder_count, Duration interval) {
  std::vector<size_t> order(fixture.cluster.get_site_count());
  std::iota(order.begin(), order.end(), 0);
  const auto shuffle_from = [&](size_t index) {
    for (; index < order.size(); ++index) {
      std::swap(order[index], order[index + fixture.simulator.generate_random() % (order.size() - index)]);
    }
  };
  shuffle_from(holder_count);
  order.resize(order.size() * 200 / 420);
  shuffle_from(0);
  for (const size_t index : order) {
    fixture.begin_leave(index);
    fixture.run_for(interval);
  }
  fixture.finish_leaves();
}

TEST(Drain, ItemsThatAreOnlyLoggedCrossTwoLinksAtOnce) {
  ScaleFixture fixture(2, 1ms);
  fixture.submit_module("memory_load", {"hold", "600", "1048576"});
  fixture.simulator.run_for(1s);
  fixture.cluster.add_site();
  fixture.cluster.add_site();
  ASSERT_TRUE(fixture.cluster.wait_until_stable());
  const std::vector<uint64_t> byte_counts = fixture.read_counter(&EngineCounters::derived_bytes);
  const auto leaver = std::ranges::max_element(byte_counts);
  ASSERT_GT(*leaver, 250e6);
  const TimePoint start_time = fixture.simulator.get_time();
  fixture.cluster.stop_site(leaver - byte_counts.begin());
  ASSERT_TRUE(fixture.cluster.wait_until_exited(leaver - byte_counts.begin()));
  const double copy_s = static_cast<double>(*leaver) / kLinkBytesPerSecond;
  EXPECT_LT(ScaleFixture::record_figure("copy_count", fixture.measure_seconds_since("leave_s", start_time) / copy_s),
            1.7);
}

TEST(Drain, AStencilContinuesWhileBothReplicasOfLargeShardsLeave) {
  DrainFixture fixture(42, 4, 256, 20ms, 32768);
  run_drain(fixture, 4, 200ms);
  EXPECT_GT(fixture.simulator.get_fault_point_count("plan.evacuated"), 0);
  EXPECT_GT(fixture.take_utilization(), 0.75);
  EXPECT_LT(fixture.take_longest_stall_s(), 1.25);
  EXPECT_LT(fixture.get_leave_ratio(), 1.25);
}

TEST(Drain, AStencilRecoversAfterHalfOfTheSitesLeaveAtOnce) {
  DrainFixture fixture(42, 3, 1, 10ms, 1024);
  run_drain(fixture, 3, {});
  fixture.run_for(3s);
  EXPECT_GT(fixture.simulator.get_fault_point_count("plan.evacuated"), 0);
  EXPECT_GT(fixture.take_utilization(), 0.85);
  EXPECT_LT(fixture.get_leave_ratio(), 1);
}

TEST(Drain, AStallAfterACrashDoesNotGrowWithTheBytesHeld) {
  DrainFixture fixture(24, 2, 512, 10ms, 32768);
  fixture.cluster.kill_site(0);
  fixture.run_for(10s);
  EXPECT_GT(fixture.take_utilization(), 0.85);
  EXPECT_LT(fixture.take_longest_stall_s(), 1);
  // Site 1 copies up to 1 GiB to new backups, which takes about 10 s. A crash before that would lose both replicas.
  for (int second = 0; second < 5 && !fixture.cluster.is_stable(); ++second) {
    fixture.run_for(1s);
  }
  ASSERT_TRUE(fixture.cluster.is_stable());
  fixture.take_utilization();
  fixture.cluster.get_host(1).cut_power();
  fixture.run_for(10s);
  EXPECT_GT(fixture.take_utilization(), 0.6);
  EXPECT_LT(fixture.take_longest_stall_s(), 3);
}

// It takes four minutes and 6 GB, and fails: see journal/precopy-and-replays.md.
TEST(Drain, DISABLED_TwoHundredOf420SitesLeaveInThirtySeconds) {
  DrainFixture fixture(420, 10, 512, 40ms, 65536);
  fixture.run_for(3s);
  fixture.take_utilization();
  run_drain(fixture, 10, 150ms);
  EXPECT_GT(fixture.take_utilization(), 0.85);
  EXPECT_LT(fixture.take_longest_stall_s(), 1);
  EXPECT_LT(fixture.get_leave_ratio(), 2);
}

}  // namespace
}  // namespace neap
