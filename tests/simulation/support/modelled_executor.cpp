#include "simulation_support/modelled_executor.h"

#include <algorithm>
#include <functional>
#include <numeric>
#include <ranges>

#include "base/hash.h"

namespace neap {
namespace {

/// A site replicates bodies that have the same address only once.
constexpr size_t kOffsetCount = size_t{16} << 20U;
constexpr size_t kDistinctOffsetCount = size_t{4} << 20U;

Buffer make_distinct_storage(size_t max_size) {
  std::vector<ModelledBodies::Element> elements(kDistinctOffsetCount + max_size / sizeof(ModelledBodies::Element) + 1);
  for (size_t index = 0; index < elements.size(); ++index) {
    elements[index].index = index;
  }
  return Buffer::copy_from(std::as_bytes(std::span(elements)));
}

}  // namespace

ModelledBodies::ModelledBodies(size_t max_size, bool are_distinct)
    : are_distinct_(are_distinct),
      storage_(are_distinct ? make_distinct_storage(max_size)
                            : Buffer::copy_from(std::string(kOffsetCount + max_size, 1))),
      chunk_checksums_(kChecksumChunkBytes + 1) {}

Buffer ModelledBodies::make_body(size_t size, uint64_t seed) {
  if (are_distinct_) {
    Buffer body = storage_.get_slice(derive_uid({seed, size}, 0).low % kDistinctOffsetCount * sizeof(Element), size);
    body.add_checksums();
    return body;
  }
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

uint64_t ModelledExecutor::get_interrupting_microthreads(const ProgramUid& /*program*/) const {
  return short_microthreads_ & ~long_microthreads_;
}

void ModelledExecutor::submit_task(Task task) {
  active_tasks_.emplace(task.id, TaskInfo{task.program, get_microthread_bit(task.microthread), task.priority});
  shrink_inputs(task);
  ForwardingExecutor::submit_task(std::move(task));
}

void ModelledExecutor::resume_task(TaskId task, ItemSnapshot snapshot) {
  active_tasks_.insert(suspended_tasks_.extract(task));
  ForwardingExecutor::resume_task(task, std::move(snapshot));
}

void ModelledExecutor::cancel_task(TaskId task) {
  advance_runs();
  has_freed_capacity_ |= active_tasks_.erase(task) > 0;
  suspended_tasks_.erase(task);
  for (std::deque<Run>* runs : {&waiting_runs_, &running_runs_, &ended_runs_}) {
    std::erase_if(*runs, [task](const Run& run) { return run.result.id == task; });
  }
  ForwardingExecutor::cancel_task(task);
  schedule_finish();
}

void ModelledExecutor::close_program(const ProgramUid& program) {
  for (const auto& tasks : {active_tasks_, suspended_tasks_}) {
    for (const auto& [task, info] : tasks) {
      if (info.program == program) {
        cancel_task(task);
      }
    }
  }
  ForwardingExecutor::close_program(program);
}

void ModelledExecutor::handle_task_result(TaskResult result) {
  advance_runs();
  const auto time = std::chrono::duration_cast<Duration>(expand_result(result) * model_.slowdown);
  result.run_time_ns = time.count();
  result.useful_thread_count =
      std::clamp(static_cast<int>(time / model_.slowdown / model_.min_thread_time), 1, model_.max_thread_count);
  const TaskInfo& task = active_tasks_.at(result.id);
  (time < model_.max_interrupting_time ? short_microthreads_ : long_microthreads_) |= task.microthread_bit;
  ((long_microthreads_ & task.microthread_bit) != 0 ? waiting_runs_ : ended_runs_)
      .push_back({std::move(result), task.priority, time});
  schedule_finish();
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

Duration ModelledExecutor::get_system_cpu_time() const {
  return model_.get_system_cpu_time ? model_.get_system_cpu_time() : Duration();
}

void ModelledExecutor::apply_interference() {
  const Duration previous_system_time = std::exchange(applied_system_time_, get_system_cpu_time());
  const Duration system_time = applied_system_time_ - previous_system_time;
  const Duration cpu_time = loop_.get_cpu_time() - std::exchange(applied_cpu_time_, loop_.get_cpu_time());
  const auto core_count = static_cast<int>(get_worker_count());
  if (std::transform_reduce(running_runs_.begin(), running_runs_.end(), 0, std::plus(),
                            std::mem_fn(&Run::thread_count)) == core_count) {
    for (Run& run : running_runs_) {
      const auto lost_time = std::chrono::duration_cast<Duration>(
          (cpu_time * model_.daemon_interference + system_time) * run.thread_count / core_count);
      run.add_work(lost_time);
      run.lost_time += lost_time;
    }
  }
}

bool ModelledExecutor::can_pause(const Run& run) const {
  return run.priority <= kMaxBackfillPriority && run.result.useful_thread_count > 1 &&
         run.paused_time < model_.max_pause_time;
}

void ModelledExecutor::start_runs() {
  for (auto run = waiting_runs_.begin(); run != waiting_runs_.end();) {
    const auto keeps_worker = [&](const Run& other) {
      return run->priority <= kMaxBackfillPriority || !can_pause(other);
    };
    if (std::ranges::count_if(running_runs_, keeps_worker) >= get_worker_count()) {
      ++run;
      continue;
    }
    const auto position = std::ranges::upper_bound(running_runs_, run->priority, std::greater(), &Run::priority);
    running_runs_.insert(position, std::move(*run));
    run = waiting_runs_.erase(run);
  }
}

void ModelledExecutor::assign_cores() {
  start_runs();
  auto idle_count = static_cast<int>(get_worker_count()) - static_cast<int>(running_runs_.size());
  // The runs with the lowest priorities pause first. Those that have paused for too long then take others' cores.
  for (const bool is_forced : {false, true}) {
    for (Run& run : running_runs_ | std::views::reverse) {
      if (idle_count < 0 &&
          (is_forced ? run.thread_count > 0 && run.priority > kMaxBackfillPriority : can_pause(run))) {
        run.thread_count = 0;
        ++idle_count;
      } else if (!is_forced) {
        run.thread_count = std::max(run.thread_count, 1);
      }
    }
  }
  for (Run& run : running_runs_) {
    if (run.thread_count == 0) {
      continue;
    }
    const auto splittable_count = static_cast<int>(2 * run.remaining_time / model_.min_thread_time);
    run.thread_count = std::min<int>(
        {1 + std::max(idle_count, 0), run.result.useful_thread_count, std::max(run.thread_count, splittable_count)});
    // A thread that has paused resumes its range.
    const int joined_count = std::max(run.thread_count - run.peak_thread_count, 0);
    run.peak_thread_count += joined_count;
    run.add_work(std::chrono::duration_cast<Duration>(run.modelled_time * model_.thread_overhead * joined_count));
    idle_count -= run.thread_count - 1;
  }
}

Duration ModelledExecutor::get_time_to_next_end() const {
  Duration time = Duration::max();
  for (const Run& run : running_runs_) {
    if (run.thread_count > 0) {
      time = std::min(time, (run.remaining_time + Duration(run.thread_count - 1)) / run.thread_count);
    }
  }
  return time;
}

void ModelledExecutor::advance_runs() {
  apply_interference();
  do {
    const Duration step = std::min(get_time_to_next_end(), loop_.get_time() - model_time_);
    model_time_ += step;
    for (auto run = running_runs_.begin(); run != running_runs_.end();) {
      run->remaining_time -= step * run->thread_count;
      run->result.helper_time_ns += step.count() * std::max(run->thread_count - 1, 0);
      run->paused_time += run->thread_count == 0 ? step : Duration();
      if (run->remaining_time > Duration()) {
        ++run;
      } else {
        ended_runs_.push_back(std::move(*run));
        run = running_runs_.erase(run);
      }
    }
    assign_cores();
  } while (model_time_ < loop_.get_time());
}

void ModelledExecutor::schedule_finish() {
  assign_cores();
  if (has_freed_capacity_ || !ended_runs_.empty()) {
    timer_.start({}, [this] { finish_runs(); });
  } else if (!running_runs_.empty()) {
    timer_.start(std::max(model_time_ + get_time_to_next_end() - loop_.get_time(), Duration()),
                 [this] { finish_runs(); });
  }
}

void ModelledExecutor::finish_runs() {
  for (advance_runs(); !ended_runs_.empty(); advance_runs()) {
    Run run = std::move(ended_runs_.front());
    ended_runs_.pop_front();
    active_tasks_.erase(run.result.id);
    has_freed_capacity_ = true;
    ++task_count_;
    worker_cpu_time_ += Duration(run.result.run_time_ns) - run.lost_time;
    loop_.charge_cpu_time(model_.task_cpu_time + model_.token_cpu_time * (std::ssize(run.result.tokens) +
                                                                          std::ssize(run.result.keyed_tokens)));
    run.result.anchor.steady_time_ns =
        preemption_filter_
            .filter_run_time(Duration(run.result.run_time_ns), run.modelled_time, loop_.get_time().time_since_epoch())
            .count();
    listener_->handle_task_result(std::move(run.result));
  }
  handle_capacity_change();
  schedule_finish();
}

}  // namespace neap
