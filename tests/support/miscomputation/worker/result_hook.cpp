#include "miscomputation/miscomputing_executor.h"
#include "worker/task_runner.h"

namespace neap {

void add_real_run_time(TaskRunner* runner, RunOutcome& outcome, uint64_t duration_ns) asm("__real_" HOOKED_SYMBOL);
void falsify_outcome(TaskRunner* runner, RunOutcome& outcome, uint64_t duration_ns) asm("__wrap_" HOOKED_SYMBOL);

void falsify_outcome(TaskRunner* runner, RunOutcome& outcome, uint64_t duration_ns) {
  add_real_run_time(runner, outcome, duration_ns);
  if (auto* result = std::get_if<TaskResult>(&outcome)) {
    falsify_result(*result);
  }
}

}  // namespace neap
