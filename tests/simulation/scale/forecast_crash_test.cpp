// The cost of crashes in a busy pool whose sites each hold about 95 MB of tiles.
#include "forecast_executor.h"
#include "scale_fixture.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

/// The intervals between the commits of one program.
struct CommitGaps {
  const Simulator* simulator = nullptr;
  ProgramUid program;
  TimePoint last_commit_time;
  Duration max_gap{};
};

class GapRecordingExecutor final : public ForwardingExecutor {
 public:
  GapRecordingExecutor(std::unique_ptr<Executor> executor, CommitGaps& gaps)
      : ForwardingExecutor(*executor), executor_(std::move(executor)), gaps_(gaps) {}

  void submit_task(Task task) override {
    last_program_ = task.program;
    ForwardingExecutor::submit_task(std::move(task));
  }

  std::optional<std::string> check_commit(const TaskResult& result) override {
    if (last_program_ == gaps_.program) {
      const TimePoint now = gaps_.simulator->get_time();
      gaps_.max_gap = std::max(gaps_.max_gap, now - std::exchange(gaps_.last_commit_time, now));
    }
    return ForwardingExecutor::check_commit(result);
  }

 private:
  std::unique_ptr<Executor> executor_;
  CommitGaps& gaps_;
  ProgramUid last_program_;
};

/// Replaces a killed site 12 times, and returns the mean stall of a forecast that spans half of the pool.
double measure_mean_stall_s(bool flushes_frequently, Duration crash_interval) {
  constexpr int kSiteCount = 20;
  constexpr int kCrashCount = 12;
  ForecastBodies bodies(10'000'000, 30'000);
  CommitGaps gaps;
  SimulatedClusterOptions options{
      .seed = static_cast<uint64_t>(GTEST_FLAG_GET(random_seed)), .site_count = kSiteCount, .executor = {}};
  options.host.link_mbit = 480;
  options.host.trade_offs.flushes_frequently = flushes_frequently;
  options.wrap_executor = [&](Executor& executor, EventLoop& loop) {
    return std::make_unique<GapRecordingExecutor>(std::make_unique<ForecastExecutor>(executor, loop, bodies, 1), gaps);
  };
  ScaleFixture fixture(options);
  gaps.simulator = &fixture.simulator;
  gaps.program = fixture.submit_module("storm_ensemble", {"1", "10", "10", "20000", "1"});
  for (int index = 0; index < 16; ++index) {
    fixture.submit_module("storm_ensemble",
                          {"1", index < 4 ? "5" : "2", index < 4 ? "4" : "2", "20000", std::to_string(index)});
  }
  fixture.simulator.run_for(30s);
  fixture.measure_utilization(20s);

  double run_time_ns = 0;
  Duration total_stall{};
  Duration max_stall{};
  for (int index = 0; index < kCrashCount; ++index) {
    fixture.cluster.kill_site(index);
    fixture.cluster.add_site();
    gaps.max_gap = {};
    run_time_ns -= fixture.sum_counter(&EngineCounters::run_time_ns);
    fixture.simulator.run_for(crash_interval);
    run_time_ns += fixture.sum_counter(&EngineCounters::run_time_ns);
    total_stall += gaps.max_gap;
    max_stall = std::max(max_stall, gaps.max_gap);
  }
  EXPECT_EQ(fixture.simulator.get_fault_point_count("attempt.restarted"), 0);
  ScaleFixture::record_figure("utilization_with_crashes",
                              run_time_ns * 1ns / (crash_interval * kCrashCount * kSiteCount));
  ScaleFixture::record_figure("max_stall_s", std::chrono::duration<double>(max_stall).count());
  return ScaleFixture::record_figure("mean_stall_s", std::chrono::duration<double>(total_stall).count() / kCrashCount);
}

/// Each takes a minute. --gtest_random_seed selects the seed.
TEST(ForecastCrash, DefaultFlushes) { EXPECT_LT(measure_mean_stall_s(false, 10s), 6); }
TEST(ForecastCrash, FrequentFlushes) { EXPECT_LT(measure_mean_stall_s(true, 10s), 4); }

}  // namespace
}  // namespace neap
