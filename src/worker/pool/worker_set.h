#pragma once

#include "worker/pool/pool_state.h"

namespace neap::pool {

/// Owns the worker processes of all programs, and bounds their number.
class WorkerSet {
 public:
  using Handler = std::function<void(Worker&)>;

  WorkerSet(RealEventLoop& loop, WorkerPoolOptions options, Handler on_report, Handler on_exit)
      : loop_(loop), options_(std::move(options)), on_report_(std::move(on_report)), on_exit_(std::move(on_exit)) {}

  /// Returns an idle worker of `program`, starting one if necessary. Fewer than worker_count workers are busy. Returns
  /// null if no process can be started now; after 10 s of such failures, it also sets the program's error.
  Worker* acquire_idle_worker(Program& program);
  /// Destroys an idle `worker`. Its process is killed, and reaped without blocking.
  void remove_worker(Worker& worker);
  /// Removes the workers that have held no task for `timeout`.
  void remove_unused_workers(Duration timeout);

 private:
  struct KilledProcess {
    std::unique_ptr<ChildProcess> process;
    RealEventLoop::Watch exit_watch;
  };

  Worker& start_worker(Program& program);

  RealEventLoop& loop_;
  WorkerPoolOptions options_;
  Handler on_report_;
  Handler on_exit_;
  std::vector<std::shared_ptr<Worker>> workers_;
  std::list<KilledProcess> killed_processes_;
  uint32_t start_failure_count_ = 0;
  TimePoint next_start_time_;
};

}  // namespace neap::pool
