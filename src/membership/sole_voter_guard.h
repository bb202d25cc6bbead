// Keeps a restarted sole voter from electing itself until it has evidence that its disk is current.
//
// No quorum can outvote a sole voter, so one whose disk predates the second voter would fork the sequence of views. It
// therefore sends a SoleVoterQuery to each of its seeds and each live member of its stored view, and starts no election
// before all have confirmed. A site that knows a newer view or a second voter does not confirm: the sole voter then
// catches up from it, and ordinary quorums apply. A member confirms under its own site id: a new site at its address
// has an empty disk, and cannot know whether the member became a voter.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "membership/site_transport.h"
#include "membership/view_replica.h"

namespace neap {

class SoleVoterGuard {
 public:
  SoleVoterGuard(Platform& platform, const std::vector<Address>& seed_addresses, ViewReplica& replica,
                 SiteTransport& transport);

  void handle_query(const Origin& origin, const SoleVoterQuery& query);
  void handle_confirmation(const Origin& origin, const SoleVoterConfirmation& confirmation);
  /// Ends the wait, as when the operator has forced a recovery.
  void allow_election();
  /// Returns the addresses of the seeds and members that have not confirmed.
  std::set<Address> get_awaited_addresses() const;

 private:
  bool is_waiting() const { return !awaited_seeds_.empty() || !awaited_members_.empty(); }
  void send_queries();

  ViewReplica& replica_;
  SiteTransport& transport_;
  std::set<Address> awaited_seeds_;
  std::map<SiteId, Address> awaited_members_;
  Timer query_timer_;
};

}  // namespace neap
