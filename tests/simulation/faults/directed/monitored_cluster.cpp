#include "monitored_cluster.h"

#include "faults/check_failure.h"
#include "faults/leak_check.h"
#include "faults/single_machine_run.h"

namespace neap::faults {

MonitoredCluster::MonitoredCluster(const SimulatedClusterOptions& options)
    : SimulatedCluster(options), modules_(NEAP_MODULE_DIRECTORY), monitor_(*this, counters_), client_(add_client()) {
  get_simulator().set_fault_point_hook([this](const SimulatedHost& host, std::string_view name) {
    monitor_.handle_fault_point(host, name);
    if (fault_point_handler_) {
      fault_point_handler_(monitor_.get_site_index(host), name);
    }
  });
  EXPECT_TRUE(wait_until_stable());
}

bool MonitoredCluster::run_until(const std::function<bool()>& predicate) {
  return get_simulator().run_until(predicate, std::chrono::minutes(2));
}

void MonitoredCluster::set_fault_point_handler(std::function<void(size_t site_index, std::string_view name)> handler) {
  fault_point_handler_ = std::move(handler);
}

size_t MonitoredCluster::run_to_fault_point(std::string_view name) {
  std::optional<size_t> index;
  set_fault_point_handler(
      [&](size_t site_index, std::string_view reached) { index = reached == name ? site_index : index; });
  if (!run_until([&index] { return index.has_value(); })) {
    fail_check("progress", fmt::format("no site reaches {}", name));
  }
  set_fault_point_handler({});
  return *index;
}

std::array<size_t, 2> MonitoredCluster::get_holders(ShardId shard) const {
  const ShardConfig& config = get_view().shards.at(shard);
  return {monitor_.find_site_index(config.primary.site).value(), monitor_.find_site_index(config.backup.site).value()};
}

ProgramCase MonitoredCluster::start_program(const std::string& module, const std::vector<std::string>& arguments,
                                            bool is_durable, SimulatedClient* client) {
  const ProgramUid id{get_simulator().generate_random(), get_simulator().generate_random()};
  ProgramCase program = modules_.make_case(id, module, arguments, is_durable);
  for (const catalog::Request& request : program.submission) {
    await_success((client != nullptr ? *client : client_).start_request(request));
  }
  return program;
}

ProgramResult MonitoredCluster::wait_for_result(const ProgramCase& program) {
  client_.wait_for_program(program.id);
  return read_result(client_, program.id);
}

void MonitoredCluster::expect_single_machine_result(const ProgramCase& program, bool may_roll_back) {
  const ProgramResult result = wait_for_result(program);
  const ProgramResult expected = run_on_single_machine(program.submission);
  EXPECT_EQ(result.status.phase, catalog::ProgramPhase::kSucceeded) << result.status.error;
  EXPECT_EQ(result.format_output(), expected.format_output());
  EXPECT_EQ(result.status.task_count, expected.status.task_count);
  if (!may_roll_back) {
    EXPECT_EQ(result.status.attempt_number, 1);
  }
}

void MonitoredCluster::expect_reclamation() {
  for (const ProgramInfo& program : list_programs(client_)) {
    remove_program(client_, *parse_uid(program.id));
  }
  for (const NamedItemInfo& item : list_items(client_)) {
    delete_item(client_, item.name);
  }
  check_reclamation(*this);
}

SimulatedClusterOptions make_cluster_options(size_t site_count, Duration task_duration, uint64_t seed) {
  return {.seed = seed,
          .site_count = site_count,
          .executor = {.min_task_duration = task_duration, .max_task_duration = task_duration}};
}

}  // namespace neap::faults
