// How a site divides its workers between replays and the attempts that it runs.
//
// Replays come first, in the order of their attempts' peak core shares, since all cores of such an attempt may wait.
#pragma once

#include "execution/frames/frame_runner.h"
#include "repetition/repetition_group.h"

namespace neap {

/// Returns whether far more cores would wait for this site if `replay` took all of its workers.
bool is_backfill_replay(const RepetitionGroup& replay, std::span<FrameRunner* const> runners, uint32_t worker_count);

/// Returns whether `runner` must start no task, so that the parallel loops of a larger attempt's replay get the cores.
bool should_yield_to_replay(const FrameRunner& runner, std::span<RepetitionGroup* const> replays,
                            uint32_t worker_count);

}  // namespace neap
