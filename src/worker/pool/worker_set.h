#pragma once

#include "worker/pool/pool_state.h"

namespace neap::pool {

/// Owns the worker processes of all programs, and bounds their number.
class WorkerSet {
 public:
  using Handler = std::function<void(Worker&)>;

  WorkerSet(RealEventLoop& loop, WorkerPoolOptions options, Handler on_report, Handler on_exit);

  /// Returns an idle worker of `program`, starting one if necessary. Returns
  /// null if no process can be started now; after 10 s of such failures, it also sets the program's error.
  Worker* acquire_idle_worker(Program& program);
  /// Destroys an idle `worker`. Its process is killed, and reaped without blocking. Until then, `writable_blocks` are
  /// not reused.
  void remove_worker(Worker& worker, std::vector<OutputBlock> writable_blocks = {});
  /// Removes the workers that have held no task for `timeout`.
  void remove_unused_workers(Duration timeout);
  const std::vector<std::shared_ptr<Worker>>& get_workers() const { return workers_; }
  CoreTable& get_cores() const { return get_shared_state().cores; }
  GateTable& get_gates() const { return get_shared_state().gates; }

 private:
  struct KilledProcess {
    std::unique_ptr<ChildProcess> process;
    uint32_t core_table_index = 0;
    std::vector<OutputBlock> writable_blocks;
    RealEventLoop::Watch exit_watch;
  };

  bool is_full() const { return workers_.size() >= size_t{options_.worker_count} + options_.max_idle_process_count; }
  SharedPoolState& get_shared_state() const {
    return *reinterpret_cast<SharedPoolState*>(state_mapping_.get_bytes().data());
  }
  /// Returns the lowest index of the CoreTable that no process can write to.
  uint32_t find_free_core_table_index() const;
  Worker& start_worker(Program& program);

  RealEventLoop& loop_;
  WorkerPoolOptions options_;
  Handler on_report_;
  Handler on_exit_;
  FileDescriptor state_file_;
  MemoryMapping state_mapping_;
  GateIndex last_gate_ = kNoGate;
  std::vector<std::shared_ptr<Worker>> workers_;
  std::list<KilledProcess> killed_processes_;
  uint32_t start_failure_count_ = 0;
  TimePoint next_start_time_;
};

}  // namespace neap::pool
