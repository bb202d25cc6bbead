#include "membership/sole_voter_guard.h"

namespace neap {
namespace {

constexpr Duration kQueryInterval = std::chrono::milliseconds(250);

bool knows_second_voter(const ViewReplica& replica) {
  return replica.get_raft().get_state().log.get_voters().size() > 1;
}

}  // namespace

SoleVoterGuard::SoleVoterGuard(Platform& platform, const std::vector<Address>& seed_addresses, ViewReplica& replica,
                               SiteTransport& transport)
    : replica_(replica), transport_(transport), query_timer_(platform.loop) {
  const View& view = replica_.get_view();
  const SiteId local_site = replica_.get_process().site;
  // Term 0 is the first start after initialize_cluster().
  if (knows_second_voter(replica_) || !view.is_voter(local_site) || view.term == 0) {
    return;
  }
  // The seeds of a recovered cluster are likely to be the sites that were lost.
  if (view.recovery.excluded_sites.empty()) {
    awaited_addresses_.insert(seed_addresses.begin(), seed_addresses.end());
  }
  for (const auto& [site, info] : view.sites) {
    if (site != local_site && info.is_live()) {
      awaited_addresses_.insert(info.address);
    }
  }
  awaited_addresses_.erase(platform.network.get_local_address());
  if (!awaited_addresses_.empty()) {
    replica_.set_sole_election_allowed(false);
    query_timer_.start(Duration::zero(), [this] { send_queries(); });
  }
}

void SoleVoterGuard::handle_query(const Origin& origin, const SoleVoterQuery& query) {
  if (origin.process == replica_.get_process()) {
    handle_confirmation(origin, {.query = query});  // The seed is an alias of the local address.
  } else if (knows_second_voter(replica_)) {
    transport_.send_reply(origin, ViewUpdate{});
  } else {
    transport_.send_reply(origin, SoleVoterConfirmation{.query = query});
  }
}

void SoleVoterGuard::handle_confirmation(const Origin& origin, const SoleVoterConfirmation& confirmation) {
  if (confirmation.query.incarnation == replica_.get_process().incarnation &&
      origin.view_number <= replica_.get_view().number && awaited_addresses_.erase(confirmation.query.address) > 0 &&
      awaited_addresses_.empty()) {
    allow_election();
  }
}

void SoleVoterGuard::allow_election() {
  awaited_addresses_.clear();
  query_timer_.cancel();
  replica_.set_sole_election_allowed(true);
}

void SoleVoterGuard::send_queries() {
  if (replica_.get_view().voters.size() > 1) {
    allow_election();
    return;
  }
  for (const Address& address : awaited_addresses_) {
    const SoleVoterQuery query{.address = address, .incarnation = replica_.get_process().incarnation};
    transport_.send_to_address(address, kNoSite, encode_membership_message(query));
  }
  query_timer_.start(kQueryInterval, [this] { send_queries(); });
}

}  // namespace neap
