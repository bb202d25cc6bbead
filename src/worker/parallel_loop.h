#pragma once

#include "neap/abi.h"

namespace neap {

/// Runs parallel loops on several threads.
class LoopRunner {
 public:
  virtual ~LoopRunner() = default;

  /// Returns when every part has run once.
  virtual void run_loop(const abi::ParallelLoop& loop) = 0;
};

/// Implements abi::Host::run_parallel_loop with RunningCall::loop_runner, or on the calling thread if there is none. A
/// perturbed call runs short ranges in descending order, which exposes results that depend on the division.
void run_parallel_loop(abi::Task* task, const abi::ParallelLoop* loop);

}  // namespace neap
