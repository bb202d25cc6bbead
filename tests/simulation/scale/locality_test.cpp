#include "execution/frames/ready_queue.h"
#include "scale_fixture.h"
#include "scheduler/anchor_selection.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

TEST(Locality, AThiefGetsTheTilesNextToItsOwn) {
  std::vector<AnchorTable::Load> chain;
  for (uint64_t index = 10; index < 20; ++index) {
    chain.push_back({{.index = index}, 1ms, {index - 1, index + 1}});
  }
  const auto select_indexes = [&chain](uint64_t thief_index) {
    std::vector<uint64_t> indexes;
    for (const auto& anchor : select_anchors(chain, 3ms, [&](uint64_t index) { return index == thief_index; })) {
      indexes.push_back(anchor.id.index);
    }
    return indexes;
  };
  EXPECT_THAT(select_indexes(9), testing::ElementsAre(10, 11, 12));
  EXPECT_THAT(select_indexes(20), testing::ElementsAre(19, 18, 17));
}

TEST(Locality, CheapTilesMoveOnlyWithTheirNeighbours) {
  const std::vector<AnchorTable::Load> chain{
      {{.index = 0}, 10us, {1}}, {{.index = 1}, 10ms, {0, 2}}, {{.index = 2}, 10ms, {1, 3}}, {{.index = 3}, 10us, {2}}};
  const auto is_at_receiver = [](uint64_t /*index*/) { return false; };
  EXPECT_THAT(select_anchors(chain, 2ms, is_at_receiver), testing::IsEmpty());
  const std::vector<AnchorTable::Load> half = select_anchors(chain, 10ms, is_at_receiver);
  ASSERT_EQ(half.size(), 2);
  EXPECT_EQ(half[0].id.index, 2);
  EXPECT_EQ(half[1].id.index, 3);
}

TEST(Locality, EachStepLetsOneSpawnedFrameOvertakeIt) {
  ReadyQueue queue;
  std::array<Frame, 2> creators;
  Frame step;
  step.header.kind = FrameKind::kKeyed;
  step.is_step = true;
  for (Frame& creator : creators) {
    queue.push_frame(creator);
  }
  queue.push_frame(step);
  EXPECT_EQ(&queue.pop_frame(), &creators.back());
  EXPECT_EQ(&queue.pop_frame(), &step);
  EXPECT_EQ(&queue.pop_frame(), &creators.front());
}

TEST(Locality, ShortStencilTasksShareTheirMessages) {
  constexpr int kSide = 16;
  constexpr int kStepCount = 200;
  ScaleFixture fixture(16, 1ms);
  const TimePoint start_time = fixture.simulator.get_time();
  const ProgramInfo program = fixture.client.wait_for_program(fixture.submit_stencil(kSide, kStepCount, 16384));
  EXPECT_EQ(program.task_count, kSide * kSide * kStepCount + 1);
  EXPECT_LT(fixture.measure_seconds_since("makespan_s", start_time), 4.4);  // The work takes 3.2 s.
  const std::vector<uint64_t> counts = fixture.list_message_counts();
  EXPECT_LT(std::reduce(counts.begin(), counts.end()), program.task_count * 9 / 2);
}

}  // namespace
}  // namespace neap
