// Keeps a restarted sole voter from electing itself until it has evidence that its disk is current.
//
// No quorum can outvote a sole voter, so one whose disk predates the second voter would start a second history. It
// therefore sends a SoleVoterQuery to each of its seeds and each member of its view. A site that knows a newer view or
// a second voter does not confirm: the sole voter then catches up from it, and ordinary quorums apply. A member
// confirms under its own site id: a new site at its address has an empty disk, and cannot know whether the member
// became a voter.
//
// A *round* ends when all have confirmed. One round proves nothing, because a site can learn a newer view, or swap its
// address, after it has confirmed. The election needs two consecutive rounds that the same processes answered. A
// process never forgets a view, so at the instant between these rounds all of them were running, and none had a newer
// view.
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
  /// Starts again with the members of the new view.
  void handle_view();
  /// Ends the wait, as when the operator has forced a recovery.
  void allow_election();
  /// Returns the addresses of the seeds and members that have not confirmed.
  std::set<Address> get_awaited_addresses() const;

 private:
  /// Each process with the seed address for which it confirmed, which is empty if it confirmed as a member.
  using Confirmations = std::set<std::pair<ProcessId, Address>>;

  bool is_waiting() const { return !awaited_seeds_.empty() || !awaited_members_.empty(); }
  void start_round(Confirmations previous_confirmations);
  void send_queries();

  Platform& platform_;
  ViewReplica& replica_;
  SiteTransport& transport_;
  std::set<Address> seed_addresses_;
  uint64_t round_id_;  ///< Starts at the incarnation, so that an answer to a previous process does not match.
  std::set<Address> awaited_seeds_;
  std::map<SiteId, Address> awaited_members_;
  Confirmations confirmations_;
  Confirmations previous_confirmations_;
  Timer query_timer_;
};

}  // namespace neap
