#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "examples/simulated_example.h"

namespace neap {
namespace {

TEST(Examples, ThePartitionsOfAnIterativeProgramStayWhereTheyWereCreated) {
  ExampleReport report = simulate_example({.name = "kmeans", .site_count = 16, .duration_s = 2});
  constexpr double kDataBytes = 128 * 4e6;
  EXPECT_GT(report.counters["affinity.frames_sent"], 0);
  EXPECT_LT(report.sent_bytes, kDataBytes / 2);
  EXPECT_GT(report.efficiency, 0.7);
}

TEST(ExamplesKnownBug, AShuffleFetchesFewBucketsTwice) {
  ExampleReport report = simulate_example({.name = "shuffle", .site_count = 16, .duration_s = 1});
  EXPECT_LT(report.counters["copied_item_count"], 1.2 * 64 * 64);
  EXPECT_GT(report.efficiency, 0.4);  // Unlimited downloads give 0.17 to 0.27.
  // One sample changes with any change of timing.
  double min_efficiency = report.efficiency;
  for (uint64_t seed = 2; seed <= 12 && min_efficiency > 0.5; ++seed) {
    min_efficiency = simulate_example({.name = "shuffle", .site_count = 16, .duration_s = 1, .seed = seed}).efficiency;
  }
  // An expected failure: journal/bugs/relaxed-speed-limits.md.
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(min_efficiency, 0.5), "min_efficiency");
}

TEST(Examples, ACholeskyFactorizationOverlapsItsReadsAndSendsNoneToBackups) {
  ExampleReport report = simulate_example({.name = "cholesky", .site_count = 8, .duration_s = 3});
  constexpr double kTileBytes = 384 * 384 * 8;
  EXPECT_LT(report.counters["sent_log_bytes"], report.counters["copied_item_count"] * kTileBytes / 4);
  EXPECT_GT(report.efficiency, 0.55);  // Frames that fetch only in their turn give 0.50 to 0.55.
}

TEST(Examples, TheChainsOfAPipelineEndTogether) {
  EXPECT_GT(simulate_example({.name = "pipeline", .site_count = 16, .duration_s = 2, .speed_ratio = 2}).efficiency,
            0.75);
}

}  // namespace
}  // namespace neap
