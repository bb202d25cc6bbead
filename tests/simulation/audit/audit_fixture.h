#pragma once

#include <numeric>

#include "dataflow_fixture.h"

namespace neap {

/// A cluster whose tasks take 2 ms, and whose sites compute wrongly as `select_error` says.
class AuditFixture : public DataflowFixture {
 public:
  explicit AuditFixture(size_t site_count, double audit_fraction = SiteLimits().audit_fraction, uint64_t seed = 1,
                        Duration task_duration = std::chrono::milliseconds(2))
      : DataflowFixture(
            {.seed = seed,
             .site_count = site_count,
             .host = {.limits = {.audit_fraction = audit_fraction}},
             .executor = {.min_task_duration = task_duration, .max_task_duration = task_duration},
             .select_error = [this](size_t index, const Task& task) { return select_error(index, task); }}) {}

  static Submission make_ring(int step_count, int cell_count = 64) {
    return {.module_path = NEAP_MODULE_DIRECTORY "/hashed_ring.so",
            .arguments = {"24", std::to_string(cell_count), "8", std::to_string(step_count)}};
  }

  static std::string compute_expected_output(const Submission& submission) {
    AuditFixture fixture(2, 0);
    return fixture.run_program({submission.module_path, submission.arguments});
  }

  std::string run_program(const Submission& submission) {
    last_program = client.submit_program(submission);
    return wait_for_output(last_program);
  }

  void break_site(size_t faulty_index) {
    select_error = [faulty_index](size_t index, const Task& /*task*/) { return index == faulty_index; };
  }

  uint32_t count_attempts() { return get_program(client, last_program).attempt_number; }

  double sum_counter(uint64_t EngineCounters::*counter) {
    const std::vector<uint64_t> values = read_counter(counter);
    return static_cast<double>(std::reduce(values.begin(), values.end()));
  }

  /// Returns one field of each site's status, in the order of the site indexes.
  template <class Field>
  std::vector<Field> read_status(Field SiteStatus::*field) {
    std::vector<Field> values;
    for (const SiteStatus& site : client.get_status().sites) {
      values.push_back(site.*field);
    }
    return values;
  }

  void wait_for_fault_point(std::string_view name) {
    Simulator& simulator = cluster.get_simulator();
    ASSERT_TRUE(
        simulator.run_until([&] { return simulator.get_fault_point_count(name) > 0; }, std::chrono::minutes(1)));
  }

  std::function<uint8_t(size_t index, const Task& task)> select_error = [](size_t, const Task&) { return 0; };
  ProgramUid last_program;
};

}  // namespace neap
