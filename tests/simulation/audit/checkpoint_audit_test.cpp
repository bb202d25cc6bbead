// What a wrong result costs a program that has a checkpoint.
#include "audit_fixture.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

class WrongResult : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    ring_.is_verified = GetParam();
    fixture_.last_program = fixture_.client.submit_program(ring_);
    while (get_info().checkpoint_task_count == 0) {
      fixture_.cluster.get_simulator().run_for(1s);
    }
  }

  ProgramInfo get_info() { return get_program(fixture_.client, fixture_.last_program); }

  /// Returns the lowest task count from now until the next run or the end.
  uint64_t finish_run() {
    uint64_t min_task_count = UINT64_MAX;
    for (ProgramInfo info = get_info(); !info.has_ended() && info.attempt_number == info.rollback_count + 1;
         info = get_info()) {
      min_task_count = std::min(min_task_count, info.task_count);
      fixture_.cluster.get_simulator().run_for(100ms);
    }
    EXPECT_GT(get_info().rollback_count, 0);
    fixture_.client.wait_for_program(fixture_.last_program, 1h);
    EXPECT_EQ(fixture_.wait_for_output(fixture_.last_program), AuditFixture::compute_expected_output(ring_));
    return min_task_count;
  }

  AuditFixture fixture_{4, 0.1, 1, 50ms};
  Submission ring_ = AuditFixture::make_ring(200);
};
INSTANTIATE_TEST_SUITE_P(IsVerified, WrongResult, testing::Bool());

TEST_P(WrongResult, KeepsACheckpointThatItsSiteHasNoPartIn) {
  const uint64_t checkpoint_task_count = get_info().checkpoint_task_count;
  // A verified run gets only the new sites that are in its half of the ids.
  std::optional<size_t> faulty_index;
  fixture_.select_error = [&](size_t index, const Task& /*task*/) {
    faulty_index = index >= 4 ? faulty_index.value_or(index) : faulty_index;
    return index == faulty_index;
  };
  for (int count = 0; count < 4; ++count) {
    fixture_.cluster.add_site();
  }
  EXPECT_GE(finish_run(), checkpoint_task_count);
}

TEST_P(WrongResult, DiscardsACheckpointThatItsSiteHasAPartIn) {
  const uint64_t checkpoint_task_count = get_info().checkpoint_task_count;
  const std::vector<uint64_t> frame_counts = fixture_.read_counter(&EngineCounters::committed_frame_count);
  fixture_.break_site(std::ranges::max_element(frame_counts) - frame_counts.begin());
  EXPECT_LT(finish_run(), checkpoint_task_count);
}

}  // namespace
}  // namespace neap
