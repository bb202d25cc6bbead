#include "audit/repeating_executor.h"

#include <fmt/core.h>

#include "parameters/repetition.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

/// Repetitions take about one part in this many of a busy site's time, at most.
constexpr int kDelayFactor = 10;
constexpr Duration kMinTimeout = 10s;
constexpr int kMaxSlowdown = 20;
constexpr Duration kMinOverdueTime = 1s;
constexpr int kOverdueSlowdown = 4;
constexpr Duration kOverduePollInterval = 20ms;
constexpr Duration kPreemptionPollInterval = 10ms;
/// A frame waits for this fraction of the work that a preemption would lose, since an idle site may steal it.
constexpr int kPreemptionDelayDivisor = 16;
/// Longer than the gap between the audits of large items, since a new worker first has to fault in its memory.
constexpr Duration kIdleGroupTimeout = 15s;
constexpr size_t kMaxOpenGroupCount = 4;
/// An awaited repetition waits for another one only if that is shorter than either of these.
constexpr Duration kMinOvertakenTime = 250ms;
constexpr int kOvertakingFactor = 4;
constexpr Duration kProgramPollInterval = 1s;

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

bool RepeatingExecutor::may_begin_run(const ProgramUid& program, uint64_t run_time_ns, bool is_awaited) const {
  const Duration min_time = std::max(kMinOvertakenTime, kOvertakingFactor * Duration(run_time_ns));
  return std::ranges::all_of(std::views::values(runs_), [&](const Run& run) {
    return is_awaited && run.repetition.program != program && Duration(run.repetition.task.run_time_ns) >= min_time;
  });
}

void RepeatingExecutor::add_repetition(AuditRun repetition) {
  queue_.push_back(std::move(repetition));
  begin_queued_runs();
}

void RepeatingExecutor::cancel_repetitions() {
  queue_.clear();
  visit_runs([this](Run& run) {
    run.repetition.on_result = [](auto&&...) {};
    finish_run(run, std::nullopt);
  });
}

RepeatingExecutor::Run* RepeatingExecutor::find_run(TaskId task) {
  const auto found = runs_.find(task);
  return found == runs_.end() ? nullptr : &found->second;
}

void RepeatingExecutor::visit_runs(absl::FunctionRef<void(Run&)> visitor) {
  const TaskId last_task = last_task_id_;
  for (auto entry = runs_.begin(); entry != runs_.end() && entry->first <= last_task;) {
    const TaskId task = entry->first;
    visitor(entry->second);
    entry = runs_.upper_bound(task);
  }
}

void RepeatingExecutor::begin_queued_runs() {
  std::erase_if(queue_, [](const AuditRun& repetition) { return repetition.is_obsolete && repetition.is_obsolete(); });
  const auto may_begin = [this](const AuditRun& repetition) {
    return may_begin_run(repetition.program, repetition.task.run_time_ns, repetition.is_awaited());
  };
  for (auto next = std::ranges::find_if(queue_, may_begin); next != queue_.end();
       next = std::ranges::find_if(queue_, may_begin)) {
    AuditRun repetition = std::move(*next);
    queue_.erase(next);
    begin_run(std::move(repetition));
  }
  if (runs_.empty()) {
    close_timer_.start(kIdleGroupTimeout, [this] { close_worker_groups(); });
  }
}

void RepeatingExecutor::begin_run(AuditRun repetition) {
  close_timer_.cancel();
  Run& run = runs_.try_emplace(++last_task_id_, loop_, std::move(repetition)).first->second;
  run.inputs = decode<TaskInputs>(run.repetition.task.inputs);
  run.inputs.task.id = last_task_id_;
  run.inputs.task.is_audit = true;
  run.inputs.task.perturbation = run.repetition.perturbation.value_or(Perturbation::kNone);
  Duration delay{};
  if (run.repetition.perturbation) {
    close_worker_groups();
  } else if (run.repetition.required_id == 0 && !host_.has_idle_worker()) {
    delay = kDelayFactor * Duration(run.repetition.task.run_time_ns) / std::max(get_worker_count(), 1U);
  }
  if (run.repetition.is_awaited()) {
    const Duration capacity_timeout =
        std::max(last_result_time_ + parameters::max_audit_delay - loop_.get_time(), kOverduePollInterval);
    run.capacity_timer.start(capacity_timeout, [this, &run] {
      run.ignores_capacity = true;
      submit_if_ready(run);
    });
  } else if (run.repetition.on_preemption) {
    run.capacity_timer.start({}, [this, &run] { poll_preemption(run); });
  }
  // A dispute goes on, since its verdict is also about a site.
  if (!run.repetition.perturbation && Duration(run.repetition.task.run_time_ns) > 2 * kProgramPollInterval) {
    poll_program(run);
  }
  run.run_timer.start(std::min(delay, parameters::max_audit_delay), [this, &run] {
    run.is_due = true;
    start_timeout_timer(run);
    submit_if_ready(run);
  });
}

void RepeatingExecutor::submit_if_ready(Run& run) {
  if (run.is_submitted || run.is_fetching_module || (!run.ignores_capacity && !has_capacity())) {
    return;
  }
  if (open_worker_group(run)) {
    run.is_submitted = true;
    start_overdue_timer(run);
    run.load_timer.start(kOverduePollInterval, [this, &run] { poll_module_load(run); });
    submit_task(run.inputs.task);
  } else {
    fetch_module(run);
  }
}

void RepeatingExecutor::start_timeout_timer(Run& run) {
  run.run_timer.start(compute_repetition_timeout(run.repetition.task.run_time_ns), [this, &run] { abandon_run(run); });
}

void RepeatingExecutor::start_overdue_timer(Run& run) {
  run.start_time = loop_.get_time();
  if (!run.repetition.perturbation) {
    run.overdue_timer.start(kMinOverdueTime + kOverdueSlowdown * Duration(run.repetition.task.run_time_ns),
                            [this, &run] { poll_overdue_run(run); });
  }
}

// The task's run time does not include the module's initializers, which may take any time.
void RepeatingExecutor::poll_module_load(Run& run) {
  if (is_loading_module(run.inputs.task.get_worker_group())) {
    start_timeout_timer(run);
    start_overdue_timer(run);
  }
  run.load_timer.start(kOverduePollInterval, [this, &run] { poll_module_load(run); });
}

void RepeatingExecutor::poll_overdue_run(Run& run) {
  run.is_overdue = true;
  if (run.repetition.required_id == 0 && !has_capacity() && host_.has_ready_frames()) {
    abandon_run(run);
  } else {
    run.overdue_timer.start(kOverduePollInterval, [this, &run] { poll_overdue_run(run); });
  }
}

void RepeatingExecutor::poll_preemption(Run& run) {
  const TimePoint now = loop_.get_time();
  if (has_capacity() || (run.is_submitted && !host_.has_ready_frames())) {
    run.preemption_time.reset();
  } else if (!run.preemption_time) {
    const Duration age = run.is_submitted && is_long(run.repetition.task) ? now - run.start_time : Duration();
    run.preemption_time = now + std::min(age / kPreemptionDelayDivisor, parameters::max_audit_delay);
  }
  if (!run.preemption_time || now + kPreemptionPollInterval <= *run.preemption_time) {
    run.capacity_timer.start(kPreemptionPollInterval, [this, &run] { poll_preemption(run); });
    return;
  }
  run.repetition.on_result = [handler = std::move(run.repetition.on_preemption)](auto&&...) mutable { handler(); };
  finish_run(run, std::nullopt);
}

void RepeatingExecutor::poll_program(Run& run) {
  send_request_(catalog::GetProgram{run.repetition.program},
                [this, task = run.inputs.task.id](const catalog::Reply& reply) {
                  Run* current = find_run(task);
                  if (current == nullptr) {
                    return;
                  }
                  const auto* status = std::get_if<catalog::ProgramStatus>(&reply);
                  const auto* failure = std::get_if<catalog::Failure>(&reply);
                  if ((failure != nullptr && failure->code == catalog::Failure::Code::kNotFound) ||
                      (status != nullptr && status->phase > catalog::ProgramPhase::kSucceeded)) {
                    finish_run(*current, std::nullopt);
                  } else {
                    current->program_timer.start(kProgramPollInterval, [this, current] { poll_program(*current); });
                  }
                });
}

void RepeatingExecutor::cancel_repetition(uint64_t required_id) {
  visit_runs([this, required_id](Run& run) {
    if (run.repetition.required_id == required_id) {
      run.repetition.on_result = [](auto&&...) {};
      finish_run(run, std::nullopt);
    }
  });
}

void RepeatingExecutor::abandon_run(Run& run) {
  if (run.is_overdue) {
    report_wasted_run(
        host_.on_overdue_run, run,
        fmt::format("the audit of a task of {} ms had not ended after {} ms",
                    Duration(run.repetition.task.run_time_ns) / 1ms, (loop_.get_time() - run.start_time) / 1ms));
  }
  finish_run(run, std::nullopt);
}

void RepeatingExecutor::report_wasted_run(const RepetitionHost::WastedRunHandler& handler, const Run& run,
                                          const std::string& reason) {
  // A perturbation may make an impure module fail on a healthy site.
  if (!run.repetition.perturbation) {
    handler(run.start_time, loop_.get_time() - run.start_time, reason);
  }
}

bool RepeatingExecutor::open_worker_group(const Run& run) {
  const ProgramUid group = run.inputs.task.get_worker_group();
  if (std::ranges::count(open_groups_, group) > 0) {
    return true;
  }
  if (!open_program(group, run.repetition.task.module_digest)) {
    return false;
  }
  close_worker_groups(kMaxOpenGroupCount - 1);
  open_groups_.push_back(group);
  return true;
}

void RepeatingExecutor::close_worker_groups(size_t remaining_count) {
  const auto is_unused = [this](const ProgramUid& group) {
    return std::ranges::none_of(std::views::values(runs_), [&group](const Run& run) {
      return run.is_submitted && run.inputs.task.get_worker_group() == group;
    });
  };
  while (open_groups_.size() > remaining_count) {
    const auto unused = std::ranges::find_if(open_groups_, is_unused);
    if (unused == open_groups_.end()) {
      return;
    }
    const ProgramUid group = *unused;
    open_groups_.erase(unused);
    close_program(group);
  }
}

void RepeatingExecutor::fetch_module(Run& run) {
  run.is_fetching_module = true;
  send_request_(catalog::GetModule{run.repetition.program}, [this,
                                                             task = run.inputs.task.id](const catalog::Reply& reply) {
    Run* current = find_run(task);
    if (current == nullptr) {
      return;
    }
    current->is_fetching_module = false;
    if (const auto* module = std::get_if<catalog::ItemReply>(&reply); module != nullptr && module->value.is_intact()) {
      add_module(current->repetition.task.module_digest, module->value);
    }
    open_worker_group(*current) ? submit_if_ready(*current) : finish_run(*current, std::nullopt);
  });
}

void RepeatingExecutor::handle_capacity_change() {
  visit_runs([this](Run& run) {
    if (run.is_due) {
      submit_if_ready(run);
    }
  });
  listener_->handle_capacity_change();
  visit_runs([this](Run& run) {
    if (host_.has_idle_worker()) {
      submit_if_ready(run);
    }
  });
}

void RepeatingExecutor::handle_access_request(TaskId task, const abi::Access& access) {
  Run* run = find_run(task);
  if (run == nullptr) {
    listener_->handle_access_request(task, access);
    return;
  }
  const std::vector<ItemSnapshot>& items = run->inputs.requested_items;
  if (run->request_count < items.size() && items[run->request_count].access == access) {
    resume_task(task, items[run->request_count++]);
  } else {
    // The run has diverged from the origin's. Runs that diverge at the same request count as equal.
    finish_run(*run, compute_request_digest(run->request_count, access));
  }
}

void RepeatingExecutor::handle_task_result(TaskResult result) {
  Run* run = find_run(result.id);
  if (run == nullptr) {
    last_result_time_ = loop_.get_time();
    listener_->handle_task_result(std::move(result));
    return;
  }
  run->is_submitted = false;
  counters_.audit_run_time_ns += result.run_time_ns;
  if (!result.error.empty() && result.error_kind == TaskErrorKind::kSiteFault) {
    report_wasted_run(host_.on_failed_run, *run, result.error);
  }
  const uint64_t digest = result.error.empty() ? compute_result_digest(result) : kNoDigest;
  finish_run(*run, digest != kNoDigest ? std::optional(digest) : std::nullopt, std::move(result));
}

void RepeatingExecutor::finish_run(Run& run, std::optional<uint64_t> digest, TaskResult result) {
  const TaskId task = run.inputs.task.id;
  const bool is_submitted = run.is_submitted;
  AuditRun::ResultHandler on_result = std::move(run.repetition.on_result);
  runs_.erase(task);
  if (is_submitted) {
    cancel_task(task);
    close_worker_groups();  // Only this stops a running task.
  }
  // A dispute's runs go before the audit that the handler may add.
  begin_queued_runs();
  on_result(digest, std::move(result));
}

}  // namespace neap
