// Where to cut a collection. Each pair of neighbouring anchors that a cut separates turns local tokens into messages.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>

#include "execution/frames/anchor_table.h"

namespace neap {

Duration sum_run_times(std::span<const AnchorTable::Load> anchors);

/// Returns anchors from `candidates` for as long as that brings their run time closer to `quota`. It grows the
/// receiver's region greedily: the next anchor is the one whose move removes the most cut edges, or adds the fewest.
/// Edges count as run time, so an anchor that removes many moves even with a `quota` of 0.
/// `candidates` are of one collection, in index order. `is_at_receiver` takes the index of any other anchor.
std::vector<AnchorTable::Load> select_anchors(std::span<const AnchorTable::Load> candidates, Duration quota,
                                              absl::FunctionRef<bool(uint64_t index)> is_at_receiver);

}  // namespace neap
