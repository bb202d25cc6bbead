// How a worker verifies the inputs of a task and hashes its outputs.
//
// Each input is hashed once. A small one is the worker's own copy, and is verified before the task starts. A large one
// is read in place, and can spend most of its life in use. So it is verified when the task ends, before any of the
// task's effects leave the worker, which also detects damage during the run. `hashes` has the chunks that the task has
// released before.
#pragma once

#include "task/chunk_hashes.h"
#include "task/task.h"

namespace neap {

enum class InputSize : uint8_t { kSmall, kLarge };

/// Verifies the accessed range of `snapshot`, if its body is of size `selected`.
bool is_snapshot_intact(const ItemSnapshot& snapshot, InputSize selected, const ChunkHashes& hashes = {});
/// Verifies the inputs of size `selected`, apart from the large items of a fusion plan.
bool are_inputs_intact(const Task& task, InputSize selected, const ChunkHashes& hashes = {});
/// Verifies the ranges of the large items of `plan` that `reads`, which are sorted, name.
bool are_fused_reads_intact(const FusionPlan& plan, std::span<const FusedRead> reads);

/// Adds checksums to the values of `result` that have none.
void add_output_checksums(TaskResult& result, const ChunkHashes& hashes = {});
bool are_outputs_intact(TaskResult& result);

}  // namespace neap
