#pragma once

#include "membership/view.h"

namespace neap {

inline constexpr size_t kTargetVoterCount = 5;
/// With three voters, any two sites that stay can admit others. Only a graceful leave after which two active voters
/// hold all replicas goes below it, because those two could not restart without the third.
inline constexpr size_t kMinVoterCount = 3;

/// At most one of the two is set.
struct VoterChange {
  SiteId added = kNoSite;
  SiteId removed = kNoSite;

  bool operator==(const VoterChange&) const = default;
};

/// Returns the next step towards kTargetVoterCount active voters, which are chosen for being always on, then for adding
/// a zone, then a host, then for their age. Age alone never displaces a voter. Repeated steps reach a fixed point.
VoterChange plan_voter_change(const View& view);

}  // namespace neap
