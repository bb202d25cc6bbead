#include "worker/pool/worker_set.h"

#include <fmt/core.h>
#include <sys/mman.h>

#include "base/assert.h"

namespace neap::pool {
namespace {

constexpr Duration kStartRetryInterval = std::chrono::milliseconds(100);
constexpr uint32_t kMaxStartFailureCount = 100;

}  // namespace

WorkerSet::WorkerSet(RealEventLoop& loop, WorkerPoolOptions options, Handler on_report, Handler on_exit)
    : loop_(loop),
      options_(std::move(options)),
      on_report_(std::move(on_report)),
      on_exit_(std::move(on_exit)),
      state_file_(create_memory_file("neap-pool-state", sizeof(SharedPoolState))),
      state_mapping_(sizeof(SharedPoolState), PROT_READ | PROT_WRITE, MAP_SHARED, state_file_.get_number()) {
  get_shared_state().cores.set_core_count(options_.worker_count);
}

uint32_t WorkerSet::find_free_core_table_index() const {
  uint32_t index = 0;
  while (std::ranges::count(workers_, index, &Worker::core_table_index) > 0 ||
         std::ranges::count(killed_processes_, index, &KilledProcess::core_table_index) > 0) {
    ++index;
  }
  return index;
}

Worker* WorkerSet::acquire_idle_worker(Program& program) {
  // A worker with fewer suspended tasks is less likely to be needed for a resumption.
  const auto best = std::ranges::min_element(program.workers, {}, [](const Worker* worker) {
    return std::pair(!worker->runs.empty(), worker->suspended_task_count);
  });
  if (best != program.workers.end() && (*best)->runs.empty() && (*best)->count_tasks() < program.max_tasks_per_worker) {
    return *best;
  }
  const auto is_idle = [](const auto& worker) { return worker->runs.empty(); };
  if (loop_.get_time() < next_start_time_ || (is_full() && std::ranges::none_of(workers_, is_idle))) {
    return nullptr;
  }
  try {
    Worker& worker = start_worker(program);
    start_failure_count_ = 0;
    return &worker;
  } catch (const std::system_error& error) {
    next_start_time_ = loop_.get_time() + kStartRetryInterval;
    if (++start_failure_count_ >= kMaxStartFailureCount) {
      program.error = fmt::format("cannot start {}: {}", options_.worker_executable.string(), error.what());
      if (options_.is_start_failure_fatal) {
        throw std::runtime_error(program.error);
      }
    }
    return nullptr;
  }
}

Worker& WorkerSet::start_worker(Program& program) {
  if (is_full()) {
    // Suspended tasks survive their worker, but must then be replayed.
    remove_worker(**std::ranges::min_element(workers_, {}, [](const auto& worker) {
      return std::tuple(!worker->runs.empty(), worker->suspended_task_count > 0, worker->idle_start_time);
    }));
  }
  do {
    ++last_gate_;
  } while (last_gate_ == kNoGate || std::ranges::count(workers_, last_gate_, &Worker::gate) > 0);
  const uint32_t core_table_index = find_free_core_table_index();
  get_shared_state().cores.reset_use(core_table_index);
  auto worker = std::make_shared<Worker>(program, options_, state_file_, last_gate_, core_table_index);
  worker->connection.watch_events(
      loop_, [this, &source = *worker] { on_report_(source); }, [this, &source = *worker] { on_exit_(source); });
  program.workers.push_back(worker.get());
  return *workers_.emplace_back(std::move(worker));
}

void WorkerSet::remove_worker(Worker& worker, std::vector<OutputBlock> writable_blocks) {
  NEAP_ASSERT(worker.runs.empty());
  // At low priority on a loaded machine, a process can take long to die.
  const auto killed =
      killed_processes_.insert(killed_processes_.end(), {worker.connection.release_process(), worker.core_table_index});
  killed->writable_blocks = std::move(writable_blocks);
  killed->process->kill_process();
  killed->exit_watch = loop_.watch_descriptor(killed->process->get_exit_descriptor(), [this, killed] {
    get_shared_state().cores.reset_use(killed->core_table_index);
    killed_processes_.erase(killed);
  });
  std::erase(worker.program.workers, &worker);
  std::erase_if(workers_, [&worker](const auto& candidate) { return candidate.get() == &worker; });
}

void WorkerSet::remove_unused_workers(Duration timeout) {
  for (const auto& worker : std::vector(workers_)) {
    if (worker->runs.empty() && worker->suspended_task_count == 0 &&
        loop_.get_time() - worker->idle_start_time >= timeout) {
      remove_worker(*worker);
    }
  }
}

}  // namespace neap::pool
