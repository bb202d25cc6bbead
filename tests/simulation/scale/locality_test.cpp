#include "execution/frames/ready_queue.h"
#include "scale_fixture.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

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
