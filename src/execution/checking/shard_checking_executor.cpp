#include "execution/checking/shard_checking_executor.h"

namespace neap {
namespace {

ShardId get_shard(const ItemId& item) { return item.directory_shard; }
ShardId get_shard(const SlotId& slot) { return slot.shard; }
void invalidate_handle(ItemId& item) { item.directory_shard = kNoShard; }
void invalidate_handle(SlotId& slot) { slot = {}; }

template <class Visitor>
void visit_handles(TaskResult& result, const Visitor& visit_handle) {
  const auto visit_items = [&](auto& uses) {
    for (auto& use : uses) {
      visit_handle(use.item);
    }
  };
  const auto visit_call_effects = [&](auto& effects) {
    for (NewFrame& frame : effects.frames) {
      visit_items(frame.spec.accesses);
    }
    for (Token& token : effects.tokens) {
      visit_handle(token.slot);
    }
    for (KeyedToken& token : effects.keyed_tokens) {
      visit_handle(token.anchor);
      visit_items(token.spec.accesses);
    }
  };
  visit_call_effects(result);
  std::ranges::for_each(result.followers, visit_call_effects);
  visit_items(result.writes);
  visit_items(result.deltas);
}

}  // namespace

void ShardCheckingExecutor::set_listener(ExecutorListener* listener) {
  listener_ = listener;
  ForwardingExecutor::set_listener(this);
}

void ShardCheckingExecutor::cancel_task(TaskId task) {
  if (const auto event = held_events_.extract(task); !event || std::holds_alternative<abi::Access>(event.mapped())) {
    ForwardingExecutor::cancel_task(task);
  }
}

void ShardCheckingExecutor::handle_task_result(TaskResult result) {
  ShardId max_shard = kNoShard;
  visit_handles(result, [&max_shard](const auto& handle) { max_shard = std::max(max_shard, get_shard(handle)); });
  if (const TaskId task = result.id; max_shard >= membership_.get_view().next_shard_id) {
    hold_event(task, std::move(result));
  } else {
    listener_->handle_task_result(std::move(result));
  }
}

void ShardCheckingExecutor::handle_access_request(TaskId task, const abi::Access& access) {
  if (get_shard(access.item) >= membership_.get_view().next_shard_id) {
    hold_event(task, access);
  } else {
    listener_->handle_access_request(task, access);
  }
}

void ShardCheckingExecutor::hold_event(TaskId task, Event event) {
  held_events_.emplace(task, std::move(event));
  membership_.synchronize_view([this, task] { release_event(task); });
}

void ShardCheckingExecutor::release_event(TaskId task) {
  const auto event = held_events_.extract(task);
  if (!event) {
    return;
  }
  const auto check_handle = [next_shard_id = membership_.get_view().next_shard_id](auto& handle) {
    if (get_shard(handle) >= next_shard_id) {
      invalidate_handle(handle);
    }
  };
  if (auto* access = std::get_if<abi::Access>(&event.mapped())) {
    check_handle(access->item);
    listener_->handle_access_request(task, *access);
  } else {
    auto& result = std::get<TaskResult>(event.mapped());
    visit_handles(result, check_handle);
    listener_->handle_task_result(std::move(result));
  }
  listener_->handle_capacity_change();
}

}  // namespace neap
