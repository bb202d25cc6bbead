// The invariant of active backups, checked from the outside: at the executors.
//
//   two_executions  A checkpoint or an output has no more tasks than two different sites had computed equal results
//                   for when it was committed.
#pragma once

#include "faults/invariant_monitor.h"
#include "faults/program_case.h"

namespace neap::faults {

class WitnessCheck {
 public:
  /// `cluster` may be constructed later.
  WitnessCheck(SimulatedCluster* cluster, Counters& counters) : cluster_(cluster), counters_(counters) {}

  /// Makes the sites of `options` report their results, with the errors that its `select_error` adds to them.
  SimulatedClusterOptions observe_executors(SimulatedClusterOptions options);
  /// Checks the checkpoints of `program`, and adds the check of its output to `check_result`.
  void watch_program(ProgramCase& program);
  /// To be called from the simulator's fault point hook.
  void handle_fault_point(std::string_view name);

 private:
  class ObservingExecutor;

  struct Execution {
    SiteId site = kNoSite;
    ProgramUid program;
    FrameId frame;
    uint8_t error = 0;
  };

  struct Witnesses {
    std::map<std::pair<FrameId, uint64_t>, SiteId> first_sites;  ///< By frame and digest.
    std::map<FrameId, uint64_t> confirmed_call_counts;           ///< A frame may run again with other fused calls.
    uint64_t confirmed_task_count = 0;
    uint64_t checkpoint_task_limit = 0;  ///< `confirmed_task_count` at the last commit of any checkpoint.
  };

  void record_result(const Execution& execution, TaskResult result);
  void check_checkpoints();

  SimulatedCluster* cluster_;
  Counters& counters_;
  Execution next_execution_;  ///< `select_error` sees each task just before the ObservingExecutor does.
  std::map<ProgramUid, Witnesses> programs_;
};

}  // namespace neap::faults
