#include "audit/repeating_executor.h"

#include <fmt/core.h>

namespace neap {
namespace {

using namespace std::chrono_literals;

/// Repetitions take about one part in this many of a busy site's time, at most.
constexpr int kDelayFactor = 10;
constexpr Duration kMaxDelay = 1s;
constexpr Duration kMinTimeout = 10s;
constexpr int kMaxSlowdown = 20;
constexpr Duration kMinOverdueTime = 1s;
constexpr int kOverdueSlowdown = 4;
constexpr Duration kOverduePollInterval = 20ms;
constexpr Duration kPreemptionPollInterval = 10ms;
/// Longer than the gap between the audits of large items, since a new worker first has to fault in its memory.
constexpr Duration kIdleGroupTimeout = 15s;
constexpr size_t kMaxOpenGroupCount = 4;

}  // namespace

Duration compute_repetition_timeout(uint64_t run_time_ns) { return kMinTimeout + kMaxSlowdown * Duration(run_time_ns); }

RepeatingExecutor::RepeatingExecutor(Executor& executor, EventLoop& loop, EngineCounters& counters,
                                     CatalogRequester send_request, RepetitionHost host)
    : ForwardingExecutor(executor),
      loop_(loop),
      counters_(counters),
      send_request_(std::move(send_request)),
      host_(std::move(host)) {}

void RepeatingExecutor::set_listener(ExecutorListener* listener) {
  listener_ = listener;
  ForwardingExecutor::set_listener(this);
}

void RepeatingExecutor::add_repetition(Repetition repetition) {
  queue_.push_back(std::move(repetition));
  begin_next_run();
}

void RepeatingExecutor::cancel_repetitions() {
  queue_.clear();
  if (run_) {
    run_->repetition.on_result = [](auto&&...) {};
    finish_run(std::nullopt);
  }
}

void RepeatingExecutor::begin_next_run() {
  if (run_) {
    return;
  }
  if (queue_.empty()) {
    close_timer_.start(kIdleGroupTimeout, [this] { close_worker_groups(); });
    return;
  }
  close_timer_.cancel();
  Run& run = run_.emplace(Run{std::move(queue_.front())});
  queue_.pop_front();
  run.inputs = decode<TaskInputs>(run.repetition.task.inputs);
  run.inputs.task.id = ++last_task_id_;
  run.inputs.task.is_audit = true;
  run.inputs.task.perturbation = run.repetition.perturbation.value_or(Perturbation::kNone);
  Duration delay{};
  if (run.repetition.perturbation) {
    close_worker_groups();
  } else if (run.repetition.required_id == 0 && !host_.has_idle_worker()) {
    delay = kDelayFactor * Duration(run.repetition.task.run_time_ns) / std::max(get_worker_count(), 1U);
  }
  if (run.repetition.is_awaited()) {
    capacity_timer_.start(std::max(last_result_time_ + kMaxDelay - loop_.get_time(), kOverduePollInterval), [this] {
      run_->ignores_capacity = true;
      submit_if_ready();
    });
  } else if (run.repetition.on_preemption) {
    capacity_timer_.start({}, [this] { poll_preemption(); });
  }
  run_timer_.start(std::min(delay, kMaxDelay), [this] {
    run_->is_due = true;
    run_timer_.start(compute_repetition_timeout(run_->repetition.task.run_time_ns), [this] { abandon_run(); });
    submit_if_ready();
  });
}

void RepeatingExecutor::submit_if_ready() {
  if (!run_ || run_->is_submitted || run_->is_fetching_module || (!run_->ignores_capacity && !has_capacity())) {
    return;
  }
  if (open_worker_group()) {
    run_->is_submitted = true;
    start_overdue_timer();
    load_timer_.start(kOverduePollInterval, [this] { poll_module_load(); });
    submit_task(run_->inputs.task);
  } else {
    fetch_module();
  }
}

void RepeatingExecutor::start_overdue_timer() {
  run_->start_time = loop_.get_time();
  if (!run_->repetition.perturbation) {
    overdue_timer_.start(kMinOverdueTime + kOverdueSlowdown * Duration(run_->repetition.task.run_time_ns),
                         [this] { poll_overdue_run(); });
  }
}

// The task's run time does not include the module's initializers, which may take any time.
void RepeatingExecutor::poll_module_load() {
  if (is_loading_module(run_->inputs.task.get_worker_group())) {
    run_timer_.start(compute_repetition_timeout(run_->repetition.task.run_time_ns), [this] { abandon_run(); });
    start_overdue_timer();
  }
  load_timer_.start(kOverduePollInterval, [this] { poll_module_load(); });
}

void RepeatingExecutor::poll_overdue_run() {
  run_->is_overdue = true;
  if (run_->repetition.required_id == 0 && !has_capacity() && host_.has_ready_frames()) {
    abandon_run();
  } else {
    overdue_timer_.start(kOverduePollInterval, [this] { poll_overdue_run(); });
  }
}

void RepeatingExecutor::poll_preemption() {
  if (has_capacity() || (run_->is_submitted && !host_.has_ready_frames())) {
    capacity_timer_.start(kPreemptionPollInterval, [this] { poll_preemption(); });
    return;
  }
  run_->repetition.on_result = [handler = std::move(run_->repetition.on_preemption)](auto&&...) mutable { handler(); };
  finish_run(std::nullopt);
}

void RepeatingExecutor::abandon_repetition(uint64_t required_id) {
  if (run_ && run_->repetition.required_id == required_id) {
    finish_run(std::nullopt);
  }
}

void RepeatingExecutor::abandon_run() {
  if (run_->is_overdue) {
    report_wasted_run(fmt::format("the audit of a task of {} ms had not ended after {} ms",
                                  Duration(run_->repetition.task.run_time_ns) / 1ms,
                                  (loop_.get_time() - run_->start_time) / 1ms));
  }
  finish_run(std::nullopt);
}

void RepeatingExecutor::report_wasted_run(const std::string& reason) {
  // A perturbation may make an impure module fail on a healthy site.
  if (!run_->repetition.perturbation) {
    host_.on_wasted_run(run_->start_time, loop_.get_time() - run_->start_time, reason);
  }
}

bool RepeatingExecutor::open_worker_group() {
  const ProgramUid group = run_->inputs.task.get_worker_group();
  if (std::ranges::count(open_groups_, group) > 0) {
    return true;
  }
  if (!open_program(group, run_->repetition.task.module_digest)) {
    return false;
  }
  open_groups_.push_back(group);
  if (open_groups_.size() > kMaxOpenGroupCount) {
    close_program(open_groups_.front());
    open_groups_.pop_front();
  }
  return true;
}

void RepeatingExecutor::close_worker_groups() {
  for (const ProgramUid& group : std::exchange(open_groups_, {})) {
    close_program(group);
  }
}

void RepeatingExecutor::fetch_module() {
  run_->is_fetching_module = true;
  send_request_(catalog::GetModule{run_->inputs.task.program}, [this,
                                                                task = last_task_id_](const catalog::Reply& reply) {
    if (!is_current(task)) {
      return;
    }
    run_->is_fetching_module = false;
    if (const auto* module = std::get_if<catalog::ItemReply>(&reply); module != nullptr && module->value.is_intact()) {
      add_module(run_->repetition.task.module_digest, module->value);
    }
    open_worker_group() ? submit_if_ready() : finish_run(std::nullopt);
  });
}

void RepeatingExecutor::handle_capacity_change() {
  if (run_ && run_->is_due) {
    submit_if_ready();
  }
  listener_->handle_capacity_change();
  if (run_ && host_.has_idle_worker()) {
    submit_if_ready();
  }
}

void RepeatingExecutor::handle_access_request(TaskId task, const abi::Access& access) {
  if (!is_current(task)) {
    listener_->handle_access_request(task, access);
    return;
  }
  const std::vector<ItemSnapshot>& items = run_->inputs.requested_items;
  if (run_->request_count < items.size() && items[run_->request_count].access == access) {
    resume_task(task, items[run_->request_count++]);
  } else {
    // The run has diverged from the origin's. Runs that diverge at the same request count as equal.
    finish_run(compute_digest(encode(std::pair(run_->request_count, access))));
  }
}

void RepeatingExecutor::handle_task_result(TaskResult result) {
  if (!is_current(result.id)) {
    last_result_time_ = loop_.get_time();
    listener_->handle_task_result(std::move(result));
    return;
  }
  run_->is_submitted = false;
  counters_.audit_run_time_ns += result.run_time_ns;
  if (!result.error.empty() && result.error_kind == TaskErrorKind::kSiteFault) {
    report_wasted_run(result.error);
  }
  const uint64_t digest = result.error.empty() ? compute_result_digest(result) : kNoDigest;
  finish_run(digest != kNoDigest ? std::optional(digest) : std::nullopt, std::move(result));
}

void RepeatingExecutor::finish_run(std::optional<uint64_t> digest, TaskResult result) {
  Run run = *std::exchange(run_, std::nullopt);
  run_timer_.cancel();
  overdue_timer_.cancel();
  load_timer_.cancel();
  capacity_timer_.cancel();
  if (run.is_submitted) {
    cancel_task(run.inputs.task.id);
    close_worker_groups();  // Only this stops a running task.
  }
  run.repetition.on_result(digest, std::move(result));
  begin_next_run();
}

}  // namespace neap
