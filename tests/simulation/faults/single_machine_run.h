#pragma once

#include "faults/program_case.h"

namespace neap::faults {

/// Runs a submission to its end like `neap run --local` with one worker: no replication, stealing or faults.
ProgramResult run_on_single_machine(const std::vector<catalog::Request>& submission);

}  // namespace neap::faults
