#include "parameters/program_queue.h"
#include "checkpoint_fixture.h"
#include "parameters/table.h"

namespace neap {
namespace {

using State = ProgramInfo::State;

/// About ten for each catalog shard.
constexpr size_t kProgramCount = 320;

class QueuedPrograms : public testing::Test {
 protected:
  Submission make_submission(std::string_view module, std::vector<std::string> arguments) const {
    return {.module_path = fmt::format("{}/{}.so", NEAP_MODULE_DIRECTORY, module), .arguments = std::move(arguments)};
  }

  /// Each chain has `step_count` tasks, so the program always has frames that wait for a worker.
  Submission make_chains(uint64_t step_count) const {
    return make_submission("long_chains", {"8", std::to_string(step_count), "1", "0", "0"});
  }

  void submit_copies(const Submission& submission) {
    while (programs.size() < kProgramCount) {
      programs.push_back(fixture.client.submit_program(submission));
    }
  }

  std::vector<ProgramUid> list_queued_programs() {
    std::vector<ProgramUid> queued = programs;
    std::erase_if(queued, [this](const ProgramUid& program) {
      return !explain_program(fixture.client, program).front().starts_with("the program is queued");
    });
    return queued;
  }

  State wait_for_state(const Submission& submission, Duration timeout) {
    return fixture.client.wait_for_program(fixture.client.submit_program(submission), timeout).state;
  }

  void expect_equal_outputs(const Submission& submission) {
    CheckpointFixture reference(CheckpointFixture::make_options(2));
    const std::string expected_output = reference.wait_for_output(reference.client.submit_program(submission));
    for (const ProgramUid& program : programs) {
      ASSERT_EQ(fixture.client.wait_for_program(program, 1h).state, State::kSucceeded);
      ASSERT_EQ(fixture.wait_for_output(program), expected_output);
    }
  }

  static SimulatedClusterOptions make_options() {
    SimulatedClusterOptions options = CheckpointFixture::make_options(7);
    options.executor.min_task_duration = options.executor.max_task_duration = 100ms;
    return options;
  }

  CheckpointFixture fixture{make_options()};
  std::vector<ProgramUid> programs;
};

TEST_F(QueuedPrograms, HaveNoTaskAndNoCheckpointWhileThePoolIsBusy) {
  submit_copies(make_chains(100'000));
  fixture.run_for(30s);
  const std::vector<ProgramUid> queued = list_queued_programs();
  EXPECT_GT(queued.size(), kProgramCount / 2);
  for (const ProgramUid& program : queued) {
    const ProgramInfo info = get_program(fixture.client, program);
    EXPECT_EQ(info.task_count, 0);
    EXPECT_EQ(info.shard_count, 0);
    EXPECT_TRUE(find_program_home(fixture.get_view(), program));
  }
  EXPECT_EQ(cancel_program(fixture.client, queued.at(0)).state, State::kCancelled);
}

TEST_F(QueuedPrograms, DelayNoEarlierDeadlineAndNoOtherProject) {
  submit_copies(make_chains(100'000));
  Submission urgent = make_chains(1);
  urgent.deadline = std::chrono::system_clock::time_point(1h);
  EXPECT_EQ(wait_for_state(urgent, 30s), State::kSucceeded);
  Submission other = make_chains(1);
  other.name = "other_project/chains";
  EXPECT_EQ(wait_for_state(other, 2min), State::kSucceeded);
}

TEST_F(QueuedPrograms, StartEventuallyBesideEndlessOnes) {
  submit_copies(make_chains(100'000));
  const size_t queued_count = list_queued_programs().size();
  parameters::max_admission_interval = 10s;
  fixture.run_for(parameters::max_admission_interval * static_cast<int>(parameters::max_unqueued_program_count + 1));
  parameters::reset_parameters();
  EXPECT_LE(list_queued_programs().size() + kCatalogShardCount / 2, queued_count);
}

TEST_F(QueuedPrograms, DoNotWaitForProgramsThatAwaitANamedItem) {
  submit_copies(make_submission("named_item_programs", {"await", "trigger"}));
  Submission producer = make_submission("named_item_programs", {"store", "trigger"});
  producer.is_durable = true;
  EXPECT_EQ(wait_for_state(producer, 1min), State::kSucceeded);
  for (const ProgramUid& program : programs) {
    ASSERT_EQ(fixture.wait_for_output(program), "trigger");
  }
}

TEST_F(QueuedPrograms, SurviveAFailoverAndTheLossOfBothReplicas) {
  Submission submission = make_chains(1);
  submission.is_verified = true;
  submit_copies(submission);
  fixture.run_for(15s);
  const std::vector<ProgramUid> queued = list_queued_programs();
  ASSERT_FALSE(queued.empty());
  fixture.cut_power(fixture.find_replicas(get_catalog_shard(queued.back())));
  expect_equal_outputs(submission);
  EXPECT_GT(fixture.count_fault_point("relocation.finished"), 0);
}

}  // namespace
}  // namespace neap
