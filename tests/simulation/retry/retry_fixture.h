#pragma once

#include "dataflow_fixture.h"

namespace neap {

/// A cluster of one-worker sites, whose workers behave as `select_fault` says.
class RetryFixture : public DataflowFixture {
 public:
  /// The entry and the joins of hashing_tasks take 1 ms, and all other tasks `task_duration`. The last
  /// `storage_site_count` of the sites have no worker.
  RetryFixture(size_t site_count, Duration task_duration, uint64_t seed = 1, SiteLimits limits = {},
               size_t storage_site_count = 0)
      : DataflowFixture(
            {.seed = seed,
             .site_count = site_count,
             .host = {.limits = limits},
             .executor = {.min_task_duration = task_duration,
                          .max_task_duration = task_duration,
                          .adjust_duration = adjust_duration},
             .configure_site =
                 [=](size_t index, MembershipOptions& options) {
                   options.worker_count =
                       index < site_count && index + storage_site_count >= site_count ? 0 : options.worker_count;
                 },
             .select_worker_fault = [this](size_t index, const Task& task) { return select_fault(index, task); }}) {}

  static Submission make_program(std::string shape, int width, int round_count) {
    return {.module_path = NEAP_MODULE_DIRECTORY "/hashing_tasks.so",
            .arguments = {std::move(shape), std::to_string(width), std::to_string(round_count)}};
  }

  static std::string compute_expected_output(const Submission& submission) {
    return RetryFixture(2, std::chrono::milliseconds(1)).run_program({submission.module_path, submission.arguments});
  }

  std::string run_program(const Submission& submission) {
    const TimePoint start_time = cluster.get_simulator().get_time();
    last_program = client.submit_program(submission);
    std::string output = finish_program();
    last_run_time = cluster.get_simulator().get_time() - start_time;
    return output;
  }

  std::string finish_program() {
    client.wait_for_program(last_program, std::chrono::hours(2));
    return wait_for_output(last_program);
  }

  void break_site(size_t faulty_index, WorkerFault fault) {
    select_fault = [=](size_t index, const Task& /*task*/) { return index == faulty_index ? fault : WorkerFault(); };
  }

  /// In the order of the site indexes.
  std::vector<uint32_t> list_suspension_periods_s() {
    std::vector<uint32_t> periods_s;
    std::ranges::transform(client.get_status().sites, std::back_inserter(periods_s), &SiteStatus::suspension_period_s);
    return periods_s;
  }

  uint64_t count_fault_point(std::string_view name) { return cluster.get_simulator().get_fault_point_count(name); }

  std::function<WorkerFault(size_t index, const Task& task)> select_fault = [](size_t, const Task&) {
    return WorkerFault();
  };
  ProgramUid last_program;
  Duration last_run_time{};

 private:
  static Duration adjust_duration(std::string_view name, Duration duration) {
    return name == "neap_main" || name == "finish_phase" ? std::min<Duration>(duration, std::chrono::milliseconds(1))
                                                         : duration;
  }
};

}  // namespace neap
