#include "executor_fixture.h"

namespace neap {

ItemSnapshot make_snapshot(const abi::Access& access, std::string_view body) {
  return {access, true, Buffer::copy_from(body)};
}

std::vector<std::string> get_outputs(const TaskResult& result) {
  EXPECT_EQ(result.error, "");
  std::vector<std::string> values(result.outputs.size());
  std::ranges::transform(result.outputs, values.begin(),
                         [](const auto& output) { return output.value.as_string_view(); });
  return values;
}

void ExecutorFixture::start_pool(WorkerPoolOptions options) {
  if (options.worker_executable.empty()) {
    options.worker_executable = WORKER_EXECUTABLE;
  }
  executor = create_worker_pool(loop, options);
  executor->set_listener(this);
  open_program();
}

void ExecutorFixture::start_in_process_executor() {
  executor = create_in_process_executor(loop, {.min_task_duration = 1ns, .max_task_duration = 9ns});
  executor->set_listener(this);
  open_program();
}

ProgramUid ExecutorFixture::open_program(const Buffer& code) {
  program = {next_id_++, 0};
  const Sha256Digest digest = compute_sha256(code.as_span());
  executor->add_module(digest, code);
  EXPECT_TRUE(executor->open_program(program, digest));
  return program;
}

Task ExecutorFixture::make_task(const Script& steps, std::vector<ItemSnapshot> items) {
  return {next_id_++, program, kFrameId, kShard, script::kFirst, encode_script(steps), {}, std::move(items)};
}

TaskId ExecutorFixture::submit_task(Task task) {
  const TaskId id = task.id;
  executor->submit_task(std::move(task));
  return id;
}

TaskId ExecutorFixture::submit_script(const Script& steps, std::vector<ItemSnapshot> items) {
  return submit_task(make_task(steps, std::move(items)));
}

TaskResult ExecutorFixture::run_script(const Script& steps, std::vector<ItemSnapshot> items) {
  return wait_for_result(submit_script(steps, std::move(items)));
}

void ExecutorFixture::wait_until(const std::function<bool()>& predicate) {
  // A predicate may also depend on the state of another process, which raises no event.
  for (const TimePoint deadline = loop.get_time() + 60s; !loop.run_until(predicate, 20ms);) {
    if (loop.get_time() > deadline) {
      throw std::runtime_error("the wait timed out");
    }
    // If `predicate` takes the whole interval, as a scan of /proc can, run_until() handles no event.
    std::ignore = loop.run_until([] { return false; }, 1ms);
  }
}

TaskResult ExecutorFixture::wait_for_result(TaskId task) {
  wait_until([&] { return results.contains(task) || requests.contains(task); });
  if (requests.contains(task)) {
    throw std::runtime_error("expected a result, but the task requested " + describe_item(requests[task].item));
  }
  return std::move(results.extract(task).mapped());
}

abi::Access ExecutorFixture::wait_for_request(TaskId task) {
  wait_until([&] { return results.contains(task) || requests.contains(task); });
  if (results.contains(task)) {
    throw std::runtime_error("expected a request, but the task ended: " + results[task].error);
  }
  return requests.extract(task).mapped();
}

abi::Access ExecutorFixture::answer_request(TaskId task, std::string_view body) {
  const abi::Access access = wait_for_request(task);
  executor->resume_task(task, make_snapshot(access, body));
  return access;
}

void ExecutorFixture::handle_task_result(TaskResult result) {
  const TaskId id = result.id;
  EXPECT_TRUE(results.emplace(id, std::move(result)).second);
  if (on_result) {
    on_result();
  }
}

void ExecutorFixture::handle_access_request(TaskId task, const abi::Access& access) {
  EXPECT_TRUE(requests.emplace(task, access).second);
}

void ExecutorContractTest::SetUp() {
  if (GetParam() == "pool") {
    start_pool();
  } else {
    start_in_process_executor();
  }
}

INSTANTIATE_TEST_SUITE_P(Executors, ExecutorContractTest, testing::Values("pool", "in_process"),
                         [](const auto& instance) { return instance.param; });

}  // namespace neap
