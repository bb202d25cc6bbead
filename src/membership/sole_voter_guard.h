// Keeps a restarted sole voter from electing itself until it has evidence that its disk is current.
//
// No quorum can outvote a sole voter, so one whose disk predates the second voter would fork the sequence of views. It
// therefore sends a SoleVoterQuery to each of its seeds and each live member of its stored view, and starts no election
// before all have confirmed. A site that knows a newer view or a second voter does not confirm: the sole voter then
// catches up from it, and ordinary quorums apply.
#pragma once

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
  const std::set<Address>& get_awaited_addresses() const { return awaited_addresses_; }

 private:
  void send_queries();

  ViewReplica& replica_;
  SiteTransport& transport_;
  std::set<Address> awaited_addresses_;
  Timer query_timer_;
};

}  // namespace neap
