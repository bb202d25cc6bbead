#pragma once

#include <algorithm>

#include "parameters/site_limits.h"

namespace neap {

/// The times that govern checkpoints. All scale with SiteLimits::max_progress_loss; the comments give the defaults.
struct CheckpointIntervals {
  explicit CheckpointIntervals(const SiteLimits& limits) : base_loss(limits.max_progress_loss) {}

  /// Returns the progress that a program may lose after `run_time`: a tenth of it, from 60 s to 10 minutes.
  Duration compute_loss_bound(Duration run_time) const { return std::clamp(run_time / 10, base_loss, 10 * base_loss); }

  Duration base_loss;
  /// 1 s: the resolution of a program's schedule, and its shortest interval.
  Duration tick_interval = base_loss / 60;
  /// 10 s: a shorter program takes no checkpoint, and needs no entry in the view.
  Duration first_checkpoint_delay = base_loss / 6;
  /// 5 s: about what any rollback costs, and so the shortest wait for an absent machine.
  Duration min_wait = base_loss / 12;
  /// 10 s: the programs of an unavailable catalog shard take no checkpoints, and would soon exceed their loss bound.
  Duration relocation_delay = base_loss / 6;
  /// 8 s: an upload that still waits for one holder then asks a substitute too.
  Duration substitution_delay = base_loss * 2 / 15;
  /// 5 s: a checkpoint that takes longer is competing with other transfers, and becomes urgent.
  Duration urgency_delay = base_loss / 12;
  /// 2 s: a site that has been sending or receiving an urgent part for this long pauses its planned moves.
  Duration move_pause_delay = base_loss / 30;
  /// 30 s: an outcome is published after this long even if its third copy is still incomplete.
  Duration max_result_delay = base_loss / 2;
  /// 30 s: a leaver waits this long for a checkpoint that is being stored, and that would replace its files.
  Duration max_handover_delay = base_loss / 2;
  /// 5 s: obsolete files remain for this long.
  Duration retention_query_interval = std::min(base_loss, kDefaultSiteLimits.max_progress_loss) / 12;
};

}  // namespace neap
