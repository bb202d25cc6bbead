// Divides the time of workers by what they did, from the site counters of docs/tracing.md. The benchmarks, the
// simulator, the dashboard and the metrics all use this division.
#pragma once

#include <algorithm>
#include <array>
#include <functional>
#include <numeric>
#include <string>

namespace neap {

/// A reason for which a worker had no task.
struct IdleCause {
  const char* name;
  const char* counter_name;
  const char* description;
};

/// The causes under which a worker can run the parallel loop of another task come first, the most frequent one first.
inline constexpr auto kIdleCauses = std::to_array<IdleCause>({
    {"too_few_tasks", "idle_too_few_tasks_ns", "too few tasks"},
    {"awaiting_items", "idle_awaiting_items_ns", "awaiting items"},
    {"throttled", "idle_throttled_ns", "throttled"},
    {"in_replay", "idle_in_replay_ns", "in a replay"},
    {"awaiting_tokens", "idle_awaiting_tokens_ns", "awaiting tokens"},
    {"stalled", "idle_stalled_ns", "stalled"},
    {"without_frames", "idle_without_frames_ns", "without frames"},
});
inline constexpr size_t kWithoutFramesCause = kIdleCauses.size() - 1;

/// Worker-seconds of one site or of several.
struct WorkerTime {
  /// With any task or parallel loop, also one that has not ended. Besides the two parts below, which count when a task
  /// ends, it has replayed and discarded tasks, and the hand-over of tasks.
  double busy_s = 0;
  double task_s = 0;   ///< Committed tasks, with the workers that ran their parallel loops.
  double check_s = 0;  ///< Audits and retries of other sites' tasks.
  std::array<double, kIdleCauses.size()> idle_s{};

  double sum_idle_s() const { return std::reduce(idle_s.begin(), idle_s.end()); }
  const IdleCause& get_main_idle_cause() const {
    return kIdleCauses[std::ranges::max_element(idle_s) - idle_s.begin()];
  }
};

/// `get_counter` returns the total or the increase of the named counter, or 0 if it is unknown.
inline WorkerTime compute_worker_time(const std::function<double(const std::string&)>& get_counter) {
  // A site counts a worker that runs another task's parallel loop both as idle and in that task's run time.
  double helper_s = get_counter("parallel_helper_time_ns") / 1e9;
  WorkerTime time{.busy_s = get_counter("occupied_worker_ns") / 1e9 + helper_s,
                  .task_s = get_counter("run_time_ns") / 1e9,
                  .check_s = (get_counter("audit_run_time_ns") + get_counter("retry_served_ns")) / 1e9};
  for (size_t cause = 0; cause < kIdleCauses.size(); ++cause) {
    const double counted_s = get_counter(kIdleCauses[cause].counter_name) / 1e9;
    time.idle_s[cause] = std::max(0.0, counted_s - helper_s);
    helper_s = std::max(0.0, helper_s - counted_s);
  }
  return time;
}

}  // namespace neap
