#pragma once

#include <map>
#include <set>
#include <string>

#include "catalog/catalog_protocol.h"
#include "membership/view.h"

namespace neap {

/// Returns the address of a member, and otherwise the id.
std::string describe_site(const View& view, SiteId site);

/// Returns why `shard` acknowledges nothing according to `view`, or an empty string if it looks healthy.
std::string explain_shard(const View& view, ShardId shard);

/// Returns what a program waits for. `details` has the answers of those `participants` that answered a probe in time.
/// `empty_participants` are known to hold none of its state.
catalog::Explanation build_explanation(const View& view, const catalog::ProgramStatus& status,
                                       const std::set<ShardId>& participants,
                                       const std::set<ShardId>& empty_participants,
                                       const std::map<ShardId, std::vector<std::string>>& details,
                                       bool is_outcome_pending);

}  // namespace neap
