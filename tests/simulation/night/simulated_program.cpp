#include "night/simulated_program.h"

#include <fmt/format.h>

#include "driver/program_job.h"
#include "driver/program_sizing.h"
#include "night/simulated_pool.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 50ms;
constexpr Duration kShortTaskDuration = 20us;
/// The modelled duration of a step of padding, which really takes about a nanosecond.
constexpr double kPaddingStepS = 10e-6;

/// Recognizes the padded tasks of the benchmark module by their inputs and effects.
class PaddingExecutor final : public ModelledExecutor {
 public:
  PaddingExecutor(Executor& executor, EventLoop& loop, const WorkerModel& model, const bench::ProgramSpec& spec)
      : ModelledExecutor(executor, loop, model), spec_(spec) {}

  bool can_fuse_tasks() const override { return false; }

 private:
  void shrink_inputs(Task& task) override {
    if (spec_.hot_items) {
      if (task.items.size() == 1) {
        step_counts_[task.id] = spec_.hot_items->padding_steps;
      }
    } else if (!task.items.empty() && !task.slots.empty()) {
      step_counts_[task.id] = spec_.stencil.value().padding_steps;
    } else if (!task.items.empty() && task.items.front().access.mode == AccessMode::kRead) {
      // The leaf's own duration class is in its encoded arguments, so this draws another with the same distribution.
      const bench::TreeNode leaf{.state = task.frame.low};
      step_counts_[task.id] = bench::get_padding_steps(spec_.fork_join.value(), bench::get_duration_class(leaf));
    }
  }

  Duration expand_result(TaskResult& result) override {
    const auto entry = step_counts_.extract(result.id);
    return entry && result.frames.empty() ? convert_seconds(static_cast<double>(entry.mapped()) * kPaddingStepS)
                                          : kShortTaskDuration;
  }

  const bench::ProgramSpec& spec_;
  std::map<TaskId, uint64_t> step_counts_;
};

}  // namespace

cli::Json simulate_program(const NightOptions& options) {
  const bool is_churn = options.benchmark.workload == "churn";
  NightOptions pool_options = options;
  pool_options.benchmark.workload = is_churn ? "night" : options.benchmark.workload;
  bench::Options program_options = options.benchmark;
  program_options.workload = is_churn ? "join-storm" : options.benchmark.workload;
  bench::ClusterResources resources{options.benchmark.site_count * options.benchmark.worker_count, INFINITY,
                                    std::vector<double>(bench::kKernelCount)};
  resources.costs_s[bench::kPaddingStep] = kPaddingStepS;
  const bench::SizedProgram program = size_program(program_options, bench::Schedule(pool_options.benchmark), resources);
  const bench::ProgramJob job = make_program_job(program.spec, program.mesh, BENCH_MODULE_PATH);
  const double work_s = job.work_amounts[bench::kPaddingStep] * kPaddingStepS;

  SimulatedPool pool(pool_options, [&program](Executor& executor, EventLoop& loop, const WorkerModel& model) {
    return std::make_unique<PaddingExecutor>(executor, loop, model, program.spec);
  });
  pool.start_schedule(work_s);
  double submission_s = NAN;
  pool.run_workload([&] {
    SimulatedClient& client = pool.get_client();
    const ProgramUid id = client.submit_program(job.submission);
    submission_s = pool.get_elapsed_s();
    while (!get_program(client, id).has_ended()) {
      if (pool.is_past_timeout()) {
        throw std::runtime_error(fmt::format("unfinished at the timeout: {}", explain_program(client, id).at(0)));
      }
      pool.get_simulator().run_for(kPollInterval);
    }
    if (get_output(client, id) != job.expected_output) {
      throw std::runtime_error("the answer differs from the sequential program's");
    }
  });
  return pool.build_report(work_s, {{"inputs_uploaded", {{submission_s, "the program"}}}});
}

}  // namespace neap
