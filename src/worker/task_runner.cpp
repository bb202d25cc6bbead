#include "worker/task_runner.h"

#include "base/assert.h"
#include "task/frame_bundle.h"
#include "task/snapshot_bodies.h"
#include "task/task_checksums.h"
#include "worker/fiber.h"
#include "worker/keyed_fusion.h"
#include "worker/task_host.h"

namespace neap {
namespace {

bool are_answers_intact(std::span<const AccessAnswer> answers, InputSize selected, const ChunkHashes& hashes = {}) {
  return std::ranges::all_of(
      answers, [&](const AccessAnswer& answer) { return is_snapshot_intact(answer.snapshot, selected, hashes); });
}

bool verify_large_inputs(const Task& task, std::span<const AccessAnswer> answers, const ChunkHashes& hashes) {
  return are_inputs_intact(task, InputSize::kLarge, hashes) && are_answers_intact(answers, InputSize::kLarge, hashes);
}

/// Returns the state for the task's further answers.
SnapshotBodies restore_bodies(Task& task, std::span<AccessAnswer> answers) {
  SnapshotBodies bodies;
  for (ItemSnapshot& snapshot : task.items) {
    bodies.restore_body(snapshot);
  }
  for (AccessAnswer& answer : answers) {
    bodies.restore_body(answer.snapshot);
  }
  return bodies;
}

}  // namespace

bool are_large_inputs_intact(Task task, std::vector<AccessAnswer> answers) {
  restore_bodies(task, answers);
  const auto is_frame_intact = [](const FusedFrame& frame) {
    return frame.spec.arguments.is_intact() &&
           std::ranges::all_of(frame.slots, [](const auto& slot) { return !slot || slot->is_intact(); });
  };
  return verify_large_inputs(task, answers, {}) && std::ranges::all_of(task.fusion.keyed_frames, is_frame_intact) &&
         (!task.has_keyed_fusion() || std::ranges::all_of(task.fusion.items, &Buffer::is_intact, &ItemSnapshot::body));
}

struct TaskRunner::Execution {
  Execution(Task started_task, std::vector<AccessAnswer> earlier_answers)
      : task(std::move(started_task)), answers(std::move(earlier_answers)) {}
  ~Execution() { unwind_fiber(); }

  /// Runs on the fiber.
  ItemSnapshot request_snapshot(const abi::Access& access, SuspensionWrapper wrap_suspension) {
    if (used_answer_count == answers.size() || answers[used_answer_count].request != access) {
      answers.resize(used_answer_count);  // An impure module can diverge from its earlier run.
      pending_request = access;
      wrap_suspension([this] { fiber->suspend(); });
      if (used_answer_count == answers.size()) {
        throw TaskError("the task was cancelled");
      }
    }
    return answers[used_answer_count++].snapshot;
  }

  /// An access request can fail the program, so it must not stem from a damaged input. Each is verified only once.
  bool verify_before_request() {
    const std::optional<size_t> first_index = std::exchange(verified_answer_count, answers.size());
    return (first_index || are_inputs_intact(task, InputSize::kLarge)) &&
           are_answers_intact(std::span(answers).subspan(std::min(first_index.value_or(0), answers.size())),
                              InputSize::kLarge);
  }

  /// A fiber that is resumed with no answer fails its task, so it cannot suspend again.
  void unwind_fiber() {
    if (fiber && !fiber->is_finished()) {
      fiber->resume();
    }
    fiber.reset();
    used_answer_count = 0;
  }

  Task task;
  std::vector<AccessAnswer> answers;
  SnapshotBodies bodies = restore_bodies(task, answers);
  size_t used_answer_count = 0;
  std::optional<size_t> verified_answer_count;
  abi::Access pending_request;
  uint64_t run_time_ns = 0;
  ChunkHashes hashes;
  std::optional<TaskResult> result;
  std::optional<Fiber> fiber;
};

TaskRunner::TaskRunner(const abi::Module& module, CallTimer measure_call, SuspensionWrapper wrap_suspension)
    : module_(module), measure_call_(std::move(measure_call)), wrap_suspension_(wrap_suspension) {}
TaskRunner::~TaskRunner() = default;

RunOutcome TaskRunner::start_task(Task task, std::vector<AccessAnswer> answers) {
  auto execution = std::make_unique<Execution>(std::move(task), std::move(answers));
  if (execution->task.has_keyed_fusion()) {
    running_call.perturbation = execution->task.perturbation;
    // It never suspends. The fiber gives its calls the stack of any other task.
    Fiber([&] { execution->result = run_keyed_fusion(module_, execution->task, measure_call_); }).resume();
    return *std::move(execution->result);
  }
  if (!are_inputs_intact(execution->task, InputSize::kSmall) ||
      !are_answers_intact(execution->answers, InputSize::kSmall)) {
    return make_damaged_result(module_, execution->task);
  }
  return run_execution(std::move(execution));
}

RunOutcome TaskRunner::resume_task(TaskId task, ItemSnapshot snapshot) {
  std::unique_ptr<Execution> execution = take_suspended_execution(task);
  NEAP_ASSERT(execution != nullptr);
  execution->bodies.restore_body(snapshot);
  if (!is_snapshot_intact(snapshot, InputSize::kSmall)) {
    return make_damaged_result(module_, execution->task);
  }
  execution->answers.push_back({execution->pending_request, std::move(snapshot)});
  return run_execution(std::move(execution));
}

void TaskRunner::cancel_task(TaskId task) { take_suspended_execution(task); }

void TaskRunner::add_run_time(RunOutcome& outcome, uint64_t duration_ns) {
  if (auto* request = std::get_if<AccessRequest>(&outcome)) {
    request->run_time_ns = suspended_executions_.at(request->task)->run_time_ns += duration_ns;
  } else {
    std::get<TaskResult>(outcome).run_time_ns += duration_ns;
  }
}

RunOutcome TaskRunner::run_execution(std::unique_ptr<Execution> execution) {
  if (!execution->fiber) {
    execution->run_time_ns = 0;
    execution->hashes.remove_bodies();
    execution->fiber.emplace([this, &running = *execution] {
      running.result = running.task.is_fused() ? run_fused_task(module_, running.task, measure_call_)
                                               : run_microthread(
                                                     module_, running.task,
                                                     [this, &running](const abi::Access& access) {
                                                       return running.request_snapshot(access, wrap_suspension_);
                                                     },
                                                     running.hashes);
    });
  }
  running_call.perturbation = execution->task.perturbation;
  execution->fiber->resume();
  if (execution->fiber->is_finished()) {
    std::vector<ItemSnapshot> checked_items;
    if (module_checks_items_ && execution->task.microthread != 0 && execution->result->error.empty()) {
      checked_items.swap(execution->task.items);
    }
    if (!verify_large_inputs(execution->task, execution->answers, execution->hashes) ||
        !are_fused_reads_intact(execution->task.fusion, execution->result->fusion.reads)) {
      return make_damaged_result(module_, execution->task);
    }
    bundle_frames(execution->result->frames);
    add_output_checksums(*execution->result, execution->hashes);
    execution->result->run_time_ns = execution->run_time_ns;
    return std::move(*execution->result);
  }
  if (!execution->verify_before_request()) {
    return make_damaged_result(module_, execution->task);
  }
  if (suspended_fiber_count_ < kMaxSuspendedFiberCount) {
    ++suspended_fiber_count_;
  } else {
    execution->unwind_fiber();
  }
  const AccessRequest request{execution->task.id, execution->pending_request};
  const bool is_new = suspended_executions_.emplace(request.task, std::move(execution)).second;
  NEAP_ASSERT(is_new);
  return request;
}

std::unique_ptr<TaskRunner::Execution> TaskRunner::take_suspended_execution(TaskId task) {
  auto node = suspended_executions_.extract(task);
  if (node.empty()) {
    return nullptr;
  }
  suspended_fiber_count_ -= node.mapped()->fiber ? 1 : 0;
  return std::move(node.mapped());
}

}  // namespace neap
