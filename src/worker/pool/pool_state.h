// What the pool knows of its programs, tasks and worker processes.
#pragma once

#include <deque>

#include "worker/pool/module_cache.h"
#include "worker/pool/run_time_estimator.h"
#include "worker/pool/worker_connection.h"

namespace neap::pool {

struct Program;
struct Worker;

struct TaskState {
  /// All that is needed to run the task again. It also keeps alive the arena buffers that a worker has borrowed, so it
  /// must exist as long as any worker holds the task.
  StartTask start;
  /// Those of an abandoned start, to which its worker can write until it has unwound the task.
  std::vector<OutputBlock> abandoned_blocks;
  Program* program = nullptr;
  /// The live worker in which the task is suspended, if there is one.
  std::weak_ptr<Worker> suspending_worker;
  /// Set from the task's access request until its answer.
  std::optional<abi::Access> pending_request;
  uint64_t run_time_ns = 0;
  /// The run time discarded so far by moving the task between workers.
  uint64_t replay_time_ns = 0;
  uint32_t kill_count = 0;
  uint32_t observation_count = 0;  ///< See ReportCollector::verify_long_run().
  bool is_cancelled = false;
  bool has_exceeded_memory_cap = false;
};

/// One start, resumption or cancellation of a task: a command that is still to be sent or answered.
struct Run {
  std::shared_ptr<TaskState> task;
  uint32_t weight_ns = 0;
  bool is_cancellation = false;  ///< Its answer is ignored. A recalled start becomes a cancellation.
  bool is_start = false;
};

struct Program {
  std::shared_ptr<CachedModule> module;
  /// If not empty, every task of the program fails with it.
  std::string error;
  std::vector<std::string> microthread_names;
  uint32_t abi_version = 0;  ///< 0 until a worker has loaded the module.
  RunTimeEstimator estimator;
  /// By microthread: the largest body that its last task wrote to a private item for which it had declared no write.
  absl::flat_hash_map<uint32_t, size_t> undeclared_body_sizes;
  /// Falls when the tasks of one worker, whose suspended ones keep their memory, exceed the cap together.
  size_t max_tasks_per_worker = SIZE_MAX;
  std::deque<Run> waiting_runs;
  std::vector<Worker*> workers;
  /// Lasts as long as a worker or a block uses it.
  std::weak_ptr<BodyArena> body_arena;

  /// Throws std::system_error.
  std::shared_ptr<BodyArena> open_body_arena() {
    std::shared_ptr<BodyArena> arena = body_arena.lock();
    if (!arena) {
      body_arena = arena = std::make_shared<BodyArena>();
    }
    return arena;
  }
};

/// A worker process. It is busy while it has runs.
struct Worker : std::enable_shared_from_this<Worker> {
  Worker(Program& owner, const WorkerPoolOptions& options, const FileDescriptor& pool_state_file, GateIndex gate_index,
         uint32_t table_index)
      : program(owner),
        body_arena(owner.open_body_arena()),
        connection(options, *owner.module, *body_arena, pool_state_file, table_index),
        gate(gate_index),
        core_table_index(table_index) {}

  size_t count_tasks() const { return runs.size() + suspended_task_count; }

  Program& program;
  bool is_for_one_task = program.max_tasks_per_worker == 1;  ///< Since its start.
  std::shared_ptr<BodyArena> body_arena;
  WorkerConnection connection;
  GateIndex gate;
  uint32_t core_table_index;
  /// Busy workers form chains, in each of which one worker runs at a time.
  Worker* predecessor = nullptr;
  Worker* successor = nullptr;
  bool has_loaded_module = false;
  /// Sent and not yet answered, in order.
  std::deque<Run> runs;
  uint64_t weight_ns = 0;
  size_t suspended_task_count = 0;
  TimePoint idle_start_time;
  /// The time of the first check for stranded tasks since the worker's last answer.
  std::optional<TimePoint> silence_start_time;
  /// The process's CPU time at its last long result, and the run time of its results since.
  Duration result_cpu_time{};
  Duration unmeasured_run_time{};
  // The last measurements of the WorkerMonitor.
  uint64_t memory_bytes = 0;
  Duration cpu_time{};
  Duration stall_time{};
};

}  // namespace neap::pool
