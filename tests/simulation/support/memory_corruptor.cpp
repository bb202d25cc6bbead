#include "simulation_support/memory_corruptor.h"

#include <set>

#include "task/forwarding_executor.h"

namespace neap {

void flip_bit(const Buffer& value, uint64_t bit_index) {
  Buffer(value).get_mutable_data()[bit_index / 8 % value.size()] ^= std::byte{1} << bit_index % 8;
}

std::vector<Buffer> list_record_parts(Site& site) {
  std::vector<Buffer> parts;
  for (const ReplicaStatus& replica : site.get_replica_manager().list_replicas()) {
    site.get_replica_manager().scan_records(replica.shard, "", [&parts](std::string_view /*key*/, Message value) {
      value.visit_parts([&parts](const Buffer& part) { parts.push_back(part); });
    });
  }
  std::erase_if(parts, std::mem_fn(&Buffer::empty));
  return parts;
}

class TaskValueObserver::ObservingExecutor final : public ForwardingExecutor, private ExecutorListener {
 public:
  ObservingExecutor(TaskValueObserver& observer, std::unique_ptr<Executor> executor)
      : ForwardingExecutor(*executor), observer_(observer), owned_executor_(std::move(executor)) {}

  void set_listener(ExecutorListener* listener) override {
    listener_ = listener;
    ForwardingExecutor::set_listener(listener != nullptr ? this : nullptr);
  }

  void submit_task(Task task) override {
    observer_.is_audit_value = task.is_audit;
    if (task.is_audit) {
      audit_ids_.insert(task.id);
    }
    observe_value(Role::kArguments, task.arguments);
    for (const Buffer& slot : task.slots) {
      observe_value(Role::kToken, slot);
    }
    for (const FusedFrame& frame : task.fusion.keyed_frames) {
      observe_value(Role::kArguments, frame.spec.arguments);
      for (const std::optional<Buffer>& slot : frame.slots) {
        observe_value(Role::kToken, slot.value_or(Buffer()));
      }
    }
    for (const auto* items : {&task.items, &task.fusion.items}) {
      for (const ItemSnapshot& item : *items) {
        observe_value(Role::kItem, item.body);
      }
    }
    ForwardingExecutor::submit_task(std::move(task));
  }

  void resume_task(TaskId task, ItemSnapshot snapshot) override {
    observer_.is_audit_value = audit_ids_.contains(task);
    observe_value(Role::kItem, snapshot.body);
    ForwardingExecutor::resume_task(task, std::move(snapshot));
  }

 private:
  void observe_value(Role role, const Buffer& value) const {
    if (observer_.on_value && !value.empty()) {
      observer_.on_value(role, value);
    }
  }

  void handle_task_result(TaskResult result) override {
    observer_.is_audit_value = audit_ids_.erase(result.id) > 0;
    for (const ItemWrite& write : result.writes) {
      observe_value(Role::kWrittenItem, write.body.value_or(Buffer()));
    }
    for (const Token& token : result.tokens) {
      observe_value(Role::kSentToken, token.value);
    }
    for (const KeyedToken& token : result.keyed_tokens) {
      observe_value(Role::kSentToken, token.value);
    }
    for (const ItemDelta& delta : result.deltas) {
      observe_value(Role::kDelta, delta.data);
    }
    for (const TaskOutput& output : result.outputs) {
      observe_value(Role::kOutput, output.value);
    }
    listener_->handle_task_result(std::move(result));
  }

  void handle_access_request(TaskId task, const abi::Access& access) override {
    listener_->handle_access_request(task, access);
  }
  void handle_capacity_change() override { listener_->handle_capacity_change(); }
  bool take_back_task(TaskId task) override { return listener_->take_back_task(task); }

  TaskValueObserver& observer_;
  std::unique_ptr<Executor> owned_executor_;
  ExecutorListener* listener_ = nullptr;
  std::set<TaskId> audit_ids_;
};

std::unique_ptr<Executor> TaskValueObserver::wrap_executor(std::unique_ptr<Executor> executor) {
  return std::make_unique<ObservingExecutor>(*this, std::move(executor));
}

}  // namespace neap
