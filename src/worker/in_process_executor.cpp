#include "worker/in_process_executor.h"

#include <fmt/core.h>

#include <deque>
#include <filesystem>
#include <map>
#include <mutex>

#include "base/assert.h"
#include "worker/module_loader.h"
#include "worker/task_host.h"
#include "worker/task_runner.h"

namespace neap {
namespace {

/// A loaded module, or the reason why it could not be loaded.
struct LoadedModule {
  const abi::Module* module = nullptr;
  std::string error;
};

const abi::Module& load_module_once(const Sha256Digest& digest, const Buffer& code) {
  struct ModuleFile {
    Buffer code;
    FileDescriptor file;
  };
  // The files stay open: the dynamic loader identifies a library by its path, which holds the descriptor's number.
  static std::map<Sha256Digest, ModuleFile> files;
  static std::mutex mutex;
  const std::scoped_lock lock(mutex);
  auto entry = files.find(digest);
  // Wrong code must fail whether or not an earlier simulation in this process has loaded the digest.
  if (entry == files.end() || entry->second.code != code) {
    check_module_code(digest, code);
    entry = files.emplace(digest, ModuleFile{code, create_module_file(code)}).first;
  }
  // A debugger opens this path too, and would resolve /proc/self to its own process.
  return load_module(std::filesystem::canonical("/proc/self/fd") / std::to_string(entry->second.file.get_number()));
}

class TimerDrivenExecutor final : public InProcessExecutor {
 public:
  TimerDrivenExecutor(EventLoop& loop, const InProcessExecutorOptions& options)
      : loop_(loop), options_(options), capacity_timer_(loop) {
    NEAP_ASSERT(Duration::zero() <= options.min_task_duration);
    NEAP_ASSERT(options.min_task_duration <= options.max_task_duration);
  }

  void set_listener(ExecutorListener* listener) override { listener_ = listener; }
  uint32_t get_worker_count() const override { return options_.worker_count; }

  void register_module(const Sha256Digest& module_digest, const abi::Module& module) override {
    modules_[module_digest] = {.module = &module};
  }

  void add_module(const Sha256Digest& module_digest, const Buffer& code) override {
    LoadedModule& loaded = modules_[module_digest];
    if (loaded.module != nullptr) {
      return;
    }
    try {
      loaded = {.module = &load_module_once(module_digest, code)};
    } catch (const ModuleError& error) {
      loaded.error = error.what();
    }
  }

  bool open_program(const ProgramUid& program_id, const Sha256Digest& module_digest) override {
    if (programs_.contains(program_id)) {
      return true;
    }
    const auto loaded = modules_.find(module_digest);
    if (loaded == modules_.end()) {
      return false;
    }
    Program& program = programs_[program_id];
    if (loaded->second.module != nullptr) {
      program.runner.emplace(*loaded->second.module, [this, &program](uint32_t microthread) {
        const Duration duration = draw_call_duration(program, microthread);
        fused_run_time_ += duration;
        return duration.count();
      });
      program.microthread_names = get_microthread_names(*loaded->second.module);
    } else {
      // A failure is not cached: the next program may come with the right code.
      program.module_error = std::move(loaded->second.error);
      modules_.erase(loaded);
    }
    return true;
  }

  void close_program(const ProgramUid& program) override {
    for (auto next = tasks_.begin(); next != tasks_.end();) {
      const auto current = next++;
      if (current->second.program == program) {
        cancel_task(current->first);
      }
    }
    programs_.erase(program);
  }

  bool has_capacity() const override { return running_count_ + queued_tasks_.size() < options_.worker_count; }

  bool is_task_queued(TaskId task) const override { return std::ranges::count(queued_tasks_, task) > 0; }

  void submit_task(Task task) override {
    NEAP_ASSERT(programs_.contains(task.get_worker_group()));
    const auto [entry, is_new] = tasks_.try_emplace(task.id, loop_, task.get_worker_group());
    NEAP_ASSERT(is_new);
    entry->second.is_audit = task.is_audit;
    entry->second.input = std::move(task);
    queue_task(entry->first);
  }

  void resume_task(TaskId task, ItemSnapshot snapshot) override {
    TaskState& state = tasks_.at(task);
    NEAP_ASSERT(std::holds_alternative<std::monostate>(state.input));
    state.input = std::move(snapshot);
    queue_task(task);
  }

  void cancel_task(TaskId task) override {
    const auto entry = tasks_.find(task);
    if (entry == tasks_.end()) {
      return;
    }
    if (auto& runner = programs_.at(entry->second.program).runner) {
      runner->cancel_task(task);
    }
    running_count_ -= entry->second.run_timer.is_pending() ? 1 : 0;
    std::erase(queued_tasks_, task);
    tasks_.erase(entry);
    start_queued_tasks();
    capacity_timer_.start(Duration::zero(), [this] { report_capacity_change(); });
  }

 private:
  struct Program {
    std::optional<TaskRunner> runner;
    std::vector<std::string> microthread_names;
    std::string module_error;
  };

  struct TaskState {
    TaskState(EventLoop& loop, const ProgramUid& program_id) : program(program_id), run_timer(loop) {}

    ProgramUid program;
    /// What the next run starts or resumes with; nothing while the task is suspended.
    std::variant<std::monostate, Task, ItemSnapshot> input;
    bool is_audit = false;
    Timer run_timer;
  };

  Duration draw_duration() {
    const auto range_ns = static_cast<uint64_t>((options_.max_task_duration - options_.min_task_duration).count());
    return options_.min_task_duration + Duration(derive_uid({0, options_.seed}, draw_count_++).low % (range_ns + 1));
  }

  Duration draw_call_duration(const Program& program, uint32_t microthread) {
    const Duration duration = draw_duration();
    const std::vector<std::string>& names = program.microthread_names;
    return options_.adjust_duration && microthread < names.size()
               ? options_.adjust_duration(names[microthread], duration)
               : duration;
  }

  Duration draw_task_duration(const Task& task) {
    return task.is_fused() ? Duration()
                           : draw_call_duration(programs_.at(task.get_worker_group()), task.microthread) *
                                 (1 + std::ssize(task.followers));
  }

  void queue_task(TaskId task) {
    if (tasks_.at(task).is_audit) {
      start_run(task);
    } else {
      queued_tasks_.push_back(task);
      start_queued_tasks();
    }
  }

  void start_queued_tasks() {
    for (; running_count_ < options_.worker_count && !queued_tasks_.empty(); queued_tasks_.pop_front()) {
      start_run(queued_tasks_.front());
    }
  }

  void start_run(TaskId task) {
    ++running_count_;
    const auto* start = std::get_if<Task>(&tasks_.at(task).input);
    const Duration duration = start != nullptr ? draw_task_duration(*start) : draw_duration();
    tasks_.at(task).run_timer.start(duration, [this, task, duration] { finish_run(task, duration); });
  }

  RunOutcome run_task(TaskId task, Duration duration) {
    TaskState& state = tasks_.at(task);
    Program& program = programs_.at(state.program);
    auto input = std::exchange(state.input, {});
    if (!program.runner) {
      return make_failed_result(std::get<Task>(input), {}, program.module_error);
    }
    RunOutcome outcome = std::holds_alternative<Task>(input)
                             ? program.runner->start_task(std::move(std::get<Task>(input)))
                             : program.runner->resume_task(task, std::move(std::get<ItemSnapshot>(input)));
    program.runner->add_run_time(outcome, (duration + fused_run_time_).count());
    return outcome;
  }

  void finish_run(TaskId task, Duration duration) {
    RunOutcome outcome = run_task(task, duration);
    if (fused_run_time_ == Duration()) {
      deliver_outcome(task, std::move(outcome));
    } else {
      tasks_.at(task).run_timer.start(
          std::exchange(fused_run_time_, {}),
          [this, task, outcome = std::move(outcome)]() mutable { deliver_outcome(task, std::move(outcome)); });
    }
  }

  void deliver_outcome(TaskId task, RunOutcome outcome) {
    --running_count_;
    start_queued_tasks();
    if (auto* result = std::get_if<TaskResult>(&outcome)) {
      tasks_.erase(task);
      listener_->handle_task_result(std::move(*result));
    } else {
      listener_->handle_access_request(task, std::get<AccessRequest>(outcome).access);
    }
    report_capacity_change();
  }

  void report_capacity_change() {
    if (listener_ != nullptr) {
      listener_->handle_capacity_change();
    }
  }

  EventLoop& loop_;
  InProcessExecutorOptions options_;
  ExecutorListener* listener_ = nullptr;
  std::map<Sha256Digest, LoadedModule> modules_;
  std::map<ProgramUid, Program> programs_;
  std::map<TaskId, TaskState> tasks_;
  std::deque<TaskId> queued_tasks_;
  uint32_t running_count_ = 0;
  uint64_t draw_count_ = 0;
  Duration fused_run_time_{};  ///< A fused task runs first, and then occupies its worker for this long.
  Timer capacity_timer_;
};

}  // namespace

std::unique_ptr<InProcessExecutor> create_in_process_executor(EventLoop& loop,
                                                              const InProcessExecutorOptions& options) {
  return std::make_unique<TimerDrivenExecutor>(loop, options);
}

}  // namespace neap
