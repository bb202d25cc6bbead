// The part of FrameRunner that turns a task's result into a commit.
#include "base/assert.h"
#include "execution/frames/frame_runner.h"
#include "execution/frames/keyed_fusion_commit.h"
#include "execution/frames/site_handoff.h"
#include "execution/task_dispatcher.h"
#include "program/run_role.h"

namespace neap {
namespace {

constexpr Duration kNameWaitPollInterval = std::chrono::milliseconds(250);

}  // namespace

void FrameRunner::set_result_site(TaskId task, SiteId site, Duration run_time) {
  if (Speculator::Speculation* speculation = speculator_.find_speculation(task)) {
    speculation->remote_site = site;
  } else {
    runs_.at(task).remote_site = site;
    runs_.at(task).remote_run_time = run_time;
  }
  link_.add_task_site(site);
}

void FrameRunner::set_request_site(TaskId task, SiteId site) {
  if (const auto run = runs_.find(task); run != runs_.end()) {
    run->second.request_site = site;
  }
}

void FrameRunner::handle_task_result(TaskResult result) {
  if (Speculator::Speculation* speculation = speculator_.find_speculation(result.id)) {
    speculator_.record_result(*speculation, std::move(result));
    return;
  }
  Run& run = runs_.at(result.id);
  run.stage = Stage::kCommitting;
  fan_out_budget_.end_task(std::exchange(run.expected_fan_out, 0));
  fan_out_budget_.record_fan_out(run.frame.header.spec.microthread, result.frames.size());
  if (!result.error.empty() || link_.has_failed()) {
    if (run.is_fused) {
      record_fusion_failure(run);
      link_.get_platform().reach_fault_point("fusion.failed");
    } else if (run.followers.empty() && !damage_handler_.handle_failure(copy_task_inputs(run), result)) {
      audit_failed_run(run, /*has_result=*/false);
      link_.fail_program(std::move(result.error), result.log);
    }
    batch_sizer_.record_failure(run.frame.header.spec.microthread);
    cancel_run(run);
    return;
  }
  run.result = std::move(result);
  record_run_time(run);
  run.name_wait = name_registrar_.register_names(run.result.resolved_names, [this, &run] {
    run.name_wait_timer->start({}, [this, &run] {
      run.name_wait_timer.reset();
      dispatcher_.request_dispatch();
      link_.has_failed() ? cancel_run(run) : start_commit(run);
    });
  });
  if (run.name_wait == nullptr) {
    start_commit(run);
  } else {
    run.name_wait_timer = std::make_unique<Timer>(link_.get_platform().loop);
    poll_name_wait(run);
  }
}

void FrameRunner::poll_name_wait(Run& run) {
  run.transaction.expire_pins();
  run.name_wait_timer->start(kNameWaitPollInterval, [this, &run] { poll_name_wait(run); });
}

void FrameRunner::start_commit(Run& run) {
  // A batch during a wait for ownership would drop the task from the log, since no record refers to its outputs yet.
  const bool awaits_ownership = std::ranges::any_of(run.result.writes, [this](const ItemWrite& write) {
    return write.body && !write.is_created && !is_shared_item(write.item) && !graph_.get_items().is_owned(write.item);
  });
  if (awaits_ownership) {
    run.transaction.set_commit_handler([this, &run] { log_lineage(run); });
  } else {
    log_lineage(run);
  }
  if (run.has_keyed_fusion()) {
    run.transaction.set_commit_condition([this, &run] {
      return are_fused_frames_current(graph_, *link_.get_platform().limits, run.fusion, run.result);
    });
  }
  sample_for_audit(run);
  defer_remote_frees(run);
  advance_run(run, run.transaction.commit_result(run.result));
}

void FrameRunner::record_run_time(const Run& run) {
  const TaskResult& result = run.result;
  if (result.helper_time_ns > 0) {
    link_.get_platform().trace.add_count("parallel_helper_time_ns", result.helper_time_ns);
  }
  const Duration frame_time(result.run_time_ns / result.get_call_count());
  mean_run_time_ = (mean_run_time_.value_or(frame_time) * 7 + frame_time) / 8;
  if (const uint32_t microthread = run.frame.header.spec.microthread;
      run.remote_site == kNoSite && !is_declined(result)) {
    peak_run_times_.resize(std::max<size_t>(peak_run_times_.size(), microthread + 1));
    const Duration run_time(result.run_time_ns);
    peak_run_times_[microthread] = std::max(run_time, (peak_run_times_[microthread] * 15 + run_time) / 16);
  }
  if (run.frame.header.kind == FrameKind::kUpdate) {
    graph_.get_ready_queue().get_updates().record_frame_time(run.frame.header.spec.microthread, frame_time);
  } else if (run.frame.header.kind == FrameKind::kKeyed) {
    keyed_fusion_.record_result(run.frame, result, run.has_requested_access);
    if (run.has_keyed_fusion()) {
      return;
    }
    graph_.get_placement().record_reads(run.frame.header.anchor, run.declared_items);
  } else {
    graph_.get_read_router().record_task(run.frame.header.spec, run.declared_items, frame_time);
  }
  contention_.record_result(run.frame, result, run.declared_items, run.requested_items);
  fusion_.record_result(run.frame, result, run.has_requested_access, link_.get_platform().loop.get_time());
  if (result.writes.size() == 1 && result.writes.front().mode == AccessMode::kCommutativeWrite &&
      result.deltas.empty() && !(run.has_requested_access && is_batchable(run.frame.header))) {
    const uint32_t microthread = run.frame.header.spec.microthread;
    const bool was_cheap = batch_sizer_.is_cheap_to_repeat(microthread);
    batch_sizer_.record_success(microthread, 1 + run.followers.size(), Duration(result.run_time_ns));
    if (!was_cheap && batch_sizer_.is_cheap_to_repeat(microthread)) {
      move_suspended_runs();  // Each of them would otherwise fetch the item once more.
    }
  }
}

SiteId FrameRunner::get_result_site(const Run& run) const {
  return run.remote_site == kNoSite ? dispatcher_.get_audit_sender().get_local_site() : run.remote_site;
}

void FrameRunner::log_lineage(Run& run) {
  const std::vector<Buffer*> outputs = list_output_bodies(run.result);
  const Duration run_time(run.result.run_time_ns);
  // One preemption must not make a task ship its outputs.
  const Duration steady_time(run.result.anchor.steady_time_ns);
  const bool is_required = has_active_backup(link_.get_id());
  if (is_required ||
      ((run.has_keyed_fusion() || (run.followers.empty() && !run.is_fused)) &&
       lineage_.is_worth_logging(outputs, steady_time > Duration() ? std::min(steady_time, run_time) : run_time))) {
    // The digest is that of the whole result.
    TaskResult whole_result;
    if (!run.remote_frees.empty()) {
      whole_result = run.result;
      whole_result.writes = run.original_writes;
    }
    const TaskResult& result = run.remote_frees.empty() ? run.result : whole_result;
    TaskInputs inputs = copy_task_inputs(run);
    inputs.task.priority = is_required ? dispatcher_.compute_priority(*this) : 0;  // An active backup repeats by it.
    if (lineage_.log_task(inputs, result, outputs, get_result_site(run), link_.get_local_site()) || !is_required) {
      return;
    }
    if (compute_result_digest(result) == kNoDigest) {
      repair_value(link_, "a result");
    } else {
      link_.fail_program("the inputs of a task are too large for its backup to repeat it");
    }
  }
}

void FrameRunner::sample_for_audit(Run& run) {
  if (has_active_backup(link_.get_id())) {
    return;
  }
  const uint32_t microthread = run.frame.header.spec.microthread;
  const bool is_local = run.remote_site == kNoSite;
  const SiteId origin = get_result_site(run);
  const bool is_sampled = is_local && audit_sampler_.count_task(microthread, Duration(run.result.run_time_ns));
  const bool is_required = required_audits_.is_audit_required(origin, microthread, run.result);
  if ((!is_sampled && !is_required) || !dispatcher_.get_executor().is_auditable(memory_.program)) {
    return;
  }
  run.has_required_audit =
      is_required && required_audits_.add_audit(origin, copy_task_inputs(run), run.result, run.remote_run_time);
  if (is_sampled && run.has_required_audit) {
    audit_sampler_.reduce_debt(microthread, Duration(run.result.run_time_ns));
  } else if (is_sampled) {
    audit_sampler_.offer_task(copy_task_inputs(run), run.result);
  }
}

void FrameRunner::audit_failed_run(const Run& run, bool has_result) {
  if ((!has_result && !run.has_requested_access) || run.has_required_audit || link_.has_failed() ||
      !required_audits_.is_enabled() || !dispatcher_.get_executor().is_auditable(memory_.program)) {
    return;
  }
  const SiteId site = has_result ? run.remote_site : run.request_site;
  const SiteId origin = site == kNoSite ? dispatcher_.get_audit_sender().get_local_site() : site;
  TaskInputs inputs = copy_task_inputs(run);
  if (has_result) {
    TaskResult result = run.result;
    if (!run.remote_frees.empty()) {
      result.writes = run.original_writes;
    }
    required_audits_.add_audit(origin, inputs, result, run.remote_run_time);
    return;
  }
  inputs.requested_items.resize(run.last_request_index);  // The audit stops at that request.
  required_audits_.add_request_audit(origin, inputs, run.last_request, run.executor_time);
}

TaskInputs FrameRunner::copy_task_inputs(const Run& run) const {
  Task task = make_task(run);
  if (run.is_fused && !run.has_keyed_fusion()) {
    task.fusion = run.fusion;
    for (const Frame* sibling : run.followers) {
      task.fusion.siblings.push_back({sibling->header.id, sibling->header.spec});
    }
  }
  return {std::move(task), run.requested_items};
}

void FrameRunner::defer_remote_frees(Run& run) {
  // An invalid free then fails the program after the commit, by when a durable program may have written named items.
  if (memory_.is_durable || std::ranges::none_of(run.result.writes, &ItemWrite::is_freed)) {
    return;
  }
  run.original_writes = run.result.writes;
  std::erase_if(run.result.writes, [&](const ItemWrite& write) {
    const Item* item = write.is_freed ? graph_.get_items().find_item(write.item) : nullptr;
    const bool is_deferred =
        write.is_freed && !write.is_created && write.item.kind == ItemKind::kSingle &&
        (!graph_.get_items().is_owned(write.item) || (item != nullptr && item->has_remote_holders())) &&
        !run.transaction.has_acquired_for_write(write.item);
    if (is_deferred) {
      run.remote_frees.push_back(write.item);
    }
    return is_deferred;
  });
}

void FrameRunner::commit_run(Run& run) {
  if (auto error = dispatcher_.get_executor().check_commit(run.result)) {
    link_.fail_program(std::move(*error));
  }
  if (DataflowLedger& ledger = graph_.get_ledger(); ledger.is_enabled() && run.frame.header.kind != FrameKind::kFree) {
    ledger.record_snapshots(run.transaction.get_snapshot_checksum(), run.declared_items, run.requested_items);
    for (const FusedRead& read : run.result.fusion.reads) {
      ledger.record_snapshots(0, std::span(&run.fusion.items.at(read.item_index), 1), {});
    }
    ledger.record_changes(run.remote_frees.empty() ? run.result.writes : run.original_writes, run.result.deltas);
    if (!dispatcher_.get_executor().is_auditable(memory_.program)) {
      link_.fail_program("it runs commands, or its module was built with the SDK of 0.1.0");
    }
  }
  contention_.record_commit(run.frame, run.transaction);
  if (run.has_keyed_fusion()) {
    return commit_keyed_fusion(run);
  }
  if (is_batchable(run.frame.header)) {
    graph_.get_ready_queue().get_updates().unblock_group(run.frame);
  }
  for (const ItemId& item : run.remote_frees) {
    graph_.send_free(run.frame, item);
  }
  if (run.is_fused) {
    return_followers(run, run.result.fusion.sibling_count);
    for (Frame* sibling : std::exchange(run.followers, {})) {
      graph_.get_ledger().record_frame(*sibling, {});
      graph_.erase_frame(*sibling);
    }
    link_.get_platform().reach_fault_point("fusion.committed");
  }
  // The frames and tokens of any call in the batch can take the item to another shard.
  record_follower_writes(run);
  const uint64_t old_message_count = link_.get_uncollected_message_count();
  const bool is_keyed = run.frame.header.kind == FrameKind::kKeyed;
  const size_t token_bytes = run.result.tokens.empty() ? 0 : run.result.tokens.front().value.size();
  if (run.frame.header.kind == FrameKind::kContinuation && !run.is_fused) {
    graph_.report_item_uses(run.frame, list_item_uses(run.declared_items, run.result.writes));
  }
  commit_frame(run.frame, run.result, run.transaction.has_read_named_item());
  for (size_t index = 0; index < run.followers.size(); ++index) {
    commit_follower(*run.followers[index], std::move(run.result.followers.at(index)));
  }
  if (const uint64_t message_count = link_.get_uncollected_message_count() - old_message_count; message_count > 0) {
    join_tokens_.record_commit(run.result, token_bytes, message_count,
                               graph_.get_ready_queue().get_newest_spawned_frame(),
                               link_.get_platform().loop.get_time());
  }
  runs_.erase(runs_.find(run.id));
  if (is_keyed) {
    keyed_fusion_.record_busy_workers(runs_.size() + get_backlog_count(), dispatcher_.get_worker_count());
  }
  on_frame_removed_();
}

void FrameRunner::commit_keyed_fusion(Run& run) {
  const FusionReport& report = run.result.fusion;
  Platform& platform = link_.get_platform();
  platform.trace.add_count("keyed_fusion_count");
  platform.trace.add_count("keyed_fusion_call_count", report.call_count);
  platform.reach_fault_point("keyed_fusion.committed");
  if (report.call_count > report.anchors.size()) {
    platform.reach_fault_point("keyed_fusion.anchor_reused");
  }
  if (report.has_omitted_call) {
    platform.reach_fault_point("keyed_fusion.call_omitted");
  }
  for (uint32_t index = 0; index < report.call_count; ++index) {
    dispatcher_.count_commits(1);
  }
  run.followers.insert(run.followers.begin(), &run.frame);
  complete_fused_frames(graph_, link_, run.fusion, run.followers, run.result, run.transaction.has_read_named_item());
  keyed_fusion_.end_task();
  runs_.erase(runs_.find(run.id));
  keyed_fusion_.record_busy_workers(runs_.size() + get_backlog_count(), dispatcher_.get_worker_count());
  on_frame_removed_();
}

void FrameRunner::record_follower_writes(Run& run) {
  for (size_t index = 0; index < run.followers.size(); ++index) {
    // The leader has just stored the body, so the item is still here.
    const TaskResult result{.writes = {{run.frame.header.anchor, AccessMode::kCommutativeWrite}}};
    Transaction transaction(memory_, get_accessor(*run.followers[index]), nullptr);
    const Transaction::Status status = transaction.commit_result(result);
    NEAP_ASSERT(status == Transaction::Status::kDone || status == Transaction::Status::kFailed);
    if (status == Transaction::Status::kFailed) {
      link_.fail_program(transaction.get_error());
      return_followers(run, index);
    }
  }
}

void FrameRunner::commit_follower(Frame& frame, FollowerResult effects) {
  TaskResult result{.frames = std::move(effects.frames),
                    .tokens = std::move(effects.tokens),
                    .keyed_tokens = std::move(effects.keyed_tokens),
                    .outputs = std::move(effects.outputs)};
  commit_frame(frame, result, false);
}

void FrameRunner::commit_frame(Frame& frame, TaskResult& result, bool has_read_named_item) {
  if (frame.header.kind != FrameKind::kFree) {
    graph_.get_ledger().record_frame(frame, result);
    apply_site_choice(link_, dispatcher_.get_audit_sender().get_view(), frame, result);
    link_.record_result(frame, result, has_read_named_item);
    dispatcher_.count_commits(std::max(result.fusion.call_count, 1U));
  }
  graph_.complete_frame(frame, result);
}

Duration FrameRunner::compute_join_delay() const {
  return fetching_count_ > 0
             ? Duration()
             : join_tokens_.compute_delay(link_.get_uncollected_message_count(), link_.get_platform().loop.get_time());
}

}  // namespace neap
