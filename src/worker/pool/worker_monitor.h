#pragma once

#include "worker/pool/report_collector.h"

namespace neap::pool {

/// Enforces WorkerPoolOptions::memory_cap_bytes and `stall_timeout`, by polling the kernel's accounts of the workers.
///
/// A resource limit would count the address space of the sparse arenas and stacks, and would apply to each process and
/// not to their sum. A control group needs a delegation that a site seldom has.
class WorkerMonitor {
 public:
  /// `on_change` is called after workers were destroyed, or more of them may run.
  WorkerMonitor(EventLoop& loop, const WorkerPoolOptions& options, WorkerSet& workers, RunDispatcher& dispatcher,
                ReportCollector& collector, std::function<void()> on_change);

  /// To be called whenever a worker may have become busy.
  void schedule_poll();

 private:
  void poll_workers();
  /// Returns the memory of the workers that remain.
  uint64_t enforce_memory_cap();
  /// Destroys one worker.
  void reduce_memory();
  void replace_stalled_workers();

  EventLoop& loop_;
  WorkerPoolOptions options_;
  WorkerSet& workers_;
  RunDispatcher& dispatcher_;
  ReportCollector& collector_;
  std::function<void()> on_change_;
  Duration interval_;
  TimePoint last_poll_time_;
  Timer poll_timer_{loop_};
  Timer recovery_timer_{loop_};
};

}  // namespace neap::pool
