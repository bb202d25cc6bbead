// Ten tasks of five minutes each, in simulated time. Only the audit of the last one may delay the program.
#include "retry_fixture.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

TEST(ChainOfLongTasks, TakesTheSumOfItsTasksWithoutAudits) {
  const Submission submission = RetryFixture::make_program("chains", 1, 10);
  RetryFixture fixture(3, 5min, 1, {.audit_fraction = 0});
  EXPECT_EQ(fixture.run_program(submission), RetryFixture::compute_expected_output(submission));
  EXPECT_LT(fixture.last_run_time, 50min + 5s);
}

TEST(ChainOfLongTasks, CommitsEveryTaskAsEarlyWithAudits) {
  RetryFixture fixture(3, 5min);
  const ProgramUid program = fixture.client.submit_program(RetryFixture::make_program("chains", 1, 10));
  fixture.cluster.get_simulator().run_for(50min + 5s);
  const uint64_t task_count = get_program(fixture.client, program).task_count;
  const ProgramInfo info = fixture.client.wait_for_program(program, 10min);
  EXPECT_EQ(info.state, ProgramInfo::State::kSucceeded);
  EXPECT_EQ(task_count, info.task_count);
}

}  // namespace
}  // namespace neap
