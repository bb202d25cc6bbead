#include "worker/pool/worker_pool.h"

#include <absl/container/node_hash_map.h>
#include <unistd.h>

#include "base/assert.h"
#include "base/spill_allocator.h"
#include "worker/pool/worker_monitor.h"

namespace neap {
namespace {

/// The site refills a worker after this many reports, so that the worker runs while the site handles the rest.
constexpr size_t kMaxReportBatchSize = 128;
constexpr Duration kPollInterval = std::chrono::milliseconds(2);
constexpr Duration kCleanupInterval = std::chrono::seconds(5);
/// In cleanup intervals. It spans two lineage flushes, so the pages that one frees serve the next.
constexpr uint32_t kMaxFreeBlockAge = 15;
constexpr Duration kIdleProcessTimeout = std::chrono::seconds(30);

class WorkerPool final : public Executor {
 public:
  WorkerPool(RealEventLoop& loop, const WorkerPoolOptions& options)
      : worker_count_(options.worker_count),
        modules_(options.module_cache_bytes),
        workers_(loop, options, std::bind_front(&WorkerPool::handle_report_event, this),
                 std::bind_front(&WorkerPool::handle_exit_event, this)),
        dispatcher_(loop, workers_, worker_count_, options.max_replay_time_ns,
                    std::bind_front(&pool::ReportCollector::fail_task, &collector_)),
        collector_(loop, dispatcher_, options.reports_site_faults, options.on_preemption_ratio),
        monitor_(loop, options, workers_, dispatcher_, collector_, [this] { schedule_dispatch(); }),
        dispatch_timer_(loop),
        poll_timer_(loop),
        recall_timer_(loop),
        cleanup_timer_(loop) {
    release_unused_resources();
  }

  void set_listener(ExecutorListener* listener) override { listener_ = listener; }
  uint32_t get_worker_count() const override { return worker_count_; }
  bool has_capacity() const override { return dispatcher_.has_capacity(); }

  uint64_t get_interrupting_microthreads(const ProgramUid& program) const override {
    const auto entry = programs_.find(program);
    return entry != programs_.end() ? dispatcher_.get_interrupting_microthreads(entry->second) : 0;
  }
  void add_module(const Sha256Digest& module_digest, const Buffer& code) override {
    modules_.add_module(module_digest, code);
  }

  bool open_program(const ProgramUid& program, const Sha256Digest& module_digest) override {
    if (programs_.contains(program)) {
      return true;
    }
    const auto module = modules_.find_module(module_digest);
    return module && programs_.try_emplace(program, pool::Program{module, module->get_error()}).second;
  }

  void close_program(const ProgramUid& program) override {
    const auto entry = programs_.find(program);
    if (entry == programs_.end()) {
      return;
    }
    absl::erase_if(tasks_, [&](const auto& task) {
      task.second->is_cancelled = task.second->program == &entry->second;
      return task.second->is_cancelled;
    });
    dispatcher_.remove_program(entry->second);
    programs_.erase(entry);
    modules_.evict_unused_modules();
    schedule_dispatch();
  }

  bool is_auditable(const ProgramUid& program) const override {
    // A command may be irreproducible, which must not count against a site.
    const auto entry = programs_.find(program);
    return entry == programs_.end() ||
           (entry->second.abi_version >= abi::kFirstVersionWithZeroPadding && !entry->second.module->runs_commands());
  }

  bool is_loading_module(const ProgramUid& program) const override {
    return std::ranges::any_of(programs_.at(program).workers, [](const pool::Worker* worker) {
      return !worker->has_loaded_module && !worker->runs.empty();
    });
  }

  void submit_task(Task task) override {
    auto state = std::make_shared<pool::TaskState>();
    state->program = &programs_.at(task.get_worker_group());
    const bool is_new = tasks_.emplace(task.id, state).second;
    NEAP_ASSERT(is_new);
    state->start.task = std::move(task);
    dispatcher_.queue_run(std::move(state));
    schedule_dispatch();
  }

  void resume_task(TaskId task, ItemSnapshot snapshot) override {
    const std::shared_ptr<pool::TaskState>& state = tasks_.at(task);
    NEAP_ASSERT(state->pending_request);
    state->start.answers.push_back({*std::exchange(state->pending_request, {}), std::move(snapshot)});
    dispatcher_.queue_run(state);
    schedule_dispatch();
  }

  void cancel_task(TaskId task) override {
    if (auto entry = tasks_.extract(task)) {
      entry.mapped()->is_cancelled = true;
      if (entry.mapped()->pending_request) {
        dispatcher_.queue_run(std::move(entry.mapped()));
      }
      schedule_dispatch();
    }
  }

  bool is_task_queued(TaskId task) const override {
    return std::ranges::none_of(dispatcher_.get_busy_workers(), [task](const pool::Worker* worker) {
      const pool::Run& run = worker->runs.front();
      return worker->predecessor == nullptr && !run.is_cancellation && run.task->start.task.id == task;
    });
  }

  void interrupt_task(TaskId task) override {
    for (pool::Worker* worker : dispatcher_.get_busy_workers()) {
      // A worker that is still starting would only be replaced by another such.
      if (worker->runs.front().task->start.task.id == task && worker->has_loaded_module) {
        dispatcher_.remove_worker(*worker);
        return;
      }
    }
  }

 private:
  void handle_report_event(pool::Worker& worker) {
    collect_reports(worker);
    deliver_and_dispatch();
  }

  void handle_exit_event(pool::Worker& worker) {
    collector_.collect_exit(worker);
    deliver_and_dispatch();
  }

  void poll_workers() {
    for (pool::Worker* worker : std::vector(dispatcher_.get_busy_workers())) {
      collect_reports(*worker);
    }
    deliver_and_dispatch();
  }

  void recall_stranded_tasks() {
    std::vector<std::shared_ptr<pool::TaskState>> recalled_tasks;
    for (pool::Worker* worker : dispatcher_.get_busy_workers()) {
      std::ranges::move(dispatcher_.recall_stranded_tasks(*worker), std::back_inserter(recalled_tasks));
    }
    for (auto& task : recalled_tasks) {
      if (task->is_cancelled) {
        continue;
      }
      if (const TaskId id = task->start.task.id; listener_ != nullptr && listener_->take_back_task(id)) {
        tasks_.erase(id);
      } else {
        dispatcher_.queue_run(std::move(task));
      }
    }
  }

  void collect_reports(pool::Worker& worker) {
    if (collector_.collect_reports(worker, kMaxReportBatchSize)) {
      poll_timer_.start(Duration::zero(), [this] { poll_workers(); });
    }
  }

  void schedule_dispatch() {
    if (!is_delivering_ && !dispatch_timer_.is_pending()) {
      dispatch_timer_.start(Duration::zero(), [this] { deliver_and_dispatch(); });
    }
  }

  void deliver_and_dispatch() {
    dispatch_timer_.cancel();
    dispatcher_.dispatch_runs();  // Workers need not wait for the listener.
    deliver_events();
    dispatcher_.dispatch_runs();
    dispatcher_.release_idle_cores();
    monitor_.schedule_poll();
    if (!collector_.get_events().empty() || has_capacity() != had_capacity_) {
      schedule_dispatch();
    }
    if (!poll_timer_.is_pending() && dispatcher_.needs_polling()) {
      poll_timer_.start(kPollInterval, [this] { poll_workers(); });
    }
    if (!recall_timer_.is_pending() && dispatcher_.has_queued_start()) {
      recall_timer_.start(Duration(kLongTaskNs), [this] {
        recall_stranded_tasks();
        deliver_and_dispatch();
      });
    }
  }

  void deliver_events() {
    is_delivering_ = true;
    for (auto& [task, outcome] : collector_.get_events()) {
      if (task->is_cancelled || listener_ == nullptr) {
        continue;
      }
      if (auto* result = std::get_if<TaskResult>(&outcome)) {
        tasks_.erase(result->id);
        task.reset();  // The listener may then hold the only references to the task's buffers.
        listener_->handle_task_result(std::move(*result));
      } else {
        const auto& request = std::get<AccessRequest>(outcome);
        listener_->handle_access_request(request.task, request.access);
      }
    }
    collector_.get_events().clear();
    if (listener_ != nullptr) {
      listener_->handle_capacity_change();
    }
    had_capacity_ = has_capacity();
    is_delivering_ = false;
  }

  void release_unused_resources() {
    if (programs_.empty() || ++cleanup_count_ % kMaxFreeBlockAge == 0) {
      get_site_arena().release_unused_memory();
    }
    for (const auto& [id, program] : programs_) {
      if (const auto arena = program.body_arena.lock()) {
        const uint32_t max_age = can_allocate_in_memory(0, BufferUse::kCold) ? kMaxFreeBlockAge : 1;
        arena->release_unused_memory(!program.workers.empty() && can_allocate_in_memory(0) ? max_age : 0);
      }
    }
    workers_.remove_unused_workers(kIdleProcessTimeout);
    cleanup_timer_.start(kCleanupInterval, [this] {
      verify_long_runs();
      release_unused_resources();
    });
  }

  void verify_long_runs() {
    for (pool::Worker* worker : std::vector(dispatcher_.get_busy_workers())) {
      collector_.verify_long_run(*worker);
      schedule_dispatch();
    }
  }

  uint32_t worker_count_;
  ExecutorListener* listener_ = nullptr;
  ModuleCache modules_;
  absl::node_hash_map<ProgramUid, pool::Program> programs_;
  /// The tasks for which the listener still expects an event.
  absl::flat_hash_map<TaskId, std::shared_ptr<pool::TaskState>> tasks_;
  pool::WorkerSet workers_;
  pool::RunDispatcher dispatcher_;
  pool::ReportCollector collector_;
  pool::WorkerMonitor monitor_;
  uint32_t cleanup_count_ = 0;
  bool is_delivering_ = false;
  /// What has_capacity() returned when the listener last had control.
  bool had_capacity_ = false;
  Timer dispatch_timer_;
  Timer poll_timer_;
  Timer recall_timer_;
  Timer cleanup_timer_;
};

/// A site with a broken installation must not start, because it would fail every program whose frames it steals.
void check_worker_executable(const std::string& path) {
  try {
    ChildProcess process({path, std::string(kWorkerProtocolArgument)},
                         std::array{STDERR_FILENO, STDERR_FILENO, STDERR_FILENO});
    if (const int wait_status = process.wait_for_exit(); wait_status != 0) {
      throw std::runtime_error("it " + classify_worker_exit(wait_status, {}).description);
    }
  } catch (const std::runtime_error& error) {
    throw std::runtime_error("cannot run the worker executable " + path + ": " + error.what());
  }
}

std::filesystem::path get_user_cache_directory() {
  if (const char* directory = std::getenv("XDG_CACHE_HOME"); directory != nullptr && *directory == '/') {
    return directory;
  }
  const char* home = std::getenv("HOME");
  return std::filesystem::path(home != nullptr ? home : "/nonexistent") / ".cache";
}

}  // namespace

std::unique_ptr<Executor> create_worker_pool(RealEventLoop& loop, const WorkerPoolOptions& options) {
  WorkerPoolOptions resolved_options = options;
  std::filesystem::path& executable = resolved_options.worker_executable;
  if (executable.empty()) {
    executable = std::filesystem::read_symlink("/proc/self/exe").replace_filename("neap-worker");
  }
  if (options.command_directory.empty()) {
    resolved_options.command_directory = get_user_cache_directory() / "neap" / "commands";
  }
  if (options.worker_count > 0) {
    check_worker_executable(executable);
  }
  return std::make_unique<WorkerPool>(loop, resolved_options);
}

}  // namespace neap
