#include "faults/history_recorder.h"

#include <algorithm>
#include <set>
#include <sstream>

#include "repetition/task_source.h"

namespace neap::faults {
namespace {

using history::Operation;

constexpr const char* kRunNumberKey = "run";

history::Value parse_value(const std::string& text) { return text == "-" ? history::Value() : text; }

}  // namespace

class HistoryRecorder::RecordingExecutor final : public Executor, private ExecutorListener {
 public:
  RecordingExecutor(HistoryRecorder& recorder, Executor& executor) : recorder_(recorder), executor_(executor) {}

  void set_listener(ExecutorListener* listener) override {
    listener_ = listener;
    executor_.set_listener(listener != nullptr ? this : nullptr);
  }
  uint32_t get_worker_count() const override { return executor_.get_worker_count(); }
  bool open_program(const ProgramUid& program, const Sha256Digest& module_digest) override {
    return executor_.open_program(program, module_digest);
  }
  void add_module(const Sha256Digest& module_digest, const Buffer& code) override {
    executor_.add_module(module_digest, code);
  }
  void close_program(const ProgramUid& program) override { executor_.close_program(program); }
  bool has_capacity() const override { return executor_.has_capacity(); }
  bool is_task_queued(TaskId task) const override { return executor_.is_task_queued(task); }
  void resume_task(TaskId task, ItemSnapshot snapshot) override { executor_.resume_task(task, std::move(snapshot)); }
  void cancel_task(TaskId task) override { executor_.cancel_task(task); }

  /// Each run of a recorded task gets another run number in its outputs.
  bool is_auditable(const ProgramUid& program) const override { return !recorder_.watched_programs_.contains(program); }

  void submit_task(Task task) override {
    if (recorder_.runs_.contains(task.program)) {
      std::shared_ptr<StartedTask>& last_task = recorder_.last_tasks_[{task.program, task.frame}];
      if (!is_repetition(task.id) && !tasks_.contains(task.id)) {
        last_task = std::make_shared<StartedTask>(StartedTask{task.program, recorder_.take_timestamp()});
      }
      tasks_.emplace(task.id, last_task);
    }
    executor_.submit_task(std::move(task));
  }

 private:
  void handle_capacity_change() override { listener_->handle_capacity_change(); }
  bool take_back_task(TaskId task) override { return listener_->take_back_task(task); }

  void handle_access_request(TaskId task, const abi::Access& access) override {
    if (const auto entry = tasks_.find(task); entry != tasks_.end()) {
      entry->second->request_times.emplace(access.item, recorder_.take_timestamp());
    }
    listener_->handle_access_request(task, access);
  }

  void handle_task_result(TaskResult result) override {
    if (const auto entry = tasks_.find(result.id); entry != tasks_.end()) {
      record_run(*entry->second, result.outputs);
      for (FollowerResult& follower : result.followers) {
        record_run(*entry->second, follower.outputs);
      }
    }
    listener_->handle_task_result(std::move(result));
  }

  void record_run(const StartedTask& task, std::vector<TaskOutput>& outputs) {
    const auto runs = recorder_.runs_.find(task.program);
    if (runs == recorder_.runs_.end() || outputs.empty()) {
      return;
    }
    TaskRun run{task.start};
    for (const auto& [name, text] : outputs) {
      std::string action;
      std::string observed;
      std::string written;
      std::istringstream(std::string(text.as_string_view())) >> run.round >> action >> observed >> written;
      const auto request = task.request_times.find(make_named_item_id(name));
      Operation operation{.key = name,
                          .value = parse_value(observed),
                          .start = request == task.request_times.end() ? task.start : request->second,
                          .end = recorder_.take_timestamp(),
                          .client = "program " + format_uid(task.program)};
      if (action != "read") {
        operation.kind = action == "write" ? Operation::Kind::kWrite : Operation::Kind::kDelete;
        operation.previous.emplace(std::exchange(operation.value, parse_value(written)));
      }
      run.operations.push_back(std::move(operation));
    }
    outputs.push_back({kRunNumberKey, Buffer::copy_from(std::to_string(runs->second.size()))});
    outputs.back().value.add_checksums();
    runs->second.push_back(std::move(run));
  }

  HistoryRecorder& recorder_;
  Executor& executor_;
  ExecutorListener* listener_ = nullptr;
  std::map<TaskId, std::shared_ptr<StartedTask>> tasks_;
};

int64_t HistoryRecorder::take_timestamp() {
  return last_timestamp_ = std::max(last_timestamp_ + 1, get_time_().time_since_epoch().count());
}

std::unique_ptr<Executor> HistoryRecorder::wrap_executor(Executor& executor) {
  return std::make_unique<RecordingExecutor>(*this, executor);
}

void HistoryRecorder::add_committed_operations(const ProgramUid& program,
                                               const std::vector<catalog::OutputEntry>& output) {
  const std::vector<TaskRun> runs = std::move(runs_.extract(program).mapped());
  std::vector<const TaskRun*> committed_runs;
  for (const auto& [key, value] : output) {
    if (key == kRunNumberKey) {
      committed_runs.push_back(&runs.at(std::stoul(std::string(value.as_string_view()))));
    }
  }
  for (const TaskRun* run : committed_runs) {
    // A write takes effect when its frame commits, which is before any task of a later round starts.
    int64_t commit_bound = take_timestamp();
    for (const TaskRun* other : committed_runs) {
      commit_bound = other->round > run->round ? std::min(commit_bound, other->start) : commit_bound;
    }
    for (Operation operation : run->operations) {
      operation.end = operation.kind == Operation::Kind::kRead ? operation.end : commit_bound;
      add_operation(std::move(operation));
    }
  }
}

void HistoryRecorder::add_unconfirmed_operations() {
  for (auto& [program, runs] : std::exchange(runs_, {})) {
    std::ranges::sort(runs, {}, &TaskRun::start);
    std::set<std::tuple<uint32_t, std::string, history::Value>> added_writes;
    for (TaskRun& run : runs) {
      for (Operation& operation : run.operations) {
        if (operation.kind != Operation::Kind::kRead &&
            added_writes.emplace(run.round, operation.key, operation.value).second) {
          operation.start = run.start;
          operation.outcome = Operation::Outcome::kUnknown;
          add_operation(std::move(operation));
        }
      }
    }
  }
}

}  // namespace neap::faults
