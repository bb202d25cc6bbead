// An Executor that runs tasks in sandboxed worker processes (see docs/sandbox.md). CMake target: neap_worker_pool.
#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <memory>

#include "task/executor.h"

namespace neap {

class RealEventLoop;

struct WorkerPoolOptions {
  /// The number of tasks that may run at once, across all programs.
  uint32_t worker_count = 1;
  /// The neap-worker executable. If empty, it is the one in the directory of the running executable.
  std::filesystem::path worker_executable;
  /// Processes kept beyond `worker_count`, so that alternating among programs does not start a process each time.
  uint32_t max_idle_process_count = 64;
  /// The limit on the cached modules that no open program uses.
  uint64_t module_cache_bytes = 256U << 20U;
  /// Sends what modules print to the standard error stream of this process, instead of discarding it.
  bool shows_module_output = false;
  /// If no worker has started for 10 s, the pool throws from the event loop instead of failing the program. A site then
  /// exits, and other machines run its frames.
  bool is_start_failure_fatal = false;
  /// A task whose worker is killed or lacks memory fails at once with TaskErrorKind::kSiteFault, instead of running
  /// again in this pool.
  bool reports_site_faults = false;
  /// For the sum of the workers' private memory, resident or swapped.
  uint64_t memory_cap_bytes = UINT64_MAX;
  /// A busy worker that gets no CPU time for this long is killed.
  std::chrono::nanoseconds stall_timeout = std::chrono::nanoseconds::max();
  /// A suspended task moves to another worker only while the run time that it repeats totals at most this. The limit
  /// keeps a task with many requests linear.
  uint64_t max_replay_time_ns = 2'000'000;
  /// Learns after each long task by what factor other processes steadily stretch the run times. See PreemptionFilter.
  std::function<void(double ratio)> on_preemption_ratio = [](double /*ratio*/) {};
  /// For the images and working directories of commands. If empty, it is neap/commands in the user's cache directory.
  std::filesystem::path command_directory;
};

/// Enables the process's shared arena (base/shared_arena.h), so create the pool before allocating item bodies. Throws
/// std::runtime_error if the worker executable is missing, has another version or cannot enter its sandbox. Workers die
/// with the thread that runs `loop`.
std::unique_ptr<Executor> create_worker_pool(RealEventLoop& loop, const WorkerPoolOptions& options);

}  // namespace neap
