#include "placement/estimators.h"

#include <gtest/gtest.h>

namespace neap::placement {
namespace {

constexpr Parameters kParameters;

TEST(Estimators, OnlySmallerCollectionsAreDiscounted) {
  const Site site{
      .load_s = 7, .spanning_load_s = 3, .part_loads = {{1, 0.1F, 1, true}, {2, 90, 2, true}, {3, 0.1F, 4, false}}};
  Site seen = site;
  discount_smaller_collections(seen, {1, 100}, 1000, kParameters);
  EXPECT_NEAR(seen.load_s, 3 + 4 * kParameters.displaced_load_factor, 1e-3);
  EXPECT_EQ(seen.spanning_load_s, 3);
  seen = site;
  discount_smaller_collections(seen, {3, 0.1F}, 1000, kParameters);
  EXPECT_EQ(seen.load_s, 7);
}

TEST(Estimators, AWholeCollectionWithNoTimeToSpareIsNotDiscounted) {
  const auto compute_seen_load_s = [](double mean_load_s) {
    Site site{.load_s = 4, .part_loads = {{2, 0.1F, 4, false}}};
    discount_smaller_collections(site, {1, 100}, mean_load_s, kParameters);
    return site.load_s;
  };
  EXPECT_EQ(compute_seen_load_s(4.5), 4);
  EXPECT_LT(compute_seen_load_s(10), 2);
}

TEST(Estimators, OnePreemptedFrameBarelyChangesAnAnchorsWork) {
  EXPECT_LT(smooth_work_s(0.02, 5, 100, 0.02, kParameters), 0.021);
}

TEST(Estimators, AnAnchorsWorkFollowsAChangeWithinSeconds) {
  for (const auto& [parameters, round_count] : {std::pair(kParameters, 600U), {{.smoothing_time_s = 1}, 200U}}) {
    double work_s = 0.01;
    for (uint32_t round = 0; round < round_count; ++round) {
      work_s = smooth_work_s(work_s, 0.02, 1000 + round, 0.02, parameters);
    }
    EXPECT_NEAR(work_s, 0.02, 5e-4) << round_count;
  }
}

TEST(Estimators, AFewShortFramesDoNotMakeTheUnmeasuredOnesCheap) {
  Snapshot snapshot{.sites = {{}}, .anchors = {{0, 1e-5, 1e-5}, {}, {}}};
  estimate_unmeasured_work(snapshot, kParameters);
  EXPECT_EQ(snapshot.anchors[2].work_s, kParameters.default_work_s);
  snapshot.anchors = {{0, 1e-5, 1e-5}, {0, 3e-5, 3e-5}, {}};
  estimate_unmeasured_work(snapshot, kParameters);
  EXPECT_DOUBLE_EQ(snapshot.anchors[2].work_s, 2e-5);
}

TEST(Estimators, BandwidthFollowsSeveralSlowTransfersAndIgnoresOne) {
  BandwidthEstimator estimator(kParameters);
  estimator.add_transfers(50e6, 60);
  EXPECT_EQ(estimator.get_bytes_per_s(), kParameters.default_bytes_per_s);
  for (int count = 0; count < 4; ++count) {
    estimator.add_transfers(50e6, 5);
  }
  EXPECT_EQ(estimator.get_bytes_per_s(), 10e6);
}

TEST(Estimators, SpeedIsTheMedianOverPeers) {
  SpeedEstimator estimator;
  for (int count = 0; count < 10; ++count) {
    estimator.add_sample(1, 4);
  }
  EXPECT_DOUBLE_EQ(estimator.get_speed(), 2);  // The peer makes the other half of the correction.
  for (uint64_t peer = 2; peer <= 4; ++peer) {
    estimator.add_sample(peer, 0.1);
  }
  EXPECT_DOUBLE_EQ(estimator.get_speed(), 0.1);
  estimator.record_idle_time(3600, kParameters);
  EXPECT_DOUBLE_EQ(estimator.get_speed(), 1);
}

}  // namespace
}  // namespace neap::placement
