#include "execution/lineage/attempt_replay.h"

#include <fmt/core.h>

#include "execution/task_dispatcher.h"

namespace neap {

AttemptReplay::AttemptReplay(TaskDispatcher& dispatcher, AttemptLink& link, ItemSpace& shared_items, ReplayPlan plan,
                             Callback on_complete)
    : dispatcher_(dispatcher),
      link_(link),
      plan_(std::move(plan)),
      on_complete_(std::move(on_complete)),
      memory_{shared_items, shared_items, link.get_id().program, false, link.get_info().microthread_names},
      opener_(dispatcher, link, memory_),
      completion_timer_(link.get_platform().loop) {
  dispatcher_.add_replay(*this);
}

AttemptReplay::~AttemptReplay() {
  cancel_runs();
  dispatcher_.remove_replay(*this);
}

void AttemptReplay::supply_body(const std::string& key, const Message& value) {
  plan_.supply_body(key, value);
  if (plan_.is_complete()) {
    completion_timer_.start({}, [this] { finish_replay(); });
  }
  dispatcher_.request_dispatch();
}

void AttemptReplay::inspect_state(AttemptReport& report) const {
  report.frame_count = plan_.get_remaining_count();
  if (report.probe_id != 0) {
    report.details.push_back(fmt::format("{} tasks must run again after a failover", plan_.get_remaining_count()));
  }
}

bool AttemptReplay::submit_next_task() {
  const auto index =
      !is_abandoned_ && !link_.has_failed() && opener_.open_program() ? plan_.take_ready_index() : std::nullopt;
  if (!index) {
    return false;
  }
  std::optional<LoggedTask> inputs = plan_.load_task(*index);
  if (!inputs) {
    repair_value(link_, "a logged task");
    return false;
  }
  const TaskId id = dispatcher_.allocate_task_id();
  runs_.emplace(id, Run{*index, std::move(*inputs)});
  dispatcher_.submit_replayed_task(*this, make_task(id));
  return true;
}

Task AttemptReplay::make_task(TaskId id) const {
  const LoggedTask& task = runs_.at(id).task;
  return {id,         memory_.program,    task.frame, link_.get_shard().get_id(), task.microthread, task.arguments,
          task.slots, task.declared_items};
}

TaskDescription AttemptReplay::describe_task(TaskId task) const {
  const Run& run = runs_.at(task);
  const auto answers = std::span(run.task.requested_items).first(run.request_count);
  TaskDescription description = link_.describe_task({make_task(task), {answers.begin(), answers.end()}});
  description.site_filter = {};  // The checksum verifies the result of any site.
  return description;
}

void AttemptReplay::handle_access_request(TaskId task, const abi::Access& access) {
  Run& run = runs_.at(task);
  const std::vector<ItemSnapshot>& items = run.task.requested_items;
  if (run.request_count < items.size() && items[run.request_count].access == access) {
    dispatcher_.get_executor().resume_task(task, items[run.request_count++]);
  } else {
    reject_run(run);
  }
}

void AttemptReplay::handle_task_result(TaskResult result) {
  const Run run = std::move(runs_.extract(result.id).mapped());
  const std::vector<Buffer*> outputs = list_output_bodies(result);
  const uint64_t checksum = plan_.get_checksum(run.step_index);
  if (!result.error.empty() && damage_handler_.handle_failure(run.task, result)) {
    plan_.return_ready_index(run.step_index);
  } else if (!result.error.empty() || dispatcher_.get_executor().compute_checksum(outputs) != checksum) {
    reject_run(run);
  } else {
    max_thread_count_ = std::max<size_t>(max_thread_count_, result.useful_thread_count);
    run_time_ += Duration(result.run_time_ns);
    plan_.complete_task(run.step_index, outputs);
    link_.get_platform().reach_fault_point("lineage.task_replayed");
    if (plan_.is_complete()) {
      completion_timer_.start({}, [this] { finish_replay(); });
    }
  }
}

void AttemptReplay::finish_replay() {
  if (plan_.are_records_decodable()) {
    using Seconds = std::chrono::duration<double>;
    const Platform& platform = link_.get_platform();
    platform.logger.info("replayed {} tasks of program {} in {:.2f} s; they ran for {:.2f} core-seconds", task_count_,
                         format_uid(memory_.program), Seconds(platform.loop.get_time() - start_time_).count(),
                         Seconds(run_time_).count());
    std::exchange(on_complete_, nullptr)();
  } else {
    repair_value(link_, "a record");
  }
}

void AttemptReplay::reject_run(const Run& run) {
  abandon_attempt(link_.get_microthread_name(run.task.microthread) + " gave another result on the same inputs");
}

void AttemptReplay::abandon_attempt(std::string_view reason) {
  const Platform& platform = link_.get_platform();
  platform.logger.warn("cannot recompute the items of program {}: {}", format_uid(memory_.program), reason);
  is_abandoned_ = true;
  cancel_runs();
  link_.send_to_catalog(AttemptLoss{link_.get_id()});
  platform.reach_fault_point("lineage.replay_abandoned");
}

void AttemptReplay::take_back_task(TaskId task) { plan_.return_ready_index(runs_.extract(task).mapped().step_index); }

void AttemptReplay::cancel_runs() {
  while (!runs_.empty()) {
    const TaskId task = runs_.begin()->first;
    dispatcher_.cancel_task(task);
    take_back_task(task);
  }
  opener_.close_program();
}

}  // namespace neap
