#include "dataflow/lineage/attempt_replay.h"

#include <fmt/core.h>

#include "dataflow/scheduling/dispatcher.h"

namespace neap {

AttemptReplay::AttemptReplay(const Context& context, const AttemptId& id, const std::string& key_prefix,
                             const RecordMap& records, ReplayPlan plan, Callback on_complete)
    : context_(context),
      plan_(std::move(plan)),
      on_complete_(std::move(on_complete)),
      link_(context.services.platform, context.services.membership, context.shard, id,
            key_prefix + AttemptLink::kKeyByte, records, [this](AttemptReport& report) { inspect_state(report); }),
      memory_{context.shared_items, context.shared_items, id.program, false, link_.get_info().microthread_names},
      opener_(context.dispatcher, link_, memory_),
      held_key_prefix_(key_prefix + kHeldMessageKeyByte),
      completion_timer_(context.services.platform.loop) {
  const auto held_records = select_records(records, held_key_prefix_);
  held_messages_.resize(std::ranges::distance(held_records));
  for (const auto& [key, value] : held_records) {
    held_messages_.at(read_key_part<size_t>(key, held_key_prefix_.size())) = decode<HeldMessage>(value);
  }
  context_.dispatcher.add_replay(*this);
  link_.send_report(0);
  if (context_.dispatcher.get_executor().get_worker_count() == 0) {
    abandon_attempt("this site has no workers");
  }
}

AttemptReplay::~AttemptReplay() {
  cancel_runs();
  context_.dispatcher.remove_replay(*this);
}

void AttemptReplay::inspect_state(AttemptReport& report) const {
  report.frame_count = plan_.get_remaining_count();
  if (report.probe_id != 0) {
    report.details.push_back(fmt::format("{} tasks must run again after a failover", plan_.get_remaining_count()));
  }
}

void AttemptReplay::hold_message(ShardId sender, const Message& message) {
  std::string key = make_record_key(held_key_prefix_, held_messages_.size());
  context_.journal.put_record(std::move(key), encode(held_messages_.emplace_back(HeldMessage{sender, message})));
  context_.services.platform.reach_fault_point("lineage.message_held");
}

std::vector<AttemptReplay::HeldMessage> AttemptReplay::take_held_messages() {
  context_.journal.erase_prefix(held_key_prefix_);
  return std::exchange(held_messages_, {});
}

bool AttemptReplay::submit_next_task() {
  const auto index =
      !is_abandoned_ && !link_.has_failed() && opener_.open_program() ? plan_.take_ready_index() : std::nullopt;
  if (!index) {
    return false;
  }
  const TaskId id = context_.dispatcher.allocate_task_id();
  const LoggedTask& task = runs_.emplace(id, Run{*index, plan_.load_task(*index)}).first->second.task;
  context_.dispatcher.submit_replayed_task(*this, {id, memory_.program, task.frame, context_.shard.get_id(),
                                                   task.microthread, task.arguments, task.slots, task.declared_items});
  return true;
}

void AttemptReplay::handle_access_request(TaskId task, const abi::Access& access) {
  Run& run = runs_.at(task);
  const std::vector<ItemSnapshot>& items = run.task.requested_items;
  if (run.request_count < items.size() && items[run.request_count].access == access) {
    context_.dispatcher.get_executor().resume_task(task, items[run.request_count++]);
  } else {
    reject_run(run);
  }
}

void AttemptReplay::handle_task_result(TaskResult result) {
  const Run run = std::move(runs_.extract(result.id).mapped());
  const std::vector<Buffer*> outputs = list_output_bodies(result);
  if (!result.error.empty() ||
      compute_checksum(outputs, context_.services.platform.limits->max_checksum_bytes) != run.task.output_checksum) {
    reject_run(run);
  } else {
    plan_.complete_task(run.step_index, outputs);
    context_.services.platform.reach_fault_point("lineage.task_replayed");
    if (plan_.get_remaining_count() == 0) {
      completion_timer_.start({}, std::move(on_complete_));
    }
  }
}

void AttemptReplay::reject_run(const Run& run) {
  abandon_attempt(link_.get_microthread_name(run.task.microthread) + " gave another result on the same inputs");
}

void AttemptReplay::abandon_attempt(std::string_view reason) {
  const Platform& platform = context_.services.platform;
  platform.logger.warn("cannot recompute the items of program {}: {}", format_uid(memory_.program), reason);
  is_abandoned_ = true;
  cancel_runs();
  context_.shard.send_message(get_catalog_shard(memory_.program), encode_shard_message(AttemptLoss{link_.get_id()}));
  platform.reach_fault_point("lineage.replay_abandoned");
}

void AttemptReplay::take_back_task(TaskId task) { plan_.return_ready_index(runs_.extract(task).mapped().step_index); }

void AttemptReplay::cancel_runs() {
  while (!runs_.empty()) {
    const TaskId task = runs_.begin()->first;
    context_.dispatcher.cancel_task(task);
    take_back_task(task);
  }
  opener_.close_program();
}

}  // namespace neap
