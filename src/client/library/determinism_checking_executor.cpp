#include "client/library/determinism_checking_executor.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "base/codec.h"
#include "task/forwarding_executor.h"
#include "worker/task_host.h"

namespace neap {
namespace {

/// Returns the first effect in which the results differ, or an empty string.
std::string describe_difference(const TaskResult& first, const TaskResult& second) {
  if (first.error != second.error) {
    return fmt::format("whether it fails ({})", second.error);
  }
  for (size_t index = 0; index < std::min(first.writes.size(), second.writes.size()); ++index) {
    const ItemWrite& write = first.writes[index];
    if (const auto& other_body = second.writes[index].body; write.body && other_body && *write.body != *other_body) {
      const auto bytes = write.body->as_span();
      return fmt::format("byte {} of {}", std::ranges::mismatch(bytes, other_body->as_span()).in1 - bytes.begin(),
                         describe_item(write.item));
    }
  }
  const auto differs = [&](auto field) { return encode(first.*field) != encode(second.*field); };
  if (differs(&TaskResult::writes) || differs(&TaskResult::deltas)) {
    return "its changes to items";
  }
  if (differs(&TaskResult::outputs)) {
    return "its output";
  }
  if (differs(&TaskResult::tokens) || differs(&TaskResult::keyed_tokens)) {
    return "the tokens that it sends";
  }
  if (differs(&TaskResult::frames)) {
    return "the frames that it creates";
  }
  return differs(&TaskResult::followers) ? "its frames, tokens or output" : "";
}

class DeterminismCheckingExecutor final : public ForwardingExecutor, private ExecutorListener {
 public:
  DeterminismCheckingExecutor(std::unique_ptr<Executor> first_executor, std::unique_ptr<Executor> repeating_executor)
      : ForwardingExecutor(*first_executor),
        first_executor_(std::move(first_executor)),
        repeating_executor_(std::move(repeating_executor)) {}

  void set_listener(ExecutorListener* listener) override {
    listener_ = listener;
    first_executor_->set_listener(listener != nullptr ? this : nullptr);
    repeating_executor_->set_listener(listener != nullptr ? this : nullptr);
  }

  bool open_program(const ProgramUid& program, const Sha256Digest& module_digest) override {
    return first_executor_->open_program(program, module_digest) &&
           repeating_executor_->open_program(program, module_digest);
  }

  void add_module(const Sha256Digest& module_digest, const Buffer& code) override {
    first_executor_->add_module(module_digest, code);
    repeating_executor_->add_module(module_digest, code);
  }

  void close_program(const ProgramUid& program) override {
    microthread_names_.erase(program);
    std::erase_if(tasks_, [&program](const auto& entry) { return entry.second.task.program == program; });
    first_executor_->close_program(program);
    repeating_executor_->close_program(program);
  }

  bool has_capacity() const override { return first_executor_->has_capacity() && repeating_executor_->has_capacity(); }
  /// Which calls a fused task makes depends on their run times.
  bool can_fuse_tasks() const override { return false; }

  void submit_task(Task task) override {
    task.perturbation = Perturbation::kZerosAndKeptStatics;
    tasks_[task.id] = {task};
    first_executor_->submit_task(std::move(task));
  }

  void resume_task(TaskId task, ItemSnapshot snapshot) override {
    tasks_.at(task).answers.back().second = snapshot;
    first_executor_->resume_task(task, std::move(snapshot));
  }

  void cancel_task(TaskId task) override {
    tasks_.erase(task);
    first_executor_->cancel_task(task);
    repeating_executor_->cancel_task(task);
  }

 private:
  struct CheckedTask {
    Task task;
    /// The requests of the first run and their answers, which the other runs get too.
    std::vector<std::pair<abi::Access, ItemSnapshot>> answers;
    size_t used_answer_count = 0;
    std::optional<TaskResult> first_result;
  };

  void handle_task_result(TaskResult result) override {
    CheckedTask& checked = tasks_.at(result.id);
    if (!checked.first_result) {
      checked.first_result = std::move(result);
    } else if (const std::string difference = describe_difference(*checked.first_result, result); !difference.empty()) {
      return fail_task(checked.task, difference);
    }
    Perturbation& perturbation = checked.task.perturbation;
    if (!checked.first_result->error.empty() || perturbation == Perturbation::kNans) {
      return deliver_result(std::move(*checked.first_result));
    }
    perturbation = perturbation == Perturbation::kLargeNumbers ? Perturbation::kNans : Perturbation::kLargeNumbers;
    checked.used_answer_count = 0;
    repeating_executor_->submit_task(checked.task);
  }

  void handle_access_request(TaskId task, const abi::Access& access) override {
    CheckedTask& checked = tasks_.at(task);
    if (!checked.first_result) {
      checked.answers.emplace_back(access, ItemSnapshot());
      listener_->handle_access_request(task, access);
    } else if (const size_t index = checked.used_answer_count++;
               index < checked.answers.size() && checked.answers[index].first == access) {
      repeating_executor_->resume_task(task, checked.answers[index].second);
    } else {
      repeating_executor_->cancel_task(task);
      fail_task(checked.task, "the items that it accesses");
    }
  }

  void handle_capacity_change() override { listener_->handle_capacity_change(); }

  void fail_task(const Task& task, std::string_view difference) {
    const TaskResult& first_result = *tasks_.at(task.id).first_result;
    record_microthread_names(task.program, first_result);
    TaskResult failure = make_failed_result(
        task, microthread_names_[task.program],
        fmt::format("two runs with the same inputs differ in {}, so it depends on uninitialized memory, on an address, "
                    "or on a static local that another task has initialized",
                    difference));
    failure.log = first_result.log;
    deliver_result(std::move(failure));
  }

  void record_microthread_names(const ProgramUid& program, const TaskResult& result) {
    if (!result.microthread_names.empty()) {
      microthread_names_[program] = result.microthread_names;
    }
  }

  void deliver_result(TaskResult result) {
    record_microthread_names(tasks_.at(result.id).task.program, result);
    tasks_.erase(result.id);
    listener_->handle_task_result(std::move(result));
  }

  std::unique_ptr<Executor> first_executor_;
  std::unique_ptr<Executor> repeating_executor_;
  ExecutorListener* listener_ = nullptr;
  std::map<ProgramUid, std::vector<std::string>> microthread_names_;
  std::map<TaskId, CheckedTask> tasks_;
};

}  // namespace

std::unique_ptr<Executor> create_determinism_checking_executor(std::unique_ptr<Executor> first_executor,
                                                               std::unique_ptr<Executor> repeating_executor) {
  return std::make_unique<DeterminismCheckingExecutor>(std::move(first_executor), std::move(repeating_executor));
}

}  // namespace neap
