// Keeps a task from addressing a shard that was never created, since a message to it would wait forever.
//
// A shard id beyond this site's view may belong to a later view. So an event with such an id is held until the view is
// current. The handles that are then still beyond it are made invalid, which fails the program where they are used.
#pragma once

#include <map>
#include <variant>

#include "membership/membership.h"
#include "task/forwarding_executor.h"

namespace neap {

/// The caller cancels a program's tasks before it closes the program.
class ShardCheckingExecutor final : public ForwardingExecutor, private ExecutorListener {
 public:
  ShardCheckingExecutor(Executor& executor, Membership& membership)
      : ForwardingExecutor(executor), membership_(membership) {}

  void set_listener(ExecutorListener* listener) override;
  void cancel_task(TaskId task) override;

 private:
  using Event = std::variant<TaskResult, abi::Access>;

  void handle_task_result(TaskResult result) override;
  void handle_access_request(TaskId task, const abi::Access& access) override;
  bool take_back_task(TaskId task) override { return listener_->take_back_task(task); }
  void handle_capacity_change() override { listener_->handle_capacity_change(); }
  void hold_event(TaskId task, Event event);
  void release_event(TaskId task);

  Membership& membership_;
  ExecutorListener* listener_ = nullptr;
  std::map<TaskId, Event> held_events_;
};

}  // namespace neap
