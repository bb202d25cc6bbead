#include "execution/checking/race_detector.h"

#include <gmock/gmock.h>

#include <bitset>
#include <random>

namespace neap {
namespace {

constexpr size_t kFrameCount = 60;

/// Adds a random graph up to its first race, and returns whether it has one.
bool compare_with_transitive_closure(std::mt19937_64& random) {
  constexpr std::array kModes{AccessMode::kWrite, AccessMode::kCommutativeWrite, AccessMode::kWriteRange,
                              AccessMode::kAdd32};
  RaceDetector detector;
  std::array<std::bitset<kFrameCount>, kFrameCount> ancestors;
  std::vector<abi::Access> accesses;
  const size_t edge_percent = 10 + random() % 80;
  for (size_t frame = 0; frame < kFrameCount; ++frame) {
    const auto begin = static_cast<uint32_t>(random() % 8);
    const abi::Access access{{.low = random() % 4},
                             random() % 4 == 0 ? kModes.at(random() % kModes.size()) : AccessMode::kRead,
                             begin,
                             begin + 3};
    const abi::Access later = accesses.emplace_back(normalize_access(access));
    bool has_race = false;
    std::vector<FrameId> successors;
    for (size_t other = 0; other < kFrameCount; ++other) {
      if (other < frame && !ancestors.at(frame)[other]) {
        const abi::Access& earlier = accesses[other];
        has_race |= earlier.item == later.item && is_conflict(earlier.mode, later.mode) && earlier.begin < later.end &&
                    later.begin < earlier.end;
      } else if (other > frame && random() % 100 < edge_percent) {
        successors.push_back({0, other});
        (ancestors.at(other) |= ancestors.at(frame)).set(frame);
      }
    }
    EXPECT_EQ(detector.add_frame({0, frame}, 0, std::span(&access, 1), successors).has_value(), has_race);
    if (has_race) {
      return true;
    }
  }
  return false;
}

TEST(RaceDetectorTest, AgreesWithTheTransitiveClosure) {
  std::mt19937_64 random(1);
  int racy_count = 0;
  for (int graph = 0; graph < 5000; ++graph) {
    racy_count += compare_with_transitive_closure(random) ? 1 : 0;
  }
  EXPECT_GT(racy_count, 100);
  EXPECT_LT(racy_count, 4900);
}

TEST(RaceDetectorTest, RefusesAccessesBeyondTheLimit) {
  RaceDetector detector;
  const std::vector<abi::Access> reads(1024);
  for (uint64_t frame = 0; frame < RaceDetector::kMaxAccessCount / reads.size(); ++frame) {
    ASSERT_EQ(detector.add_frame({0, frame}, 0, reads, {}), std::nullopt);
  }
  EXPECT_THAT(detector.add_frame({1, 0}, 0, std::span(reads).first(1), {}),
              testing::Optional(testing::HasSubstr("limited to 4194304 item accesses")));
}

}  // namespace
}  // namespace neap
