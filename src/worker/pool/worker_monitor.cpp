#include "worker/pool/worker_monitor.h"

#include <fmt/core.h>

namespace neap::pool {
namespace {

using namespace std::chrono_literals;

/// One core faults in no more than this.
constexpr uint64_t kMaxGrowthBytesPerMs = uint64_t{4} << 20U;
constexpr Duration kMinPollInterval = 10ms;
constexpr Duration kMaxPollInterval = 250ms;
/// After tasks have exceeded the cap together, one more may run at once after each such interval.
constexpr Duration kRecoveryInterval = 5s;
/// For a worker whose tasks are all cancelled. Ready frames wait for its core, and no retry helps them.
constexpr Duration kCancelledStallTimeout = 500ms;

Duration compute_poll_interval(uint64_t free_bytes, uint32_t worker_count) {
  const uint64_t time_ms = free_bytes / kMaxGrowthBytesPerMs / std::max(worker_count, 1U);
  return std::chrono::milliseconds(std::clamp<uint64_t>(time_ms, kMinPollInterval / 1ms, kMaxPollInterval / 1ms));
}

}  // namespace

WorkerMonitor::WorkerMonitor(EventLoop& loop, const WorkerPoolOptions& options, WorkerSet& workers,
                             RunDispatcher& dispatcher, ReportCollector& collector, std::function<void()> on_change)
    : loop_(loop),
      options_(options),
      workers_(workers),
      dispatcher_(dispatcher),
      collector_(collector),
      on_change_(std::move(on_change)),
      interval_(compute_poll_interval(options.memory_cap_bytes, options.worker_count)) {}

void WorkerMonitor::schedule_poll() {
  if (!poll_timer_.is_pending() && !dispatcher_.get_busy_workers().empty()) {
    poll_timer_.start(interval_, [this] { poll_workers(); });
  }
  if (dispatcher_.get_core_count() < options_.worker_count && !recovery_timer_.is_pending()) {
    recovery_timer_.start(kRecoveryInterval, [this] {
      dispatcher_.set_core_count(dispatcher_.get_core_count() + 1);
      on_change_();
    });
  }
}

void WorkerMonitor::poll_workers() {
  const size_t worker_count = workers_.get_workers().size();
  replace_stalled_workers();
  for (const auto& worker : workers_.get_workers()) {
    if (!worker->runs.empty() || worker->idle_start_time >= last_poll_time_) {
      worker->memory_bytes = worker->connection.measure_memory_bytes();
    }
  }
  last_poll_time_ = loop_.get_time();
  interval_ = compute_poll_interval(options_.memory_cap_bytes - enforce_memory_cap(), options_.worker_count);
  if (workers_.get_workers().size() < worker_count) {
    on_change_();
  }
  schedule_poll();
}

uint64_t WorkerMonitor::enforce_memory_cap() {
  while (true) {
    uint64_t total_bytes = 0;
    for (const auto& worker : workers_.get_workers()) {
      total_bytes += worker->memory_bytes;
    }
    if (total_bytes <= options_.memory_cap_bytes) {
      return total_bytes;
    }
    reduce_memory();
  }
}

void WorkerMonitor::reduce_memory() {
  std::vector<Worker*> workers;
  std::ranges::transform(workers_.get_workers(), std::back_inserter(workers),
                         [](const auto& worker) { return worker.get(); });
  std::ranges::sort(workers, std::greater(), &Worker::memory_bytes);
  const bool is_largest_over_cap = workers[0]->memory_bytes > options_.memory_cap_bytes;
  if (is_largest_over_cap && workers[0]->count_tasks() > 1 && !workers[0]->is_for_one_task) {
    Program& program = workers[0]->program;
    program.max_tasks_per_worker =
        std::max<size_t>(std::min(program.max_tasks_per_worker, workers[0]->count_tasks()) / 2, 1);
    program.estimator.disable_queueing();
    dispatcher_.remove_worker(*workers[0]);
  } else if (is_largest_over_cap && !workers[0]->runs.empty() &&
             !std::exchange(workers[0]->runs.front().task->has_exceeded_memory_cap, true)) {
    dispatcher_.remove_worker(*workers[0]);  // Earlier tasks may have leaked the memory, so this one runs again.
  } else if (is_largest_over_cap) {
    collector_.fail_worker(*workers[0],
                           {.is_external = true,
                            .description = fmt::format("exceeded the memory cap of {} MiB (--worker-memory)",
                                                       options_.memory_cap_bytes >> 20U)});
  } else if (const auto idle = std::ranges::find_if(workers, [](const Worker* worker) { return worker->runs.empty(); });
             idle != workers.end()) {
    dispatcher_.remove_worker(**idle);
  } else {
    // The tasks may fit one after another. The largest continues, so one of them always ends.
    dispatcher_.remove_worker(*workers[1]);
    dispatcher_.set_core_count(std::min<uint32_t>(dispatcher_.get_core_count(), workers.size() - 1));
    recovery_timer_.cancel();
  }
}

void WorkerMonitor::replace_stalled_workers() {
  for (Worker* worker : std::vector(dispatcher_.get_busy_workers())) {
    const std::optional<Duration> cpu_time = worker->connection.measure_cpu_time();
    const bool is_stalled =
        cpu_time && std::exchange(worker->cpu_time, *cpu_time) == *cpu_time && worker->predecessor == nullptr;
    if (is_stalled && !worker->has_loaded_module) {
      // It may have left the site's process group between that group's SIGSTOP and SIGCONT.
      worker->connection.resume_process();
    }
    // Counting polls leaves out a pause of the whole site.
    worker->stall_time = is_stalled ? worker->stall_time + interval_ : Duration();
    if (worker->stall_time >= options_.stall_timeout) {
      collector_.fail_worker(
          *worker,
          {.is_external = true, .description = fmt::format("got no CPU time for {} s", options_.stall_timeout / 1s)});
    } else if (worker->stall_time >= kCancelledStallTimeout &&
               std::ranges::all_of(worker->runs, [](const Run& run) { return run.task->is_cancelled; })) {
      dispatcher_.remove_worker(*worker);
    }
  }
}

}  // namespace neap::pool
