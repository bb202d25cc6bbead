#include "worker/pool/run_dispatcher.h"

#include <ranges>

#include "base/assert.h"
#include "task/task_priority.h"

namespace neap::pool {
namespace {

/// Up to this weight, runs share one worker, because waking another would take longer than running them.
constexpr uint64_t kMinBatchNs = 50'000;
/// The site spends at least this long on each task, so it cannot feed N workers with tasks under N times as long.
constexpr uint64_t kSiteTaskCostNs = 2'000;
/// A move costs its task's run time and at least kMinReplayNs.
constexpr uint64_t kMinReplayNs = 200'000;
/// Copying a smaller body costs less than a block's page tables and system call.
constexpr size_t kMinOutputBlockBytes = 128U << 10U;
constexpr uint32_t kContendedRunCountPerWorker = 32;

bool can_hold_run(const Worker& worker, const Run& run) {
  return worker.successor == nullptr && worker.weight_ns + run.weight_ns <= kWorkerCapacityNs;
}

/// A weight is capped, so the task of a run with the largest weight can take milliseconds.
bool may_hold_long_run(const Worker& worker) {
  return std::max(worker.runs.front().weight_ns, worker.runs.back().weight_ns) >= kWorkerCapacityNs / 2;
}

bool is_interrupting(const Run& run) {
  const Task& task = run.task->start.task;
  return !task.is_fused() && task.followers.empty() &&
         (run.task->program->estimator.get_interrupting_microthreads() & get_microthread_bit(task.microthread)) != 0;
}

bool runs_long_backfill(const Worker* worker) {
  const Run& run = worker->runs.front();
  const Task& task = run.task->start.task;
  return worker->predecessor == nullptr && run.weight_ns == kWorkerCapacityNs && task.priority > 0 &&
         task.priority <= kMaxBackfillPriority;
}

bool may_delay_reports(const Worker* worker) {
  const auto& runs = worker->runs;
  return worker->predecessor == nullptr &&
         (runs.size() > 2 || (runs.size() == 2 && runs.back().weight_ns < kMaxReportDelayNs));
}

size_t count_queued_runs(const Worker& worker) { return worker.runs.size() - (worker.predecessor == nullptr ? 1 : 0); }

bool ends_with_queued_start(const Worker* worker) {
  return count_queued_runs(*worker) > 0 && worker->runs.back().is_start;
}

/// Returns the weight of `last_worker` and of all the workers that it waits for.
uint64_t get_chain_weight_ns(const Worker* last_worker) {
  return last_worker == nullptr ? 0 : last_worker->weight_ns + get_chain_weight_ns(last_worker->predecessor);
}

void assign_output_blocks(TaskState& state, BodyArena& arena) {
  Task& task = state.start.task;
  std::ranges::move(task.output_blocks, std::back_inserter(state.abandoned_blocks));
  task.output_blocks.clear();
  if (!task.may_use_output_blocks() || !task.followers.empty() || !state.abandoned_blocks.empty()) {
    return;
  }
  for (const auto& [access, exists, body, body_offset, omitted_tail_bytes] : task.items) {
    if (is_write(access.mode) && !is_shared_item(access.item) && body.size() >= kMinOutputBlockBytes) {
      if (std::optional<Buffer> block = arena.allocate_block(body.size())) {
        task.output_blocks.push_back({access.item, static_cast<uint32_t>(body.size()), std::move(*block)});
      }
    }
  }
  // New items may live long, so half of the blocks are kept for those that are rewritten.
  const auto& sizes = state.program->undeclared_body_sizes;
  if (const auto size = sizes.find(task.microthread);
      size != sizes.end() && size->second >= kMinOutputBlockBytes && arena.count_used_blocks() < kBodyBlockCount / 2) {
    if (std::optional<Buffer> block = arena.allocate_block(size->second)) {
      task.output_blocks.push_back({ItemId(), static_cast<uint32_t>(size->second), std::move(*block)});
    }
  }
}

}  // namespace

bool RunDispatcher::has_queued_start() const { return std::ranges::any_of(busy_workers_, ends_with_queued_start); }

bool RunDispatcher::has_long_run_on_each_core() const {
  return busy_workers_.size() >= worker_count_ && std::ranges::all_of(busy_workers_, [](const Worker* worker) {
           return worker->runs.front().weight_ns == kWorkerCapacityNs;
         });
}

bool RunDispatcher::may_preempt_backfill(const Run& run) const {
  // A reduced `worker_count_` bounds the workers' memory.
  return run.task->start.task.priority > kMaxBackfillPriority &&
         worker_count_ == workers_.get_cores().get_core_count() &&
         count_running_workers() - std::ranges::count_if(busy_workers_, runs_long_backfill) < worker_count_;
}

uint64_t RunDispatcher::get_interrupting_microthreads(const Program& program) const {
  return waiting_programs_.empty() && has_long_run_on_each_core() ? program.estimator.get_interrupting_microthreads()
                                                                  : 0;
}

bool RunDispatcher::needs_polling() const {
  return (!waiting_programs_.empty() && has_free_core()) || std::ranges::any_of(busy_workers_, may_delay_reports);
}

void RunDispatcher::queue_run(std::shared_ptr<TaskState> task) {
  Program& program = *task->program;
  if (program.waiting_runs.empty()) {
    waiting_programs_.insert(task->start.task.is_audit ? waiting_programs_.begin() : waiting_programs_.end(), &program);
  }
  const Task& next = task->start.task;
  if (!next.is_audit && next.program != last_program_) {
    contended_run_count_ =
        std::exchange(last_program_, next.program) == ProgramUid() ? 0 : kContendedRunCountPerWorker * worker_count_;
  } else if (contended_run_count_ > 0) {
    --contended_run_count_;
  }
  const uint64_t long_task_ns = contended_run_count_ > 0 ? kExclusiveTaskNs : kLongTaskNs;
  // The run times of earlier commands say nothing about the next, so no task may be queued behind one.
  const uint32_t weight_ns =
      task->is_cancelled                ? kMinCommandNs
      : program.module->runs_commands() ? kWorkerCapacityNs
      : next.is_fused() && !next.has_keyed_fusion()
          ? kWorkerCapacityNs / 2
          : std::max(program.estimator.get_weight_ns(next.microthread, 1 + next.followers.size(), long_task_ns),
                     next.is_fused() ? kWorkerCapacityNs / 2 : 0);
  program.waiting_runs.push_back({std::move(task), weight_ns});
  waiting_weight_ns_ += weight_ns;
  ++run_count_;
}

Run RunDispatcher::take_first_run(Program& program) {
  Run run = std::move(program.waiting_runs.front());
  program.waiting_runs.pop_front();
  waiting_weight_ns_ -= run.weight_ns;
  --run_count_;
  return run;
}

void RunDispatcher::dispatch_runs() {
  for (Worker* worker : busy_workers_) {
    if (worker->predecessor != nullptr && has_free_core()) {
      link_workers(worker->predecessor, nullptr);
      link_workers(nullptr, worker);
      --successor_count_;
    }
  }
  while (!waiting_programs_.empty() && dispatch_first_program()) {
  }
  for (Worker* worker : newly_busy_workers_) {
    wake_worker(*worker);
  }
  newly_busy_workers_.clear();
  for (Worker* worker : busy_workers_) {
    worker->connection.flush_commands();
  }
}

void RunDispatcher::wake_worker(Worker& worker) {
  CoreTable& cores = workers_.get_cores();
  const pid_t thread = worker.connection.get_process_id();
  const uint8_t priority = worker.runs.front().task->start.task.priority;
  const CpuClaims claims = worker.has_loaded_module && worker_count_ > 1 && may_hold_long_run(worker)
                               ? cores.compute_claims(worker.core_table_index, priority)
                               : CpuClaims();
  CpuMask cpu = 0;
  if ((worker.weight_ns >= kWorkerCapacityNs || claims.has_loop ||
       worker.runs.front().task->start.task.has_keyed_fusion()) &&
      std::cmp_greater_equal(2 * std::popcount(claims.busy_mask), worker_count_)) {
    // The CPU of this thread is the last choice among the free ones.
    cpu = cpus_.select_cpu(claims.busy_mask, ~cpus_.get_current_cpu());
    cpu = cpu != 0 ? cpu : cpus_.select_cpu(~claims.yielding_mask, ~cpus_.get_current_cpu());
  }
  // If parallel loops occupy all cores, the worker could not claim one before the end of a time slice.
  cores.set_use(worker.core_table_index, {1, 1, priority, WorkerPhase::kWaking}, cpu);
  const bool is_bound = cpus_.bind_thread(thread, cpu);
  worker.connection.flush_commands();
  if (is_bound) {
    cpus_.unbind_thread(thread);
  }
}

void RunDispatcher::release_idle_cores() {
  for (const std::weak_ptr<Worker>& entry : newly_idle_workers_) {
    if (const auto worker = entry.lock(); worker && worker->runs.empty()) {
      workers_.get_cores().set_use(worker->core_table_index, {});
    }
  }
  if (!newly_idle_workers_.empty()) {
    workers_.get_cores().wake_paused_loops();
  }
  newly_idle_workers_.clear();
}

bool RunDispatcher::dispatch_first_program() {
  Program& program = *waiting_programs_.front();
  Worker* last_worker = nullptr;
  if (!dispatch_first_run(program, last_worker)) {
    return false;
  }
  while (!program.waiting_runs.empty() && dispatch_first_run(program, last_worker)) {
  }
  waiting_programs_.pop_front();
  if (!program.waiting_runs.empty()) {
    waiting_programs_.push_back(&program);
  }
  return true;
}

bool RunDispatcher::dispatch_first_run(Program& program, Worker*& last_worker) {
  TaskState& task = *program.waiting_runs.front().task;
  Worker* suspending_worker = task.suspending_worker.lock().get();
  if (suspending_worker == nullptr && (task.is_cancelled || !program.error.empty())) {
    if (Run run = take_first_run(program); !run.task->is_cancelled) {
      on_failure_(std::move(run.task), program.error);
    }
    return true;
  }
  Worker* worker = select_worker(program.waiting_runs.front(), suspending_worker, last_worker);
  if (worker == nullptr) {
    return false;
  }
  Run run = take_first_run(program);
  const TaskId id = task.start.task.id;
  last_worker = worker;
  if (suspending_worker != nullptr) {
    task.suspending_worker.reset();
    --suspending_worker->suspended_task_count;
    if (task.is_cancelled || worker != suspending_worker) {
      suspending_worker->connection.queue_command({CommandKind::kCancelTask, kMinCommandNs}, CancelTask{id});
      append_run(*suspending_worker, {run.task, kMinCommandNs, true});
      task.replay_time_ns += std::max(task.run_time_ns, kMinReplayNs);
    }
  }
  if (task.is_cancelled) {
    return true;
  }
  if (worker == suspending_worker) {
    worker->connection.queue_command({CommandKind::kResumeTask, run.weight_ns},
                                     ResumeTask{id, task.start.answers.back().snapshot});
  } else {
    assign_output_blocks(task, *worker->body_arena);
    worker->connection.queue_command({CommandKind::kStartTask, run.weight_ns}, task.start);
    run.is_start = true;
  }
  append_run(*worker, std::move(run));
  return true;
}

Worker* RunDispatcher::select_worker(const Run& run, Worker* suspending_worker, Worker* last_worker) {
  const TaskState& task = *run.task;
  const bool may_wake_worker =
      has_free_core() || (has_long_run_on_each_core() && is_interrupting(run)) || may_preempt_backfill(run);
  const bool is_audit = task.start.task.is_audit;
  if (suspending_worker != nullptr) {
    if (suspending_worker->runs.empty()) {
      return may_wake_worker || is_audit ? suspending_worker : nullptr;
    }
    const bool may_move = !task.is_cancelled && task.replay_time_ns + task.run_time_ns <= max_replay_time_ns_;
    if (!may_move || can_hold_run(*suspending_worker, run)) {
      return suspending_worker;
    }
  }
  if (last_worker != nullptr && last_worker->successor == nullptr &&
      last_worker->weight_ns + run.weight_ns <= kMinBatchNs) {
    return last_worker;
  }
  Worker* least_loaded = nullptr;
  for (Worker* worker : task.program->workers) {
    if (!worker->runs.empty() && worker->successor == nullptr &&
        (least_loaded == nullptr || worker->weight_ns < least_loaded->weight_ns)) {
      least_loaded = worker;
    }
  }
  const bool can_share = least_loaded != nullptr && can_hold_run(*least_loaded, run);
  const bool is_site_saturated = run.weight_ns <= kSiteTaskCostNs * (busy_workers_.size() + 1);
  if (may_wake_worker && !(can_share && is_site_saturated && !may_hold_long_run(*least_loaded))) {
    return workers_.acquire_idle_worker(*task.program);
  }
  Worker* worker = can_share ? least_loaded : add_successor(*task.program);
  return worker == nullptr && is_audit ? workers_.acquire_idle_worker(*task.program) : worker;
}

Worker* RunDispatcher::add_successor(Program& program) {
  if (count_running_workers() > worker_count_ ||
      std::ranges::count(busy_workers_, &program, [](Worker* worker) { return &worker->program; }) >= worker_count_) {
    return nullptr;
  }
  Worker* predecessor = nullptr;
  uint64_t min_weight_ns = kWorkerCapacityNs;
  for (Worker* worker : busy_workers_) {
    if (worker->successor == nullptr && &worker->program != &program && get_chain_weight_ns(worker) < min_weight_ns) {
      predecessor = worker;
      min_weight_ns = get_chain_weight_ns(worker);
    }
  }
  Worker* successor = predecessor != nullptr ? workers_.acquire_idle_worker(program) : nullptr;
  if (successor != nullptr) {
    workers_.get_gates().close_gate(successor->gate);
    successor->connection.set_own_gate(successor->gate);
    link_workers(predecessor, successor);
  }
  return successor;
}

void RunDispatcher::link_workers(Worker* predecessor, Worker* successor) {
  if (predecessor != nullptr) {
    predecessor->successor = successor;
    predecessor->connection.set_successor_gate(successor != nullptr ? successor->gate : kNoGate);
  }
  if (successor != nullptr) {
    successor->predecessor = predecessor;
    if (predecessor == nullptr) {
      successor->connection.set_own_gate(kNoGate);
      workers_.get_gates().open_gate(successor->gate);
    }
  }
}

void RunDispatcher::set_weight(Worker& worker, uint64_t weight_ns) {
  sent_weight_ns_ -= std::min<uint64_t>(worker.weight_ns, kWorkerCapacityNs);
  sent_weight_ns_ += std::min<uint64_t>(weight_ns, kWorkerCapacityNs);
  worker.weight_ns = weight_ns;
}

void RunDispatcher::append_run(Worker& worker, Run run) {
  if (worker.runs.empty()) {
    NEAP_ASSERT(worker.predecessor != nullptr || has_free_core() || has_long_run_on_each_core() ||
                may_preempt_backfill(run) || run.task->start.task.is_audit);
    worker.connection.set_preempting(worker.has_loaded_module && is_interrupting(run));
    if (worker.predecessor == nullptr) {
      newly_busy_workers_.push_back(&worker);
    }
    successor_count_ += worker.predecessor != nullptr ? 1 : 0;
    busy_workers_.push_back(&worker);
  }
  set_weight(worker, worker.weight_ns + run.weight_ns);
  run_count_ += run.is_cancellation ? 0 : 1;
  worker.runs.push_back(std::move(run));
}

Run RunDispatcher::finish_run(Worker& worker) {
  Run run = std::move(worker.runs.front());
  worker.runs.pop_front();
  worker.silence_start_time.reset();
  run_count_ -= run.is_cancellation ? 0 : 1;
  set_weight(worker, worker.weight_ns - run.weight_ns);
  if (worker.runs.empty()) {
    std::erase(busy_workers_, &worker);
    if (worker.predecessor != nullptr || worker.successor != nullptr) {
      link_workers(std::exchange(worker.predecessor, nullptr), worker.successor);
      link_workers(&worker, nullptr);
      --successor_count_;
    }
    workers_.get_cores().set_use(worker.core_table_index, {1, 1});
    newly_idle_workers_.push_back(worker.weak_from_this());
    worker.idle_start_time = loop_.get_time();
  }
  return run;
}

std::vector<std::shared_ptr<TaskState>> RunDispatcher::recall_stranded_tasks(Worker& worker) {
  const TimePoint now = loop_.get_time();
  worker.silence_start_time = worker.silence_start_time.value_or(now);
  const Duration silence = now - *worker.silence_start_time;
  if (!worker.has_loaded_module || silence < Duration(kLongTaskNs) || !ends_with_queued_start(&worker)) {
    return {};
  }
  Worker* running_worker = &worker;
  while (running_worker->predecessor != nullptr) {
    running_worker = running_worker->predecessor;
  }
  // A recalled command with large inputs is slow to receive. Recalling the next one would repeat that without end.
  if (running_worker->runs.front().is_cancellation) {
    return {};
  }
  // If the worker has not begun its first command either, it waits for a core, and the next task would fare no better.
  if (!worker.connection.recall_commands(count_queued_runs(worker))) {
    return {};
  }
  std::vector<std::shared_ptr<TaskState>> tasks;
  for (Run& run : worker.runs | std::views::drop(worker.runs.size() - count_queued_runs(worker))) {
    if (std::exchange(run.is_start, false)) {
      run.is_cancellation = true;
      --run_count_;
      tasks.push_back(run.task);
    }
  }
  for (Worker* member = &worker; member != nullptr; member = member->predecessor) {
    const uint32_t weight_ns = std::exchange(member->runs.front().weight_ns, kWorkerCapacityNs);
    set_weight(*member, member->weight_ns + kWorkerCapacityNs - weight_ns);
  }
  running_worker->program.estimator.record_run_time(running_worker->runs.front().task->start.task.microthread,
                                                    silence.count());
  if (running_worker != &worker) {
    workers_.get_gates().open_gate(worker.gate);  // It answers the recalled commands, and so leaves the chain.
  }
  return tasks;
}

void RunDispatcher::remove_worker(Worker& worker) {
  std::vector<OutputBlock> writable_blocks;
  while (!worker.runs.empty()) {
    std::ranges::copy(worker.runs.front().task->start.task.output_blocks, std::back_inserter(writable_blocks));
    if (Run run = finish_run(worker); !run.is_cancellation) {
      queue_run(std::move(run.task));
    }
  }
  workers_.remove_worker(worker, std::move(writable_blocks));
}

void RunDispatcher::remove_program(Program& program) {
  while (!program.workers.empty()) {
    remove_worker(*program.workers.back());
  }
  while (!program.waiting_runs.empty()) {
    take_first_run(program);
  }
  std::erase(waiting_programs_, &program);
}

}  // namespace neap::pool
