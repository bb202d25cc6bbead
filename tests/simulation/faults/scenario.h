// One run of the fault simulation.
//
//   1. The seed selects a cluster, a subset of the workloads and a subset of the fault kinds.
//   2. In a few episodes, programs and client operations start while faults are injected.
//   3. All faults end. The cluster must become stable, and every program and operation must finish.
//   4. All programs and items are removed. Nothing may be left, and the history must be linearizable.
//
// A seed that loses more disks than the promises cover skips the demands for progress, but checks every answer.
#pragma once

#include "faults/invariant_monitor.h"
#include "faults/program_case.h"

namespace neap::faults {

struct ScenarioReport {
  uint64_t trace_hash = 0;
  Counters reached_counts;  ///< By fault point.
  Counters aimed_counts;    ///< The faults aimed at each fault point.
  Counters counters;
};

/// A failed check ends the process; see check_failure.h.
ScenarioReport run_scenario(uint64_t seed, const ModuleLibrary& modules);

}  // namespace neap::faults
