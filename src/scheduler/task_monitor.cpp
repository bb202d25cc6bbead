#include "scheduler/task_monitor.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 250ms;
/// Much longer than the move of a stencil's part takes.
constexpr Duration kMinLongTaskTime = 5s;
/// Placement counts a keyed task as load, unless it exceeds this multiple of its usual run time.
constexpr int kMaxKeyedRunTimeRatio = 4;

bool is_long_task(const FrameRunner& runner, TaskId task, Duration run_time) {
  const FrameHeader* header = runner.find_frame_header(task);
  if (header == nullptr) {
    return false;
  }
  const Duration peak_time = runner.get_peak_run_time(header->spec.microthread);
  // Without `peak_time`, a site with a series of long tasks would receive anchors at the start of each.
  return header->kind == FrameKind::kKeyed ? run_time >= kMinLongTaskTime + kMaxKeyedRunTimeRatio * peak_time
                                           : run_time > Duration() && std::max(run_time, peak_time) >= kMinLongTaskTime;
}

}  // namespace

void TaskMonitor::schedule_poll() {
  if (!poll_timer_.is_pending() &&
      (!running_tasks_.empty() || std::ranges::any_of(runners_, &FrameRunner::get_runnable_count))) {
    poll_timer_.start(kPollInterval, [this] { poll_tasks(); });
  }
}

uint32_t TaskMonitor::count_blocked_workers(const AttemptId& attempt) const {
  return std::ranges::count_if(long_tasks_, [&](TaskId task) {
    const auto entry = running_tasks_.find(task);
    return entry != running_tasks_.end() && entry->second->get_link().get_id() != attempt;
  });
}

void TaskMonitor::poll_tasks() {
  const auto previous_run_times = std::exchange(run_times_, {});
  long_tasks_.clear();
  // The order of a hash map differs between processes, and a simulation must be repeatable.
  for (const auto& [task, runner] : std::map(running_tasks_.begin(), running_tasks_.end())) {
    if (executor_.is_task_queued(task)) {
      runner->record_queued_task(task);
      continue;
    }
    const auto previous = previous_run_times.find(task);
    const Duration run_time = previous == previous_run_times.end() ? Duration() : previous->second + kPollInterval;
    run_times_[task] = run_time;
    if (is_long_task(*runner, task, run_time)) {
      long_tasks_.push_back(task);
    }
  }
  for (FrameRunner* runner : runners_) {
    runner->expire_runnable_runs();
  }
  if (!long_tasks_.empty()) {
    on_blocked_();
  }
  schedule_poll();
}

}  // namespace neap
