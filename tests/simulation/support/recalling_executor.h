#pragma once

#include <map>

#include "platform/event_loop.h"
#include "task/forwarding_executor.h"

namespace neap {

/// Queues a quarter of the tasks for up to 500 ms, and then offers them back to the listener, as a worker pool does
/// with the tasks behind a long one. It increments `recall_count` for each task that the listener takes.
class RecallingExecutor final : public ForwardingExecutor {
 public:
  RecallingExecutor(Executor& executor, EventLoop& loop, uint64_t& recall_count)
      : ForwardingExecutor(executor), loop_(loop), recall_count_(recall_count) {}

  void set_listener(ExecutorListener* listener) override { ForwardingExecutor::set_listener(listener_ = listener); }

  void submit_task(Task task) override {
    if (loop_.generate_random() % 4 != 0) {
      return ForwardingExecutor::submit_task(std::move(task));
    }
    timers_.try_emplace(task.id, loop_)
        .first->second.start(std::chrono::milliseconds(loop_.generate_random() % 500), [this, task] {
          if (listener_->take_back_task(task.id)) {
            ++recall_count_;
          } else {
            ForwardingExecutor::submit_task(task);
          }
          listener_->handle_capacity_change();
        });
  }

  void cancel_task(TaskId task) override {
    timers_.erase(task);
    ForwardingExecutor::cancel_task(task);
  }

 private:
  EventLoop& loop_;
  uint64_t& recall_count_;
  ExecutorListener* listener_ = nullptr;
  std::map<TaskId, Timer> timers_;
};

}  // namespace neap
