#include "faults/loss_bound_check.h"

#include <fmt/format.h>

#include "client/program_operations.h"
#include "faults/check_failure.h"
#include "membership/quarantine.h"

namespace neap::faults {

using namespace std::chrono_literals;

void check_loss_bound(SimulatedCluster& cluster, const InvariantMonitor& monitor, ProgramWorkload& programs,
                      ProgramCase program, RandomSource& random, Counters& counters) {
  Simulator& simulator = cluster.get_simulator();
  SimulatedClient& client = cluster.add_client();
  const Duration loss_bound = cluster.get_host(0).get_options().limits.max_progress_loss;
  const ProgramUid id = program.id;
  const auto has_new_wrong_result = [&monitor, first_view = monitor.get_newest_view()] {
    const View& view = monitor.get_newest_view();
    return std::ranges::any_of(view.sites, [&](const auto& site) {
      return count_wrong_results(view, site.first) > count_wrong_results(first_view, site.first);
    });
  };
  programs.start_program(std::move(program));
  simulator.run_for(random.draw_duration(loss_bound / 3, (kLossCheckBoundCount - 1) * loss_bound));
  const uint64_t promised_task_count = get_program(client, id).task_count;
  simulator.run_for(loss_bound);

  const double probability = random.draw_value({0.4, 0.7, 1.0});
  std::vector<size_t> indexes;
  for (size_t index = 0; index < cluster.get_site_count(); ++index) {
    if (cluster.is_running(index) && random.draw_chance(probability)) {
      cluster.get_host(index).cut_power();
      indexes.push_back(index);
    }
  }
  simulator.run_for(random.draw_duration(1ms, loss_bound / 2));
  for (const size_t index : indexes) {
    if (!cluster.is_running(index)) {
      cluster.restart_site(index);
    }
  }
  const auto check_progress = [&](const ProgramInfo& info) {
    if (info.task_count < promised_task_count && !has_new_wrong_result()) {
      fail_check("loss_bound",
                 fmt::format("program {} fell to {} tasks, but had {} one loss bound before the power cut", info.id,
                             info.task_count, promised_task_count));
    }
  };
  counters["check.rollbacks_within_loss_bound"] += wait_for_program(client, id, check_progress, 10min).rollback_count;
}

}  // namespace neap::faults
