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
    int elapsed_s = 0;
    while (fixture_.cluster.get_simulator().get_fault_point_count("checkpoint.committed") < (GetParam() ? 2 : 1)) {
      fixture_.cluster.get_simulator().run_for(1s);
      ASSERT_LT(++elapsed_s, 25) << "a later checkpoint may be the second of one run";
    }
  }

  ProgramInfo get_info() { return get_program(fixture_.client, fixture_.last_program); }

  /// Returns whether the program has had to start a run from its entry frame again.
  bool finish_program() {
    fixture_.client.wait_for_program(fixture_.last_program, 1h);
    EXPECT_GT(get_info().rollback_count, 0);
    EXPECT_EQ(fixture_.wait_for_output(fixture_.last_program), AuditFixture::compute_expected_output(ring_));
    return fixture_.cluster.get_simulator().get_fault_point_count("attempt.restarted") > 0;
  }

  AuditFixture fixture_{4, 0.1, 1, 50ms};
  Submission ring_ = AuditFixture::make_ring(200);
};
INSTANTIATE_TEST_SUITE_P(IsVerified, WrongResult, testing::Bool());

TEST_P(WrongResult, KeepsACheckpointThatItsSiteHasNoPartIn) {
  std::optional<size_t> faulty_index;
  fixture_.select_error = [&](size_t index, const Task& /*task*/) {
    faulty_index = index >= 4 ? faulty_index.value_or(index) : faulty_index;
    return index == faulty_index;
  };
  for (int count = 0; count < 4; ++count) {
    fixture_.cluster.add_site();
  }
  EXPECT_FALSE(finish_program());
}

TEST_P(WrongResult, DiscardsACheckpointThatItsSiteHasAPartIn) {
  const std::vector<uint64_t> frame_counts = fixture_.read_counter(&EngineCounters::committed_frame_count);
  fixture_.break_site(std::ranges::max_element(frame_counts) - frame_counts.begin());
  fixture_.wait_for_fault_point("attempt.restarted");
  EXPECT_EQ(fixture_.cluster.get_simulator().get_fault_point_count("run.finished"), 0) << "no comparison has caused it";
  EXPECT_TRUE(finish_program());
}

}  // namespace
}  // namespace neap
