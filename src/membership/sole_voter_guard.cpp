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
    awaited_seeds_.insert(seed_addresses.begin(), seed_addresses.end());
  }
  for (const auto& [site, info] : view.sites) {
    if (site != local_site && info.is_live()) {
      awaited_members_.emplace(site, info.address);
    }
  }
  awaited_seeds_.erase(platform.network.get_local_address());
  if (is_waiting()) {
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
  if (!is_waiting() || confirmation.query.incarnation != replica_.get_process().incarnation ||
      origin.view_number > replica_.get_view().number) {
    return;
  }
  awaited_seeds_.erase(confirmation.query.address);
  awaited_members_.erase(origin.process.site);
  if (!is_waiting()) {
    allow_election();
  }
}

std::set<Address> SoleVoterGuard::get_awaited_addresses() const {
  std::set<Address> addresses = awaited_seeds_;
  for (const auto& [site, address] : awaited_members_) {
    addresses.insert(address);
  }
  return addresses;
}

void SoleVoterGuard::allow_election() {
  awaited_seeds_.clear();
  awaited_members_.clear();
  query_timer_.cancel();
  replica_.set_sole_election_allowed(true);
}

void SoleVoterGuard::send_queries() {
  if (replica_.get_view().voters.size() > 1) {
    allow_election();
    return;
  }
  for (const Address& address : awaited_seeds_) {
    const SoleVoterQuery query{.address = address, .incarnation = replica_.get_process().incarnation};
    transport_.send_to_address(address, kNoSite, encode_membership_message(query));
  }
  // The query names no address, because a member that has moved must not answer for the seed at its stored one.
  const SoleVoterQuery member_query{.incarnation = replica_.get_process().incarnation};
  for (const auto& [site, address] : awaited_members_) {
    transport_.send_message(site, kNoSite, Service::kMembership, Priority::kControl,
                            encode_membership_message(member_query));
  }
  query_timer_.start(kQueryInterval, [this] { send_queries(); });
}

}  // namespace neap
