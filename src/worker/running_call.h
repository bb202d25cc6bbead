// What the calling thread is running. A worker's allocator and ModuleState (worker/process) depend on it.
#pragma once

#include <utility>

#include "task/task.h"

namespace neap {

class LoopRunner;

struct RunningCall {
  Perturbation perturbation = Perturbation::kNone;
  /// Whether the running code is the module's, or a library function that the module has called.
  bool is_in_module = false;
  /// If null, parallel loops run on this thread.
  LoopRunner* loop_runner = nullptr;
};

inline thread_local constinit RunningCall running_call;

/// Sets RunningCall::is_in_module for its lifetime. Host code that a module calls must clear it before it allocates.
class ModuleCodeScope {
 public:
  explicit ModuleCodeScope(bool is_in_module)
      : was_in_module_(std::exchange(running_call.is_in_module, is_in_module)) {}
  ModuleCodeScope(const ModuleCodeScope&) = delete;
  ModuleCodeScope& operator=(const ModuleCodeScope&) = delete;
  ~ModuleCodeScope() { running_call.is_in_module = was_in_module_; }

 private:
  bool was_in_module_;
};

}  // namespace neap
