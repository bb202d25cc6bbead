#include "faults/witness_check.h"

#include "catalog/checkpoints/checkpoint_state.h"
#include "faults/check_failure.h"
#include "memory/record_key.h"
#include "miscomputation/miscomputing_executor.h"
#include "repetition/task_inputs.h"
#include "task/forwarding_executor.h"

namespace neap::faults {
namespace {

/// Until the record of a checkpoint is in a replica.
constexpr Duration kRecordDelay = std::chrono::milliseconds(200);

template <class Record>
std::optional<Record> find_record(Site& site, const ProgramUid& program) {
  std::optional<Record> record;
  site.get_replica_manager().scan_records(get_home_shard(site.get_view(), program),
                                          make_record_key(Record::kKeyPrefix, program),
                                          [&record](std::string_view /*key*/, const Message& value) {
                                            if (value.is_intact()) {
                                              record = decode<Record>(value);
                                            }
                                          });
  return record;
}

}  // namespace

class WitnessCheck::ObservingExecutor final : public ForwardingExecutor, private ExecutorListener {
 public:
  ObservingExecutor(WitnessCheck& check, std::unique_ptr<Executor> inner)
      : ForwardingExecutor(*inner), check_(check), inner_(std::move(inner)) {
    inner_->set_listener(this);
  }

  void set_listener(ExecutorListener* listener) override { listener_ = listener; }

  void submit_task(Task task) override {
    executions_[task.id] = check_.next_execution_;
    ForwardingExecutor::submit_task(std::move(task));
  }

 private:
  void handle_task_result(TaskResult result) override {
    check_.record_result(executions_.extract(result.id).mapped(), result);
    listener_->handle_task_result(std::move(result));
  }

  void handle_access_request(TaskId task, const abi::Access& access) override {
    listener_->handle_access_request(task, access);
  }
  void handle_capacity_change() override { listener_->handle_capacity_change(); }
  bool take_back_task(TaskId task) override { return listener_->take_back_task(task); }

  WitnessCheck& check_;
  std::unique_ptr<Executor> inner_;
  ExecutorListener* listener_ = nullptr;
  std::map<TaskId, Execution> executions_;
};

SimulatedClusterOptions WitnessCheck::observe_executors(SimulatedClusterOptions options) {
  options.select_error = [this, select_error = options.select_error](size_t index, const Task& task) {
    next_execution_ = {cluster_->get_site(index).get_report().process.site, task.program, task.frame,
                       select_error(index, task)};
    return next_execution_.error;
  };
  options.wrap_executor = [this, wrap_executor = options.wrap_executor](Executor& executor, EventLoop& loop) {
    return std::make_unique<ObservingExecutor>(*this, wrap_executor(executor, loop));
  };
  return options;
}

void WitnessCheck::record_result(const Execution& execution, TaskResult result) {
  const auto program = programs_.find(execution.program);
  if (program == programs_.end() || !result.error.empty()) {
    return;
  }
  if (execution.error != 0) {
    falsify_result(result, execution.error);
  }
  Witnesses& witnesses = program->second;
  const SiteId first_site =
      witnesses.first_sites.try_emplace({execution.frame, compute_result_digest(result)}, execution.site).first->second;
  if (uint64_t& call_count = witnesses.confirmed_call_counts[execution.frame];
      first_site != execution.site && result.get_call_count() > call_count) {
    witnesses.confirmed_task_count += result.get_call_count() - std::exchange(call_count, result.get_call_count());
  }
}

void WitnessCheck::watch_program(ProgramCase& program) {
  program.check_result = [this, &witnesses = programs_[program.id], description = program.description,
                          check_result = program.check_result](const ProgramResult& result) {
    const catalog::ProgramStatus& status = result.status;
    if (status.verification->is_confirmed && status.verification->run_count == 1) {
      ++counters_["check.confirmed_outputs"];
      if (status.task_count > witnesses.confirmed_task_count) {
        fail_check("two_executions", fmt::format("{} is verified after {} tasks, but two sites agree on only {}",
                                                 description, status.task_count, witnesses.confirmed_task_count));
      }
    }
    return check_result(result);
  };
}

void WitnessCheck::handle_fault_point(std::string_view name) {
  // A relocation may find a checkpoint whose catalog shard failed before it learned of the commit.
  if (programs_.empty() || (name != "checkpoint.committed" && !name.starts_with("relocation."))) {
    return;
  }
  for (auto& [program, witnesses] : programs_) {
    witnesses.checkpoint_task_limit = witnesses.confirmed_task_count;
  }
  cluster_->get_simulator().schedule_timer(kRecordDelay, [this] { check_checkpoints(); });
}

void WitnessCheck::check_checkpoints() {
  for (size_t index = 0; index < cluster_->get_site_count(); ++index) {
    if (!cluster_->is_running(index)) {
      continue;
    }
    for (const auto& [program, witnesses] : programs_) {
      const auto record = find_record<ProgramRecord>(cluster_->get_site(index), program);
      const auto state = find_record<CheckpointState>(cluster_->get_site(index), program);
      if (!record || !state || record->runs.front().role != RunRole::kActiveBackup || !state->runs.front().checkpoint) {
        continue;
      }
      ++counters_["check.confirmed_checkpoints"];
      if (const uint64_t task_count = state->runs.front().checkpoint->totals.task_count;
          task_count > witnesses.checkpoint_task_limit) {
        fail_check("two_executions",
                   fmt::format("program {} has a checkpoint of {} tasks, but two sites had agreed on only {}",
                               format_uid(program), task_count, witnesses.checkpoint_task_limit));
      }
    }
  }
}

}  // namespace neap::faults
