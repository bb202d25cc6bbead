// Quorums that tolerate one voter whose disk is older than what it acknowledged.
//
// A restarted voter is *recovering* until it holds a committed entry that was proposed after its restart. A quorum is
// either a majority of voters that are not recovering, or a majority plus one of any voters (all, if there are no
// more). Without any one recovering voter it is still a majority, so it overlaps every earlier quorum in a voter that
// has forgotten nothing. That entry also voids the votes that the restarted voter may have forgotten: their candidates
// lack it, so the quorum that committed it refuses them.
//
// Of three voters, two could then never restart without the third. So a voter that exits gracefully writes a *closure*,
// which names another voter as its *witness*, and is recovering from then on. Among three voters, it counts in full in
// a quorum that includes the witness. Each quorum therefore includes the witness until the log admits a later process
// of the voter, and the witness holds that entry. If the disk with the closure is old, the witness's is current: either
// it has forgotten nothing that the voter has, or its log shows the closure to be obsolete. So a change to two voters
// needs the witness of each closure too.
//
// Of four voters, a restarted one would need all four, so adding a site that has just crashed would leave no voter to
// spare. But any two majorities of four overlap in two voters. The fourth is needed only for the overlap with the
// quorums of other voter sets, and a leader proposes such a set only after it has committed an entry. So any three of
// four are a quorum for the *incumbent*: a node that is not recovering, has committed an entry as the leader, and has
// accepted no other leader's since. Had another leader committed one, two of any three would hold it, and one of those
// would refuse the incumbent. While the change to four voters is uncommitted, the previous voters must agree too.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <vector>

#include "membership/view.h"

namespace neap {

struct RaftClosure {
  uint64_t incarnation = 0;  ///< Of the process that wrote it.
  SiteId witness = kNoSite;
};

/// How far quorums can rely on a node's disk.
struct RecoveryStatus {
  bool is_recovering = false;
  std::optional<RaftClosure> closure;
};

/// The highest value, such as a log index, that each site has acknowledged.
class QuorumTracker {
 public:
  void record_value(SiteId site, uint64_t value, const RecoveryStatus& status) {
    Values& values = values_[site];
    values.highest = std::max(values.highest, value);
    if (!status.is_recovering) {
      values.highest_recovered = std::max(values.highest_recovered, value);
    } else if (status.closure && value >= values.highest_closed) {
      values.highest_closed = value;
      values.witness = status.closure->witness;
    }
  }

  uint64_t get_value(SiteId site) const { return get_values(site).highest; }

  /// Returns whether a quorum of `voters` has acknowledged at least `value`. `counts_closures` requires three
  /// voters, and no uncommitted change of them.
  bool has_quorum(const std::vector<SiteId>& voters, uint64_t value, bool counts_closures = false) const {
    size_t total_count = 0;
    size_t recovered_count = 0;
    for (const SiteId voter : voters) {
      const Values values = get_values(voter);
      total_count += values.highest >= value ? 1 : 0;
      const bool is_witnessed = counts_closures && values.highest_closed >= value &&
                                get_value(values.witness) >= value && std::ranges::count(voters, values.witness) != 0;
      recovered_count += values.highest_recovered >= value || is_witnessed ? 1 : 0;
    }
    const size_t majority = voters.size() / 2 + 1;
    return recovered_count >= majority || total_count >= std::min(majority + 1, voters.size());
  }

  /// Returns whether one of `voters` has acknowledged `value` only with a closure, and its witness has not.
  bool lacks_witness(const std::vector<SiteId>& voters, uint64_t value) const {
    return std::ranges::any_of(voters, [&](SiteId voter) {
      const Values values = get_values(voter);
      return values.highest_recovered < value && values.highest_closed >= value && get_value(values.witness) < value;
    });
  }

  bool has_three_of_four(const std::vector<SiteId>& voters, uint64_t value) const {
    const auto has_acknowledged = [&](SiteId voter) { return get_value(voter) >= value; };
    return voters.size() == 4 && std::ranges::count_if(voters, has_acknowledged) >= 3;
  }

  void clear() { values_.clear(); }

 private:
  // Separate values, so that a delayed reply of a previous incarnation cannot vouch for the reply of a recovering one.
  struct Values {
    uint64_t highest = 0;
    uint64_t highest_recovered = 0;
    uint64_t highest_closed = 0;
    SiteId witness = kNoSite;  ///< Of the closure that came with `highest_closed`.
  };

  Values get_values(SiteId site) const {
    const auto entry = values_.find(site);
    return entry == values_.end() ? Values{} : entry->second;
  }

  std::map<SiteId, Values> values_;
};

}  // namespace neap
