// An Executor with no processes, threads or sandbox, for the simulator and for debugging. CMake target: neap_worker.
#pragma once

#include <memory>

#include "platform/event_loop.h"
#include "task/executor.h"

namespace neap {

struct InProcessExecutorOptions {
  uint32_t worker_count = 1;
  /// Each call or resumption of a microthread occupies a worker for a duration drawn uniformly from this closed range.
  Duration min_task_duration{0};
  Duration max_task_duration{0};
  uint64_t seed = 0;
  /// If set, it returns the duration of a call of the microthread with this name, instead of the drawn one.
  Duration (*adjust_duration)(std::string_view microthread_name, Duration drawn_duration) = nullptr;
};

/// Runs tasks from timers of an event loop. Its events depend only on its options and on the calls that it receives.
/// It has capacity while a worker is idle.
class InProcessExecutor : public Executor {
 public:
  /// Caches a statically linked `module`, which must outlive the executor, under `module_digest`.
  virtual void register_module(const Sha256Digest& module_digest, const abi::Module& module) = 0;
};

/// add_module() loads each digest once in a process and never unloads it, so executors share a module's globals.
std::unique_ptr<InProcessExecutor> create_in_process_executor(EventLoop& loop, const InProcessExecutorOptions& options);

}  // namespace neap
