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
    : platform_(platform),
      replica_(replica),
      transport_(transport),
      seed_addresses_(seed_addresses.begin(), seed_addresses.end()),
      round_id_(replica.get_process().incarnation),
      query_timer_(platform.loop) {
  // Term 0 is the first start after initialize_cluster().
  if (replica_.get_view().term != 0) {
    start_round({});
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
  const SoleVoterQuery& query = confirmation.query;
  if (query.round_id != round_id_ || origin.view_number > replica_.get_view().number) {
    return;
  }
  if ((query.address.empty() ? awaited_members_.erase(origin.process.site) : awaited_seeds_.erase(query.address)) ==
      0) {
    return;
  }
  confirmations_.emplace(origin.process, query.address);
  if (is_waiting()) {
    return;
  }
  if (confirmations_ == previous_confirmations_) {
    allow_election();
  } else {
    platform_.reach_fault_point("membership.sole_voter_round_repeated");
    start_round(std::move(confirmations_));
  }
}

void SoleVoterGuard::handle_view() {
  if (is_waiting()) {
    start_round({});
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

void SoleVoterGuard::start_round(Confirmations previous_confirmations) {
  previous_confirmations_ = std::move(previous_confirmations);
  confirmations_.clear();
  ++round_id_;
  const View& view = replica_.get_view();
  const SiteId local_site = replica_.get_process().site;
  // The seeds and the absent members of a recovered cluster are likely to be the sites that were lost.
  const bool is_recovered = !view.recovery.excluded_sites.empty();
  awaited_seeds_ = is_recovered ? std::set<Address>() : seed_addresses_;
  awaited_members_.clear();
  for (const auto& [site, info] : view.sites) {
    if (site != local_site && (is_recovered ? info.is_live() : !info.is_replaced)) {
      awaited_members_.emplace(site, info.address);
    }
  }
  if (!is_waiting() || knows_second_voter(replica_) || !view.is_voter(local_site)) {
    allow_election();
    return;
  }
  replica_.set_sole_election_allowed(false);
  query_timer_.start(Duration::zero(), [this] { send_queries(); });
}

void SoleVoterGuard::send_queries() {
  for (const Address& address : awaited_seeds_) {
    const SoleVoterQuery query{.address = address, .round_id = round_id_};
    transport_.send_to_address(address, kNoSite, encode_membership_message(query));
  }
  // The query names no address, because a member that has moved must not answer for the seed at its stored one.
  const SoleVoterQuery member_query{.round_id = round_id_};
  for (const auto& [site, address] : awaited_members_) {
    transport_.send_message(site, kNoSite, Service::kMembership, Priority::kControl,
                            encode_membership_message(member_query));
  }
  query_timer_.start(kQueryInterval, [this] { send_queries(); });
}

}  // namespace neap
