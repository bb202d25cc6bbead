// Measures what the worker pool adds to a task, with a listener that only submits more tasks.
#include <fmt/core.h>
#include <sys/resource.h>

#include "base/assert.h"
#include "platform/real/real_event_loop.h"
#include "test_modules.h"
#include "worker/pool/worker_pool.h"

namespace neap {
namespace {

constexpr ItemId kItem{1, 1};
constexpr size_t kItemBytes = 192U << 10U;

struct Workload {
  std::string name;
  uint64_t task_count = 0;
  Script steps;
  /// Each task declares a write of the next of this many items.
  size_t item_count = 0;
  uint64_t program_count = 1;
  uint32_t worker_count = 1;
};

double get_cpu_time_us(int target) {
  rusage usage{};
  ::getrusage(target, &usage);
  return 1e6 * (usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) + usage.ru_utime.tv_usec + usage.ru_stime.tv_usec;
}

class Driver final : public ExecutorListener {
 public:
  explicit Driver(const Workload& workload)
      : workload_(workload),
        pool_(create_worker_pool(loop_, {workload.worker_count, WORKER_EXECUTABLE})),
        arguments_(encode_script(workload.steps)),
        bodies_(workload.item_count, Buffer::copy_from(std::string(kItemBytes, 'a'))) {
    const Buffer code = read_module("scripted");
    const Sha256Digest digest = compute_sha256(code.as_span());
    pool_->set_listener(this);
    pool_->add_module(digest, code);
    for (uint64_t index = 0; index < workload.program_count; ++index) {
      pool_->open_program({index, 0}, digest);
    }
  }

  /// Returns the sum of the tasks' run times.
  uint64_t run_tasks() {
    handle_capacity_change();
    loop_.run_loop();
    return run_time_ns_;
  }

  void handle_task_result(TaskResult result) override {
    NEAP_ASSERT(result.error.empty());
    run_time_ns_ += result.run_time_ns;
    if (!bodies_.empty()) {
      NEAP_ASSERT(result.writes.at(0).body->as_string_view().starts_with("xa"));
      bodies_[result.id % bodies_.size()] = *result.writes[0].body;
    }
    if (++finished_count_ == workload_.task_count) {
      loop_.stop_loop();
    }
  }

  void handle_access_request(TaskId task, const abi::Access& access) override { pool_->resume_task(task, {access}); }

  void handle_capacity_change() override {
    for (; next_id_ < workload_.task_count && pool_->has_capacity(); ++next_id_) {
      Task task{next_id_, {next_id_ % workload_.program_count, 0}, {}, 1, script::kFirst, arguments_};
      if (!bodies_.empty()) {
        task.items.push_back({{kItem, AccessMode::kWrite}, true, bodies_[next_id_ % bodies_.size()]});
      }
      pool_->submit_task(std::move(task));
    }
  }

 private:
  const Workload& workload_;
  RealEventLoop loop_;
  std::unique_ptr<Executor> pool_;
  Buffer arguments_;
  std::vector<Buffer> bodies_;
  TaskId next_id_ = 0;
  uint64_t finished_count_ = 0;
  uint64_t run_time_ns_ = 0;
};

void measure_workload(const Workload& workload) {
  const double site_start_us = get_cpu_time_us(RUSAGE_SELF);
  const double worker_start_us = get_cpu_time_us(RUSAGE_CHILDREN);
  const auto start_time = std::chrono::steady_clock::now();
  const uint64_t run_time_ns = Driver(workload).run_tasks();
  const std::chrono::duration<double, std::micro> elapsed = std::chrono::steady_clock::now() - start_time;
  const double count = workload.task_count;
  fmt::print("{:<16} {:>10.0f} {:>10.2f} {:>10.2f} {:>13.2f} {:>13.2f}\n", workload.name, 1e6 * count / elapsed.count(),
             elapsed.count() / count, run_time_ns / 1e3 / count, (get_cpu_time_us(RUSAGE_SELF) - site_start_us) / count,
             (get_cpu_time_us(RUSAGE_CHILDREN) - worker_start_us) / count);
}

}  // namespace
}  // namespace neap

int main(int argument_count, char** arguments) {
  using namespace neap;
  const std::vector<Workload> workloads{
      {"empty", 2'000'000},
      {"frame-and-token", 1'000'000, {{Operation::kFrame, {kItem}, 16, 1, 1}, {Operation::kToken, {}, 8}}},
      {"undeclared-read", 300'000, {{Operation::kRead, {kItem}}}},
      {"rewrite-192KiB", 30'000, {{Operation::kWrite, {kItem}, 0, 'x'}}, 64},
      {"spin-3M-ticks", 500, {{Operation::kSpin, {}, 0, 3'000'000}}},
      {"8-workers", 8'000, {{Operation::kSpin, {}, 0, 3'000'000}}, 0, 1, 8},
      {"60-programs", 1'000, {{Operation::kSpin, {}, 0, 3'000'000}}, 0, 60},
      {"process-start", 200, {}, 0, 200},
  };
  fmt::print("{:<16} {:>10} {:>10} {:>10} {:>13} {:>13}\n", "workload", "tasks/s", "wall us", "run us", "site CPU us",
             "worker CPU us");
  for (const Workload& workload : workloads) {
    if (argument_count < 2 || workload.name == arguments[1]) {
      measure_workload(workload);
    }
  }
}
