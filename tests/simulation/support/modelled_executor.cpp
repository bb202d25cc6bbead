#include "simulation_support/modelled_executor.h"

#include <algorithm>

#include "execution/lineage/lineage_records.h"

namespace neap {
namespace {

/// A site replicates bodies that have the same address only once.
constexpr size_t kOffsetCount = size_t{16} << 20U;

}  // namespace

ModelledBodies::ModelledBodies(size_t max_size)
    : storage_(Buffer::copy_from(std::string(kOffsetCount + max_size, 1))), chunk_checksums_(kChecksumChunkBytes + 1) {}

Buffer ModelledBodies::make_body(size_t size) {
  Buffer body = storage_.get_slice(body_count_++ % kOffsetCount, size);
  for (size_t offset = 0; uint64_t & checksum : body.allocate_checksums()) {
    checksum = get_chunk_checksum(std::min(size - offset, kChecksumChunkBytes));
    offset += kChecksumChunkBytes;
  }
  return body;
}

uint64_t ModelledBodies::get_chunk_checksum(size_t size) {
  std::optional<uint64_t>& checksum = chunk_checksums_[size];
  if (!checksum) {
    checksum = extend_checksum(0, storage_.as_span().first(size));
  }
  return *checksum;
}

ModelledExecutor::ModelledExecutor(Executor& executor, EventLoop& loop, const WorkerModel& model)
    : ForwardingExecutor(executor), loop_(dynamic_cast<SimulatedEventLoop&>(loop)), model_(model), timer_(loop) {}

void ModelledExecutor::set_listener(ExecutorListener* listener) {
  listener_ = listener;
  ForwardingExecutor::set_listener(this);
}

bool ModelledExecutor::has_capacity() const {
  return active_tasks_.size() < get_worker_count() * model_.task_count_per_worker;
}

void ModelledExecutor::submit_task(Task task) {
  active_tasks_.emplace(task.id, task.program);
  shrink_inputs(task);
  ForwardingExecutor::submit_task(std::move(task));
}

void ModelledExecutor::resume_task(TaskId task, ItemSnapshot snapshot) {
  active_tasks_.insert(suspended_tasks_.extract(task));
  ForwardingExecutor::resume_task(task, std::move(snapshot));
}

void ModelledExecutor::cancel_task(TaskId task) {
  apply_interference();
  has_freed_capacity_ |= active_tasks_.erase(task) > 0;
  suspended_tasks_.erase(task);
  for (std::deque<Run>* runs : {&waiting_runs_, &running_runs_}) {
    std::erase_if(*runs, [task](const Run& run) { return run.result.id == task; });
  }
  ForwardingExecutor::cancel_task(task);
  start_runs(loop_.get_time());
}

void ModelledExecutor::close_program(const ProgramUid& program) {
  for (const auto& tasks : {active_tasks_, suspended_tasks_}) {
    for (const auto& [task, task_program] : tasks) {
      if (task_program == program) {
        cancel_task(task);
      }
    }
  }
  ForwardingExecutor::close_program(program);
}

uint64_t ModelledExecutor::compute_checksum(std::span<Buffer* const> outputs) const {
  return count_body_bytes(outputs);
}

void ModelledExecutor::handle_task_result(TaskResult result) {
  apply_interference();
  result.run_time_ns = static_cast<uint64_t>((expand_result(result) * model_.slowdown).count());
  waiting_runs_.push_back({std::move(result), loop_.get_time()});
  start_runs(loop_.get_time());
}

void ModelledExecutor::handle_access_request(TaskId task, const abi::Access& access) {
  suspended_tasks_.insert(active_tasks_.extract(task));
  has_freed_capacity_ = true;
  listener_->handle_access_request(task, access);
}

void ModelledExecutor::handle_capacity_change() {
  if (std::exchange(has_freed_capacity_, false)) {
    listener_->handle_capacity_change();
  }
}

void ModelledExecutor::apply_interference() {
  const Duration cpu_time = loop_.get_cpu_time() - std::exchange(applied_cpu_time_, loop_.get_cpu_time());
  if (running_runs_.size() == get_worker_count()) {
    for (Run& run : running_runs_) {
      const auto delay =
          std::chrono::duration_cast<Duration>(cpu_time * model_.daemon_interference / get_worker_count());
      run.time += delay;
      run.result.run_time_ns += delay.count();
    }
  }
}

void ModelledExecutor::start_runs(TimePoint free_time) {
  for (; running_runs_.size() < get_worker_count() && !waiting_runs_.empty(); waiting_runs_.pop_front()) {
    Run& run = waiting_runs_.front();
    run.time = std::max(run.time, free_time) + Duration(run.result.run_time_ns);
    const auto position = std::ranges::upper_bound(running_runs_, run.time, {}, &Run::time);
    running_runs_.insert(position, std::move(run));
  }
  if (has_freed_capacity_ || !running_runs_.empty()) {
    timer_.start(has_freed_capacity_ ? Duration() : running_runs_.front().time - loop_.get_time(),
                 [this] { finish_runs(); });
  }
}

void ModelledExecutor::finish_runs() {
  apply_interference();
  while (!running_runs_.empty() && running_runs_.front().time <= loop_.get_time()) {
    Run run = std::move(running_runs_.front());
    running_runs_.pop_front();
    // A worker starts its next task even while the event loop is busy.
    start_runs(run.time);
    active_tasks_.erase(run.result.id);
    has_freed_capacity_ = true;
    loop_.charge_cpu_time(model_.task_cpu_time + model_.token_cpu_time * (std::ssize(run.result.tokens) +
                                                                          std::ssize(run.result.keyed_tokens)));
    listener_->handle_task_result(std::move(run.result));
  }
  handle_capacity_change();
  start_runs(loop_.get_time());
}

}  // namespace neap
