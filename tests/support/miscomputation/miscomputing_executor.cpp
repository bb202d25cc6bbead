#include "miscomputation/miscomputing_executor.h"

#include <map>

#include "task/forwarding_executor.h"

namespace neap {
namespace {

class MiscomputingExecutor final : public ForwardingExecutor, private ExecutorListener {
 public:
  MiscomputingExecutor(Executor& executor, std::function<uint8_t(const Task&)> select_error)
      : ForwardingExecutor(executor), select_error_(std::move(select_error)) {
    executor.set_listener(this);
  }

  void set_listener(ExecutorListener* listener) override { listener_ = listener; }

  void submit_task(Task task) override {
    if (const uint8_t error = select_error_(task); error == kArgumentError) {
      std::string bytes(task.arguments.as_string_view());
      if (const size_t offset = bytes.find("right"); offset != std::string::npos) {
        bytes.replace(offset, 5, "wrong");
      }
      task.arguments = Buffer::copy_from(bytes);
    } else if (error != 0) {
      errors_[task.id] = error;
    }
    ForwardingExecutor::submit_task(std::move(task));
  }

 private:
  void handle_task_result(TaskResult result) override {
    if (const auto error = errors_.extract(result.id)) {
      falsify_result(result, error.mapped());
    }
    listener_->handle_task_result(std::move(result));
  }

  void handle_access_request(TaskId task, const abi::Access& access) override {
    abi::Access requested_access = access;
    if (const auto error = errors_.find(task); error != errors_.end() && error->second == kHandleError) {
      requested_access.item.directory_shard = kNoShard;
    }
    listener_->handle_access_request(task, requested_access);
  }
  void handle_capacity_change() override { listener_->handle_capacity_change(); }
  bool take_back_task(TaskId task) override { return listener_->take_back_task(task); }

  std::function<uint8_t(const Task&)> select_error_;
  ExecutorListener* listener_ = nullptr;
  std::map<TaskId, uint8_t> errors_;
};

bool falsify_value(Buffer& value, uint8_t error) {
  std::string bytes(value.as_string_view());
  if (!bytes.empty()) {
    bytes[0] = static_cast<char>(bytes[0] + error);
    value = Buffer::copy_from(bytes);
    value.add_checksums();
  }
  return !bytes.empty();
}

}  // namespace

void falsify_result(TaskResult& result, uint8_t error) {
  if (error == kHandleError) {
    for (ItemDelta& delta : result.deltas) {
      delta.item.directory_shard = kNoShard;
    }
    return;
  }
  for (ItemWrite& write : result.writes) {
    if (write.body && falsify_value(*write.body, error)) {
      return;
    }
  }
  if (!result.tokens.empty()) {
    falsify_value(result.tokens.front().value, error);
  }
}

std::unique_ptr<Executor> create_miscomputing_executor(Executor& executor,
                                                       std::function<uint8_t(const Task&)> select_error) {
  return std::make_unique<MiscomputingExecutor>(executor, std::move(select_error));
}

}  // namespace neap
