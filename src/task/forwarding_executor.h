#pragma once

#include "task/executor.h"

namespace neap {

/// The base of an Executor decorator: it forwards every call to `executor`, which outlives it.
class ForwardingExecutor : public Executor {
 public:
  explicit ForwardingExecutor(Executor& executor) : executor_(executor) {}

  void set_listener(ExecutorListener* listener) override { executor_.set_listener(listener); }
  uint32_t get_worker_count() const override { return executor_.get_worker_count(); }
  bool open_program(const ProgramUid& program, const Sha256Digest& module_digest) override {
    return executor_.open_program(program, module_digest);
  }
  void add_module(const Sha256Digest& digest, const Buffer& code) override { executor_.add_module(digest, code); }
  void close_program(const ProgramUid& program) override { executor_.close_program(program); }
  bool has_capacity() const override { return executor_.has_capacity(); }
  uint64_t get_interrupting_microthreads(const ProgramUid& program) const override {
    return executor_.get_interrupting_microthreads(program);
  }
  void submit_task(Task task) override { executor_.submit_task(std::move(task)); }
  void resume_task(TaskId task, ItemSnapshot snapshot) override { executor_.resume_task(task, std::move(snapshot)); }
  void cancel_task(TaskId task) override { executor_.cancel_task(task); }
  void interrupt_task(TaskId task) override { executor_.interrupt_task(task); }
  bool is_task_queued(TaskId task) const override { return executor_.is_task_queued(task); }
  std::string explain_task(TaskId task) const override { return executor_.explain_task(task); }
  bool can_fuse_keyed_frames() const override { return can_fuse_tasks() && executor_.can_fuse_keyed_frames(); }
  bool is_auditable(const ProgramUid& program) const override { return executor_.is_auditable(program); }
  bool is_loading_module(const ProgramUid& program) const override { return executor_.is_loading_module(program); }
  bool can_fuse_tasks() const override { return executor_.can_fuse_tasks(); }
  std::optional<std::string> check_commit(const TaskResult& result) override { return executor_.check_commit(result); }

 private:
  Executor& executor_;
};

}  // namespace neap
