#pragma once

#include "checkpoint/protocol.h"

namespace neap::checkpoint {

/// Returns whether `label` is that of a result block (program/result_block.h). Unlike the part of a checkpoint, such
/// an object is never replaced, and after its program's end it cannot be computed again.
constexpr bool is_result_block(const ObjectLabel& label) { return label.number == UINT64_MAX - 1; }

}  // namespace neap::checkpoint
