#include "worker/pool/report_collector.h"

#include <absl/container/flat_hash_set.h>

#include <bit>
#include <ranges>

#include "task/task_checksums.h"
#include "worker/module_loader.h"
#include "worker/task_host.h"

namespace neap::pool {
namespace {

void accept_load_report(Worker& worker, ModuleLoadReport report) {
  if (report.error.empty()) {
    worker.has_loaded_module = true;
    worker.program.abi_version = report.abi_version;
    worker.program.microthread_names = std::move(report.microthread_names);
  } else {
    worker.program.error = std::move(report.error);  // The worker exits next.
  }
}

void attach_block_writes(TaskResult& result, std::span<const BlockWrite> block_writes, const Task& task,
                         BodyArena& arena) {
  // Of two blocks for an item that is declared twice, the task uses the last.
  const auto blocks = std::views::reverse(task.output_blocks);
  bool has_used_spare_block = false;
  for (const auto& [write_index, size, checksums] : block_writes) {
    ItemWrite& write = result.writes.at(write_index);
    auto block = std::ranges::find(blocks, write.item, &OutputBlock::item);
    if (block == blocks.end() && !is_shared_item(write.item) && !std::exchange(has_used_spare_block, true)) {
      block = std::ranges::find(blocks, ItemId(), &OutputBlock::item);
    }
    if (block == blocks.end() || size > block->storage.size() || checksums.size() != count_checksum_chunks(size)) {
      throw TaskError("it reported {} bytes of {} outside its output blocks", size, describe_item(write.item));
    }
    write.body = arena.truncate_block(block->storage, size);
    write.body->set_checksums(checksums);
  }
}

size_t find_undeclared_body_size(const TaskResult& result, const Task& task) {
  absl::flat_hash_set<ItemId> declared_ids;
  for (const ItemSnapshot& item : task.items) {
    if (is_write(item.access.mode)) {
      declared_ids.insert(item.access.item);
    }
  }
  size_t max_size = 0;
  for (const ItemWrite& write : result.writes) {
    if (write.body && write.body->size() > max_size && !is_shared_item(write.item) &&
        !declared_ids.contains(write.item)) {
      max_size = write.body->size();
    }
  }
  return max_size;
}

/// Checks `result`, and replaces the parts that the site knows better than the worker.
void validate_result(TaskResult& result, const Task& task, const Program& program) {
  // The next task can change an output until the site has copied it. A rollback must not be repeated for that.
  if (task.must_copy_outputs && !are_outputs_intact(result)) {
    result = make_failed_result(task, program.microthread_names, "checksum mismatch: a stray write changed an output");
    result.error_kind = TaskErrorKind::kDamage;
  }
  if (!result.error.empty()) {
    result = {.id = result.id,
              .error = std::move(result.error),
              .run_time_ns = result.run_time_ns,
              .log = std::move(result.log),
              .error_kind = result.error_kind};
    return;
  }
  check_task_result(result, program.microthread_names.size());
  if (result.followers.size() != task.followers.size()) {
    throw TaskError("it reported {} follower results for {} calls", result.followers.size(), task.followers.size());
  }
  check_fusion_report(task, result);
  if (!task.followers.empty() &&
      (!result.deltas.empty() || result.writes.size() != 1 || result.writes[0].item != task.items[0].access.item)) {
    throw TaskError("it reported a batch that changes other items than its own");
  }
  result.microthread_names.clear();
  if (task.microthread == abi::kEntryMicrothread) {
    result.microthread_names = program.microthread_names;
  }
}

}  // namespace

bool ReportCollector::collect_reports(Worker& worker, size_t max_count) {
  try {
    for (size_t count = 0; count < max_count; ++count) {
      const Message* report = worker.connection.receive_report();
      if (report == nullptr) {
        return false;
      }
      if (worker.has_loaded_module) {
        accept_outcome(worker, *report);
      } else {
        accept_load_report(worker, decode<ModuleLoadReport>(*report));
      }
    }
    return true;
  } catch (const std::exception& error) {  // DecodeError, TaskError, or std::bad_alloc for an absurd element count.
    fail_worker(worker, make_corruption_exit(error.what()));
    return false;
  }
}

Duration ReportCollector::measure_steady_time(Worker& worker, Duration run_time) {
  // The worker's CPU time does not include a command's.
  if (worker.program.module->runs_commands()) {
    return {};
  }
  // A measurement takes two system calls.
  constexpr Duration kMinMeasuredTime = std::chrono::milliseconds(2);
  worker.unmeasured_run_time += run_time;
  const std::optional<Duration> total =
      run_time >= kMinMeasuredTime ? worker.connection.measure_cpu_time() : std::nullopt;
  if (!total) {
    return {};
  }
  const double share = 1.0 * run_time / std::exchange(worker.unmeasured_run_time, {});
  const auto cpu_time = std::chrono::ceil<Duration>(share * (*total - std::exchange(worker.result_cpu_time, *total)));
  const Duration steady_time =
      preemption_filter_.filter_run_time(run_time, std::min(cpu_time, run_time), loop_.get_time().time_since_epoch());
  if (cpu_time > Duration()) {
    on_preemption_ratio_(1.0 * steady_time / std::min(cpu_time, run_time));
  }
  return steady_time;
}

void ReportCollector::accept_outcome(Worker& worker, const Message& report) {
  auto [outcome, block_writes] = decode<std::pair<RunOutcome, std::vector<BlockWrite>>>(report);
  auto* result = std::get_if<TaskResult>(&outcome);
  const auto* request = std::get_if<AccessRequest>(&outcome);
  const TaskId id = result != nullptr ? result->id : request->task;
  if (worker.runs.empty() || worker.runs.front().task->start.task.id != id) {
    throw TaskError("it reported on task {}, which was not running", id);
  }
  if (worker.runs.front().is_cancellation) {
    dispatcher_.finish_run(worker);
    return;
  }
  TaskState& task = *worker.runs.front().task;
  if (result != nullptr) {
    attach_block_writes(*result, block_writes, task.start.task, *worker.body_arena);
    validate_result(*result, task.start.task, worker.program);
    if (const size_t size = find_undeclared_body_size(*result, task.start.task);
        size > 0 || !task.start.task.output_blocks.empty()) {
      worker.program.undeclared_body_sizes[task.start.task.microthread] = size;
    }
    if (reports_site_faults_ && result->error.ends_with(std::bad_alloc().what())) {
      result->error_kind = TaskErrorKind::kSiteFault;
    }
    result->anchor.steady_time_ns = measure_steady_time(worker, Duration(result->run_time_ns)).count();
    worker.program.estimator.record_run_time(task.start.task.microthread,
                                             result->run_time_ns / result->get_call_count());
  } else {
    check_direct_access(request->access);
    check_limit("the follower count of a task that requests an access", task.start.task.followers.size(), 0);
    check_limit("the fusion plan of a task that requests an access", task.start.task.fusion.microthreads, 0);
    task.pending_request = request->access;
    task.run_time_ns = request->run_time_ns;
    task.suspending_worker = worker.weak_from_this();
    ++worker.suspended_task_count;
  }
  Run run = dispatcher_.finish_run(worker);
  if (!task.is_cancelled) {
    events_.push_back({std::move(run.task), std::move(outcome)});
  } else if (request != nullptr) {
    dispatcher_.queue_run(std::move(run.task));
  }
}

void ReportCollector::collect_exit(Worker& worker) {
  const std::weak_ptr<Worker> reference = worker.weak_from_this();
  collect_reports(worker, SIZE_MAX);
  if (!reference.expired()) {
    fail_worker(worker, worker.connection.classify_exit());
  }
}

void ReportCollector::verify_long_run(Worker& worker) {
  TaskState& task = *worker.runs.front().task;
  if (++task.observation_count > 1 && std::has_single_bit(task.observation_count) && worker.has_loaded_module &&
      !worker.program.module->runs_commands() && !are_large_inputs_intact(task.start.task, task.start.answers)) {
    fail_worker(worker, {.description = "has a damaged input"});
  }
}

void ReportCollector::fail_worker(Worker& worker, const WorkerExit& worker_exit) {
  if (!worker.has_loaded_module && !worker_exit.is_external) {
    if (worker.program.error.empty()) {
      worker.program.error = ModuleError("its initialization " + worker_exit.description).what();
    }
  } else if (!worker.runs.empty() && !worker.runs.front().is_cancellation) {
    if (!worker_exit.is_external) {
      fail_task(dispatcher_.finish_run(worker).task, worker_exit.description);
    } else if (reports_site_faults_ && !worker_exit.is_voluntary) {
      fail_task(dispatcher_.finish_run(worker).task, "its worker " + worker_exit.description);
      std::get<TaskResult>(events_.back().outcome).error_kind = TaskErrorKind::kSiteFault;
    } else if (++worker.runs.front().task->kill_count > kMaxRetryCount) {
      fail_task(dispatcher_.finish_run(worker).task,
                fmt::format("its worker {} in each of {} attempts; the task may need more memory than the machine has",
                            worker_exit.description, kMaxRetryCount + 1));
    }
  }
  dispatcher_.remove_worker(worker);
}

void ReportCollector::fail_task(std::shared_ptr<TaskState> task, std::string_view reason) {
  TaskResult result = make_failed_result(task->start.task, task->program->microthread_names, reason);
  events_.push_back({std::move(task), std::move(result)});
}

}  // namespace neap::pool
