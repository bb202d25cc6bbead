// Which programs fit in the memory of the sites that remain after a drain. Each catalog shard computes the same answer
// from the view, so no site decides for the others (catalog/program_suspender.h).
//
// The programs of View::program_demands are ordered by deadline, and then by submission. One *fits* if it is the first,
// or if two copies of it and of all before it fit beside the durable shards, in the memory caps of the sites that
// stay beyond parameters::drain_horizon.
#pragma once

#include <optional>

#include "membership/view.h"

namespace neap {

struct MemoryBudget {
  bool is_draining = false;   ///< A site is evacuating or leaving, or a drain is evident.
  uint64_t needed_bytes = 0;  ///< By the program and those before it.
  uint64_t available_bytes = 0;
  bool is_first = true;
  /// All programs before it wait, perhaps for this one.
  bool are_earlier_programs_waiting = true;

  bool does_program_fit() const { return is_first || needed_bytes <= available_bytes; }
  bool needs_suspension() const { return is_draining && !does_program_fit(); }
};

std::optional<ProgramDemand> find_program_demand(const View& view, const Uid& program);

/// A program with no demand fits. It takes O(sites + shards + demands) time.
MemoryBudget compute_memory_budget(const View& view, const Uid& program, int64_t now_unix_ms);

}  // namespace neap
