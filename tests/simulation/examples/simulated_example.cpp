#include "examples/simulated_example.h"

#include <cmath>
#include <ranges>

#include "simulation_support/modelled_executor.h"
#include "simulation_support/simulated_cluster.h"
#include "site/cluster_status.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

constexpr Duration kBaseTaskTime = 20us;
constexpr size_t kMaxBodyBytes = size_t{16} << 20U;
constexpr size_t kIntervalCount = 20;

struct ExampleModel {
  bench::ExampleArguments arguments;
  /// Returns the modelled size of a body that a task has written.
  std::function<size_t(const ItemWrite& write)> get_body_size;
  /// Returns the size that the module expects of a modelled body.
  std::function<size_t(size_t size)> get_visible_size;
  std::function<double(const Task& task, const TaskResult& result)> get_task_s;
};

/// The task times are the nominal ones of plan_example().
ExampleModel make_model(const std::string& name, const bench::ExampleArguments& arguments) {
  const auto make_constant = [](size_t size) { return [size](const auto& /*argument*/) { return size; }; };
  const size_t size = arguments[1];
  if (name == "wavefront") {
    return {
        {arguments[0], 1}, make_constant(4 * (size + 1)), make_constant(8), [](const Task& task, const TaskResult&) {
          return task.items.empty() ? 0 : 8e-3;
        }};
  }
  if (name == "shuffle") {
    return {{arguments[0], 1},
            make_constant(4 * size / arguments[0]),
            make_constant(4),
            [size](const Task& task, const TaskResult& result) {
              return static_cast<double>(size) * (!task.items.empty() ? 74e-9 : result.writes.empty() ? 0 : 6e-9);
            }};
  }
  if (name == "pipeline") {
    return {{arguments[0], 1, arguments[2], arguments[3]},
            make_constant(8 * size),
            make_constant(8),
            [](const Task&, const TaskResult& result) { return result.writes.empty() ? 0 : 1e-3; }};
  }
  if (name == "kmeans") {
    return {{arguments[0], 1, arguments[2], arguments[3]},
            [size](const ItemWrite& write) {
              return write.item.kind == ItemKind::kSingle ? write.body->size() : 64 * size;
            },
            [size](size_t body_size) { return body_size == 64 * size ? 64 : body_size; },
            [](const Task& task, const TaskResult& result) {
              return task.items.size() == 2 ? 20e-3 : result.frames.empty() ? 1e-3 : 0;
            }};
  }
  if (name == "cholesky") {
    return {
        {arguments[0], 1}, make_constant(8 * size * size), make_constant(8), [](const Task& task, const TaskResult&) {
          return std::array{5e-4, 5e-3, 5e-3, 10e-3}.at(task.slots.size());
        }};
  }
  return {{arguments[0], 40, 1, arguments[3]},
          [size](const ItemWrite& write) { return write.body->size() * (size / 40); },
          [size](size_t body_size) { return body_size / (size / 40); },
          [step_count = arguments[2]](const Task&, const TaskResult& result) {
            return result.writes.empty() ? 0
                                         : static_cast<double>(result.writes[0].body->size()) / 8 * step_count * 1.8e-9;
          }};
}

using TaskHandler = std::function<void(const FrameId& frame, double task_s)>;

class ExampleExecutor : public ModelledExecutor {
 public:
  ExampleExecutor(Executor& executor, EventLoop& loop, const WorkerModel& workers, const ExampleModel& model,
                  ModelledBodies& bodies, TaskHandler on_task)
      : ModelledExecutor(executor, loop, workers), model_(model), bodies_(bodies), on_task_(std::move(on_task)) {}

  bool can_fuse_tasks() const override { return false; }

 private:
  void shrink_inputs(Task& task) override {
    for (ItemSnapshot& item : task.items) {
      // A repeated body is omitted.
      if (const size_t size = item.body.size() + std::exchange(item.omitted_tail_bytes, 0); size > 0) {
        item.body = Buffer::copy_from(std::string(model_.get_visible_size(size), 0));
      }
    }
    tasks_[task.id] = task;
  }

  Duration expand_result(TaskResult& result) override {
    for (ItemWrite& write : result.writes) {
      if (write.body) {
        write.body = bodies_.make_body(model_.get_body_size(write));
      }
    }
    const Task task = std::move(tasks_.extract(result.id).mapped());
    const double task_s = model_.get_task_s(task, result);
    on_task_(task.frame, task_s);
    return kBaseTaskTime + Duration(std::llround(task_s * 1e9));
  }

  const ExampleModel& model_;
  ModelledBodies& bodies_;
  TaskHandler on_task_;
  std::map<TaskId, Task> tasks_;
};

}  // namespace

ExampleReport simulate_example(const ExampleOptions& options) {
  const bench::ExamplePlan plan =
      bench::plan_example(options.name, options.site_count, options.site_count, options.duration_s);
  const ExampleModel model = make_model(options.name, plan.arguments);
  ModelledBodies bodies(kMaxBodyBytes);
  // A frame counts once, even if it is recalled from a worker or audited.
  std::map<FrameId, std::pair<TimePoint, double>> task_times_s;
  uint32_t started_count = 0;
  std::optional<SimulatedCluster> cluster;
  const auto wrap_executor = [&](Executor& executor, EventLoop& loop) {
    const double speed = std::lerp(1, options.speed_ratio, (started_count++ + 0.5) / options.site_count);
    const WorkerModel workers{.slowdown = (1 + options.speed_ratio) / 2 / speed,
                              .max_interrupting_time = 200us,
                              .task_cpu_time = 30us,
                              .token_cpu_time = 2us,
                              .daemon_interference = 1};
    return std::make_unique<ExampleExecutor>(executor, loop, workers, model, bodies, [&](FrameId frame, double task_s) {
      task_times_s.try_emplace(frame, cluster->get_simulator().get_time(), task_s);
    });
  };
  cluster.emplace(
      SimulatedClusterOptions{.seed = options.seed,
                              .site_count = options.site_count,
                              .host = {.latency = Duration(std::llround(options.link_rtt_ms * 225e3)),
                                       .jitter = Duration(std::llround(options.link_rtt_ms * 50e3)),
                                       .link_mbit = options.link_mbit,
                                       .message_cpu_time = Duration(std::llround(options.message_cpu_us * 1e3)),
                                       .kibibyte_cpu_time = Duration(std::llround(options.kibibyte_cpu_us * 1e3)),
                                       .handshake_cpu_time = 1ms},
                              .executor = {.worker_count = 1},
                              .wrap_executor = wrap_executor});
  if (!cluster->wait_until_stable()) {
    throw std::runtime_error("the sites did not form a stable cluster");
  }
  SimulatedClient& client = cluster->add_client();
  Simulator& simulator = cluster->get_simulator();
  simulator.run_for(1s);
  const TimePoint start_time = simulator.get_time();
  const ProgramUid program = client.submit_program({.module_path = NEAP_MODULE_DIRECTORY "/" + options.name + ".so",
                                                    .arguments = bench::format_arguments(model.arguments)});
  const ProgramInfo info = client.wait_for_program(program, std::llround(100 * options.duration_s) * 1s);
  if (info.state != ProgramInfo::State::kSucceeded) {
    throw std::runtime_error(options.name + " did not succeed: " + info.error);
  }
  ExampleReport report{.makespan_s = std::chrono::duration<double>(simulator.get_time() - start_time).count(),
                       .busy_fractions = std::vector<double>(kIntervalCount)};
  const double core_s = report.makespan_s * options.site_count;
  for (const auto& [time, task_s] : std::views::values(task_times_s)) {
    report.efficiency += task_s / core_s;
    report.busy_fractions.at((time - start_time) * kIntervalCount / (simulator.get_time() - start_time)) +=
        task_s * kIntervalCount / core_s;
  }
  report.roofline =
      plan.compute_roofline(report.efficiency * core_s, options.site_count, options.link_mbit, options.link_rtt_ms);
  for (size_t index = 0; index < options.site_count; ++index) {
    report.sent_bytes += static_cast<double>(cluster->get_host(index).get_traffic().sent_byte_count);
    for (const auto& [name, value] : name_counters(cluster->get_site(index).get_report())) {
      report.counters[name] += static_cast<double>(value);
    }
  }
  for (const auto& [name, count] : simulator.get_fault_point_counts()) {
    report.counters[std::string(name)] = static_cast<double>(count);
  }
  return report;
}

}  // namespace neap
