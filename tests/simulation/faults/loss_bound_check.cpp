#include "faults/loss_bound_check.h"

#include <fmt/format.h>

#include "client/program_operations.h"
#include "faults/check_failure.h"
#include "membership/quarantine.h"

namespace neap::faults {
namespace {

using namespace std::chrono_literals;

/// The work may exceed 10 minutes on a small pool. Each minute but two, for the rollback, must then commit as many
/// tasks as one worker would if every task had the maximum duration.
ProgramInfo wait_for_end(SimulatedCluster& cluster, SimulatedClient& client, const ProgramUid& id,
                         const Client::ProgressHandler& on_progress) {
  const uint64_t min_increase = 1min / cluster.get_executor_options().max_task_duration;
  uint64_t min_task_count = 8 * min_increase;
  for (Duration timeout = 10min;; timeout = 1min) {
    try {
      return wait_for_program(client, id, on_progress, timeout);
    } catch (const ClientError&) {
      const uint64_t task_count = get_program(client, id).task_count;
      if (task_count < min_task_count) {
        throw;
      }
      min_task_count = task_count + min_increase;
    }
  }
}

}  // namespace

void check_loss_bound(SimulatedCluster& cluster, const InvariantMonitor& monitor, ProgramWorkload& programs,
                      ProgramCase program, RandomSource& random, Counters& counters) {
  Simulator& simulator = cluster.get_simulator();
  SimulatedClient& client = cluster.add_client();
  const Duration loss_bound = cluster.get_host(0).get_options().limits.max_progress_loss;
  const ProgramUid id = program.id;
  const auto has_new_quarantine = [&monitor, first_view = monitor.get_newest_view()] {
    const View& view = monitor.get_newest_view();
    return std::ranges::any_of(view.sites, [&](const auto& site) {
      return is_quarantined(view, site.first) && !is_quarantined(first_view, site.first);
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
    if (info.task_count < promised_task_count && !has_new_quarantine()) {
      fail_check("loss_bound",
                 fmt::format("program {} fell to {} tasks, but had {} one loss bound before the power cut", info.id,
                             info.task_count, promised_task_count));
    }
  };
  counters["check.rollbacks_within_loss_bound"] += wait_for_end(cluster, client, id, check_progress).rollback_count;
}

}  // namespace neap::faults
