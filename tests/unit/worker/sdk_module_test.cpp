#include "executor_fixture.h"

namespace neap {
namespace {

TEST_P(ExecutorContractTest, RunsAModuleBuiltWithTheSdk) {
  open_program(Buffer::copy_from(read_file(FIBONACCI_MODULE)));
  const auto run_entry = [&](std::string_view arguments) {
    Task task = make_task({});
    task.microthread = abi::kEntryMicrothread;
    task.arguments = Buffer::copy_from(arguments);
    return wait_for_result(submit_task(task));
  };
  EXPECT_THAT(run_entry("twelve\0"sv).error, HasSubstr("twelve"));

  const TaskResult entry = run_entry("1\0"sv);
  const FrameSpec& spec = entry.frames.at(1).spec;
  EXPECT_THAT(entry.microthread_names.at(spec.microthread), HasSubstr("compute_fibonacci"));
  Task task = make_task({});
  task.microthread = spec.microthread;
  task.arguments = spec.arguments;
  const Token token = wait_for_result(submit_task(task)).tokens.at(0);
  EXPECT_EQ(token.slot.frame_low, entry.frames[0].id.low);
  EXPECT_EQ(token.value.as_string_view(), "\1\0\0\0\0\0\0\0"sv);
}

}  // namespace
}  // namespace neap
