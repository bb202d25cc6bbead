// Pools in which some sites are 30 ms from the others.
#include "membership/site_profile.h"
#include "scale_fixture.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

const HostOptions kDistantHost{.latency = 14500us, .link_mbit = 100};

class MixedPool : public ScaleFixture {
 public:
  MixedPool(size_t near_count, size_t distant_count, Duration task_time, uint64_t seed)
      : ScaleFixture(near_count, task_time, seed) {
    for (size_t count = 0; count < distant_count; ++count) {
      cluster.get_host(cluster.add_site()).set_options(kDistantHost);
    }
    EXPECT_TRUE(cluster.wait_until_stable());
    simulator.run_for(3s);
    EXPECT_TRUE(cluster.wait_until_stable());
  }

  double measure_stencil_s(int side, int step_count) {
    const TimePoint start_time = simulator.get_time();
    wait_for_output(submit_stencil(side, step_count, 32768));
    return measure_seconds_since("stencil_s", start_time);
  }

  double measure_phases_s(int width, int phase_count) {
    const TimePoint start_time = simulator.get_time();
    wait_for_output(submit_module("hashing_tasks", {"phases", std::to_string(width), std::to_string(phase_count)}));
    return measure_seconds_since("phases_s", start_time);
  }
};

TEST(DistantSites, AreKnownToAllAndBackNoTasksOfNearOnes) {
  MixedPool pool(12, 3, 1ms, 1);
  const View& view = pool.cluster.get_site(0).get_view();
  std::map<SiteId, bool> is_distant;
  for (size_t index = 0; index < 15; ++index) {
    is_distant[pool.cluster.get_site(index).get_report().process.site] = index >= 12;
  }
  for (const auto& [first, first_info] : view.sites) {
    for (const auto& [second, second_info] : view.sites) {
      EXPECT_TRUE(first == second || (estimate_round_trip(first_info, second_info) >= kMinDistantRoundTrip) ==
                                         (is_distant[first] || is_distant[second]));
    }
  }
  for (const auto& [shard, config] : view.shards) {
    EXPECT_FALSE(config.kind == ShardKind::kRecomputable && !is_distant[config.primary.site] &&
                 is_distant[config.backup.site]);
  }
}

class DistantSiteCost : public testing::TestWithParam<uint64_t> {};

TEST_P(DistantSiteCost, IsUnderFivePercentOfAStencilWithShortRounds) {
  const double near_s = MixedPool(3, 0, 3ms, GetParam()).measure_stencil_s(4, 2400);
  EXPECT_LT(MixedPool(3, 1, 3ms, GetParam()).measure_stencil_s(4, 2400), 1.05 * near_s);
  EXPECT_LT(MixedPool(3, 3, 3ms, GetParam()).measure_stencil_s(4, 2400), 1.05 * near_s);
}

TEST_P(DistantSiteCost, IsAGainForAStencilWithLongRounds) {
  const double near_s = MixedPool(3, 0, 200ms, GetParam()).measure_stencil_s(6, 30);
  EXPECT_LT(MixedPool(3, 3, 200ms, GetParam()).measure_stencil_s(6, 30), 0.9 * near_s);
}

TEST_P(DistantSiteCost, IsSmallForShortPhases) {
  for (const auto& [width, task_time] : {std::pair(6, 3ms), {96, 3ms}, {12, 20ms}}) {
    SCOPED_TRACE(fmt::format("{} tasks of {} ms", width, task_time.count()));
    const auto phase_count = static_cast<int>(60s / task_time / width);
    const double near_s = MixedPool(3, 0, task_time, GetParam()).measure_phases_s(width, phase_count);
    EXPECT_LT(MixedPool(3, 1, task_time, GetParam()).measure_phases_s(width, phase_count), 1.1 * near_s);
    EXPECT_LT(MixedPool(3, 3, task_time, GetParam()).measure_phases_s(width, phase_count), 1.2 * near_s);
  }
}

TEST_P(DistantSiteCost, IsAGainForLongPhases) {
  const double near_s = MixedPool(3, 0, 200ms, GetParam()).measure_phases_s(48, 10);
  EXPECT_LT(MixedPool(3, 3, 200ms, GetParam()).measure_phases_s(48, 10), 0.7 * near_s);
}

INSTANTIATE_TEST_SUITE_P(Seeds, DistantSiteCost, testing::Range<uint64_t>(1, 4));

}  // namespace
}  // namespace neap
