#pragma once

#include <gmock/gmock.h>

#include <map>

#include "platform/real/real_event_loop.h"
#include "test_modules.h"
#include "worker/in_process_executor.h"
#include "worker/pool/worker_pool.h"

namespace neap {

using namespace std::literals;
using testing::ElementsAre;
using testing::HasSubstr;

inline constexpr ItemId kItem{1, 1, 0, ItemKind::kSingle, 40};
inline constexpr ItemId kElement{2, 2, 5, ItemKind::kElement, 40};
inline constexpr ItemId kNamedItem{3, 3, 0, ItemKind::kNamed, 4};
inline constexpr ItemId kInputItem{4, 4, 4, ItemKind::kInput, 5};
inline constexpr ItemId kLatestItem{script::kLatestItem};
inline constexpr ShardId kShard = 41;
inline constexpr FrameId kFrameId{8, 9};
inline constexpr script::Step kSpinForever{Operation::kSpin, {}, 0, UINT64_MAX};

ItemSnapshot make_snapshot(const abi::Access& access, std::string_view body);
/// Also expects that the task succeeded.
std::vector<std::string> get_outputs(const TaskResult& result);

/// Drives an executor on a real event loop and records its events. A wait throws after a minute.
class ExecutorFixture : public testing::Test, public ExecutorListener {
 public:
  /// Both also open a program of the scripted module.
  void start_pool(WorkerPoolOptions options = {});
  void start_in_process_executor();

  /// The new program becomes `program`.
  ProgramUid open_program(const Buffer& code = read_module("scripted"));
  Task make_task(const Script& steps, std::vector<ItemSnapshot> items = {});
  TaskId submit_task(Task task);
  TaskId submit_script(const Script& steps, std::vector<ItemSnapshot> items = {});
  TaskResult run_script(const Script& steps, std::vector<ItemSnapshot> items = {});

  void wait_until(const std::function<bool()>& predicate);
  TaskResult wait_for_result(TaskId task);
  abi::Access wait_for_request(TaskId task);
  /// Waits for a request of `task` and answers it with `body`.
  abi::Access answer_request(TaskId task, std::string_view body);

  void handle_task_result(TaskResult result) override;
  void handle_access_request(TaskId task, const abi::Access& access) override;
  bool take_back_task(TaskId task) override { return on_recall && on_recall(task); }
  void handle_capacity_change() override { ++capacity_change_count; }

  RealEventLoop loop;
  std::unique_ptr<Executor> executor;
  /// The program of new tasks.
  ProgramUid program;
  /// The events that no wait has consumed.
  std::map<TaskId, TaskResult> results;
  std::map<TaskId, abi::Access> requests;
  size_t capacity_change_count = 0;
  std::function<void()> on_result;
  std::function<bool(TaskId)> on_recall;

 private:
  uint64_t next_id_ = 1;
};

/// Runs a test on both executors. The parameter is "pool" or "in_process".
class ExecutorContractTest : public ExecutorFixture, public testing::WithParamInterface<std::string> {
 public:
  void SetUp() override;
};

}  // namespace neap
