// Applies a Perturbation (task/task.h) to the memory that a call finds uninitialized, and to its addresses.
#pragma once

#include "task/task.h"
#include "worker/process/module_allocator.h"

namespace neap {

AllocationPolicy get_allocation_policy(Perturbation perturbation);

/// Calls `microthread` with RunningCall::perturbation applied to its stack and to the items that it allocates.
void run_perturbed_call(const abi::Module& module, uint32_t microthread, const abi::Invocation& invocation);

}  // namespace neap
