#include "client/library/tracing_executor.h"

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include <chrono>
#include <fstream>
#include <map>
#include <set>

#include "task/forwarding_executor.h"

namespace neap {
namespace {

constexpr uint64_t kMaxTracedTaskCount = 500'000;

class TracingExecutor final : public ForwardingExecutor, private ExecutorListener {
 public:
  TracingExecutor(std::unique_ptr<Executor> executor, const std::filesystem::path& trace_file)
      : ForwardingExecutor(*executor), path_(trace_file), file_(trace_file), owned_executor_(std::move(executor)) {
    if (!(file_ << R"([{"name":"process_name","ph":"M","pid":1,"args":{"name":"neap"}})" << std::flush)) {
      throw std::runtime_error("cannot write the trace file " + path_);
    }
  }

  ~TracingExecutor() override {
    if (!(file_ << "]\n" << std::flush)) {
      std::fprintf(stderr, "neap: cannot write the trace file %s, which is incomplete\n", path_.c_str());
    } else if (task_count_ > kMaxTracedTaskCount) {
      std::fprintf(stderr, "neap: the trace holds only the first %lu of %lu tasks\n", kMaxTracedTaskCount, task_count_);
    }
  }

  void set_listener(ExecutorListener* listener) override {
    listener_ = listener;
    ForwardingExecutor::set_listener(listener != nullptr ? this : nullptr);
  }

  /// The trace has a slice for each frame.
  bool can_fuse_tasks() const override { return false; }

  void submit_task(Task task) override {
    if (++task_count_ <= kMaxTracedTaskCount) {
      const size_t track =
          free_tracks_.empty() ? spans_.size() + 1 : free_tracks_.extract(free_tracks_.begin()).value();
      spans_[task.id] = {task.program, task.microthread, track, get_elapsed_us()};
    }
    ForwardingExecutor::submit_task(std::move(task));
  }

  void cancel_task(TaskId task) override {
    end_span(task, {{"outcome", "cancelled"}});
    ForwardingExecutor::cancel_task(task);
  }

  void close_program(const ProgramUid& program) override {
    for (auto next = spans_.begin(); next != spans_.end();) {
      if (const auto span = next++; span->second.program == program) {
        end_span(span->first, {{"outcome", "cancelled"}});
      }
    }
    microthread_names_.erase(program);
    ForwardingExecutor::close_program(program);
  }

 private:
  struct Span {
    ProgramUid program;
    uint32_t microthread = 0;
    size_t track = 0;  ///< Spans of one track never overlap.
    int64_t start_us = 0;
  };

  void handle_task_result(TaskResult result) override {
    if (const auto span = spans_.find(result.id); span != spans_.end()) {
      if (!result.microthread_names.empty()) {
        microthread_names_[span->second.program] = result.microthread_names;
      }
      end_span(result.id,
               {{"outcome", result.error.empty() ? "returned" : "failed"}, {"run_time_ns", result.run_time_ns}});
    }
    listener_->handle_task_result(std::move(result));
  }

  void handle_access_request(TaskId task, const abi::Access& access) override {
    listener_->handle_access_request(task, access);
  }

  bool take_back_task(TaskId task) override {
    const bool is_taken = listener_->take_back_task(task);
    if (is_taken) {
      end_span(task, {{"outcome", "requeued"}});
    }
    return is_taken;
  }

  void handle_capacity_change() override { listener_->handle_capacity_change(); }

  int64_t get_elapsed_us() const {
    return (std::chrono::steady_clock::now() - start_time_) / std::chrono::microseconds(1);
  }

  void end_span(TaskId task, const nlohmann::json& arguments) {
    const auto node = spans_.extract(task);
    if (node.empty()) {
      return;
    }
    const Span& span = node.mapped();
    free_tracks_.insert(span.track);
    // Only the entry task can end before the names are known.
    const std::vector<std::string>& names = microthread_names_[span.program];
    const nlohmann::json name = span.microthread < names.size() ? names[span.microthread] : "neap_main";
    file_ << ",\n"
          << fmt::format(R"({{"name":{},"ph":"X","pid":1,"tid":{},"ts":{},"dur":{},"args":{}}})",
                         name.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace), span.track, span.start_us,
                         get_elapsed_us() - span.start_us, arguments.dump());
  }

  std::string path_;
  std::ofstream file_;
  std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
  ExecutorListener* listener_ = nullptr;
  uint64_t task_count_ = 0;
  std::map<TaskId, Span> spans_;
  std::set<size_t> free_tracks_;
  std::map<ProgramUid, std::vector<std::string>> microthread_names_;
  std::unique_ptr<Executor> owned_executor_;
};

}  // namespace

std::unique_ptr<Executor> create_tracing_executor(std::unique_ptr<Executor> executor,
                                                  const std::filesystem::path& trace_file) {
  return std::make_unique<TracingExecutor>(std::move(executor), trace_file);
}

}  // namespace neap
