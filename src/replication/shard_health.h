#pragma once

#include <optional>
#include <vector>

#include "membership/view.h"

namespace neap {

struct ShardHealth {
  /// Fewer than two live processes hold a complete copy of the shard.
  bool is_under_replicated = false;
  /// No live process holds the shard. It is under-replicated too.
  bool is_unavailable = false;
  /// The replicas are not yet on their target sites.
  bool is_moving = false;
  /// The sites whose return would repair the shard. It is empty if the shard needs only some second site, or is
  /// recovering from disks that are all present. A site that is no longer in View::sites has left or was replaced.
  std::vector<SiteId> awaited_sites;
};

/// Returns the current process of `site`, if `view` shows it as active or leaving.
std::optional<ProcessId> find_live_process(const View& view, SiteId site);

/// Returns whether `view` shows this very incarnation as active or leaving.
bool is_process_live(const View& view, const ProcessId& process);

/// Returns the health of a shard whose entry in `view` is `config`.
ShardHealth get_shard_health(const View& view, const ShardConfig& config);

}  // namespace neap
