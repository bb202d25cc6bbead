#include "membership/routing_messenger.h"

namespace neap {
namespace {

constexpr Duration kSearchTick = std::chrono::milliseconds(200);
constexpr uint32_t kFirstRelayTick = 2;
constexpr uint32_t kLastSearchTick = 8;
/// A relayed probe can cost two TLS handshakes, which make an overloaded cluster slower still. So they are limited in
/// rate, and for a while after a direct reply has come late, a search tries a relay only in its last tick.
constexpr size_t kMaxRelayProbesPerTick = 3;
constexpr Duration kOverloadPeriod = std::chrono::seconds(5);
/// A dying process may accept and reset a connection or two before its listening socket closes.
constexpr uint32_t kMaxRedialCount = 3;
constexpr Duration kRouteConfirmationInterval = std::chrono::seconds(1);
/// A direct path in use is probed after this long with no message from the peer.
constexpr Duration kSilenceTimeout = std::chrono::milliseconds(900);
/// It is also probed at this interval, because the peer's messages do not prove that the link works towards the peer.
constexpr Duration kDirectConfirmationInterval = std::chrono::seconds(4);
/// A longer pause between sends ends the use of a path. It exceeds the retry intervals of all protocols.
constexpr Duration kMaxSendPause = std::chrono::milliseconds(2500);
constexpr size_t kMaxNeighborCount = 6;
/// A search tries the latest neighbor, then random neighbors, and after this many attempts random members.
constexpr uint32_t kNeighborAttemptCount = 5;

}  // namespace

const SiteInfo& find_ring_successor(const View& view, SiteId site) {
  const auto entry = view.sites.upper_bound(site);
  return (entry == view.sites.end() ? view.sites.begin() : entry)->second;
}

RoutingMessenger::RoutingMessenger(Platform& platform, const ProcessId& process, const View& view,
                                   SiteTransport& transport, std::function<void(SiteId site)> on_refused)
    : platform_(platform),
      site_(process.site),
      view_(view),
      transport_(transport),
      on_refused_(std::move(on_refused)),
      loopback_(platform.loop, process),
      search_timer_(platform.loop) {
  platform_.network.add_disconnect_handler(
      [this](const Address& address, DisconnectReason reason, const std::string& /*detail*/) {
        for (const SiteId peer : transport_.find_sites(address)) {
          handle_disconnect(peer, reason);
        }
      });
}

void RoutingMessenger::send_message(SiteId receiver, Service service, Priority priority, Message message) {
  if (receiver == site_) {
    loopback_.send_message(receiver, service, priority, std::move(message));
    return;
  }
  SiteId relay = kNoSite;
  if (const auto route = relayed_routes_.find(receiver); route != relayed_routes_.end()) {
    relay = route->second.relay;
    if (platform_.loop.get_time() > route->second.confirmation_time + kRouteConfirmationInterval) {
      probe_peer(receiver);
    }
  } else if (service != Service::kMembership) {  // The failure detector watches the paths of the membership protocols.
    record_direct_send(receiver);
  }
  transport_.send_message(receiver, relay, service, priority, std::move(message));
}

void RoutingMessenger::record_direct_send(SiteId peer) {
  if (direct_path_uses_.size() > 2 * view_.sites.size()) {
    direct_path_uses_.clear();  // Most entries are of former members.
  }
  const TimePoint now = platform_.loop.get_time();
  DirectPathUse& use = direct_path_uses_[peer];
  const bool is_silent =
      use.send_time > use.receive_time && now > std::max(use.start_time, use.receive_time) + kSilenceTimeout;
  if (now > use.send_time + kMaxSendPause) {
    use.start_time = now;
  } else if (is_silent || now > use.start_time + kDirectConfirmationInterval) {
    use.start_time = now;
    probe_peer(peer);
  }
  use.send_time = now;
}

void RoutingMessenger::set_message_handler(Service service, MessageHandler handler) {
  loopback_.set_message_handler(service, std::move(handler));
}

void RoutingMessenger::add_interruption_handler(InterruptionHandler handler) {
  interruption_handlers_.push_back(std::move(handler));
}

void RoutingMessenger::send_membership_message(SiteId receiver, const MembershipMessage& message) {
  send_message(receiver, Service::kMembership, Priority::kControl, encode_membership_message(message));
}

void RoutingMessenger::deliver_message(const ProcessId& sender, Service service, Message message) {
  loopback_.deliver_message(sender, service, std::move(message));
}

void RoutingMessenger::probe_peer(SiteId peer, Probe probe) {
  if (!searches_.try_emplace(peer).second) {
    return;
  }
  send_probe(peer, kNoSite, probe);
  if (const auto route = relayed_routes_.find(peer); route != relayed_routes_.end()) {
    send_probe(peer, route->second.relay, probe);
  }
  schedule_search_tick();
}

void RoutingMessenger::probe_all_paths(SiteId peer) {
  searches_.erase(peer);
  probe_peer(peer);
  probe_relay(peer, 0);
}

void RoutingMessenger::handle_probe_reply(const Origin& origin) {
  remember_neighbor(origin);
  const SiteId peer = origin.process.site;
  const auto search = searches_.extract(peer);
  if (origin.relay == kNoSite) {
    if (relayed_routes_.erase(peer) != 0) {
      report_interruption(peer);
    } else if (search && search.mapped().tick_count >= kFirstRelayTick) {
      overload_end_time_ = platform_.loop.get_time() + kOverloadPeriod;
    }
  } else if (search) {
    RelayedRoute& route = relayed_routes_[peer];
    route.confirmation_time = platform_.loop.get_time();
    if (std::exchange(route.relay, origin.relay) != origin.relay) {
      platform_.logger.debug("relaying to site {:016x} through {}", peer, origin.address);
      platform_.reach_fault_point("membership.relay_chosen");
      std::erase_if(relayed_routes_,
                    [&](const auto& entry) { return entry.first != peer && !view_.sites.contains(entry.first); });
      report_interruption(peer);
    }
  }
}

void RoutingMessenger::observe_origin(const Origin& origin) {
  remember_neighbor(origin);
  const SiteId peer = origin.process.site;
  if (const auto use = direct_path_uses_.find(peer); use != direct_path_uses_.end()) {
    use->second.receive_time = platform_.loop.get_time();
  }
  if (origin.relay != kNoSite && !relayed_routes_.contains(peer) && !searches_.contains(peer)) {
    probe_peer(peer);
    send_probe(peer, origin.relay);
  }
}

void RoutingMessenger::handle_disconnect(SiteId peer, DisconnectReason reason) {
  std::vector<SiteId> interrupted_peers;
  for (const auto& [receiver, route] : relayed_routes_) {
    if (route.relay == peer) {
      interrupted_peers.push_back(receiver);
    }
  }
  // On a relayed route, the direct link carries only probes, which are expected to fail.
  const bool is_direct = !relayed_routes_.contains(peer);
  if (is_direct) {
    interrupted_peers.push_back(peer);
    const auto search = searches_.find(peer);
    if (reason == DisconnectReason::kRefused) {
      on_refused_(peer);
    } else if (search != searches_.end() && search->second.redial_count++ < kMaxRedialCount) {
      send_probe(peer, kNoSite);
    }
  }
  for (const SiteId interrupted_peer : interrupted_peers) {
    if (view_.is_site_live(interrupted_peer)) {
      probe_peer(interrupted_peer);
    }
    report_interruption(interrupted_peer);
  }
}

void RoutingMessenger::advance_searches() {
  // Voters are sought in any state: after a cold start, the view is out of date until they have found each other.
  std::erase_if(searches_, [this](const auto& entry) {
    return entry.second.tick_count == kLastSearchTick ||
           !(view_.is_site_live(entry.first) || view_.is_voter(entry.first));
  });
  const uint32_t first_relay_tick = platform_.loop.get_time() < overload_end_time_ ? kLastSearchTick : kFirstRelayTick;
  std::vector<SiteId> silent_peers;
  for (auto& [peer, search] : searches_) {
    if (++search.tick_count >= first_relay_tick) {
      silent_peers.push_back(peer);
    }
  }
  for (size_t count = 0; count < kMaxRelayProbesPerTick && !silent_peers.empty(); ++count) {
    const SiteId peer = silent_peers[platform_.loop.generate_random() % silent_peers.size()];
    std::erase(silent_peers, peer);
    probe_relay(peer, searches_.at(peer).relay_attempt_count++);
  }
  schedule_search_tick();
}

void RoutingMessenger::schedule_search_tick() {
  if (!searches_.empty() && !search_timer_.is_pending()) {
    search_timer_.start(kSearchTick, [this] { advance_searches(); });
  }
}

void RoutingMessenger::send_probe(SiteId peer, SiteId relay, Probe probe) {
  transport_.send_message(peer, relay, Service::kMembership, Priority::kControl, encode_membership_message(probe));
}

void RoutingMessenger::probe_relay(SiteId peer, uint32_t attempt_index) {
  std::vector<SiteId> relays = neighbors_;
  std::erase(relays, peer);
  const uint64_t random = platform_.loop.generate_random();
  if (!relays.empty() && attempt_index < kNeighborAttemptCount) {
    send_probe(peer, attempt_index == 0 ? relays.back() : relays[random % relays.size()]);
  } else if (const SiteInfo& info = find_ring_successor(view_, random);
             info.is_live() && info.process.site != peer && info.process.site != site_) {
    send_probe(peer, info.process.site);
  }
}

void RoutingMessenger::remember_neighbor(const Origin& origin) {
  const SiteId neighbor = origin.relay == kNoSite ? origin.process.site : origin.relay;
  std::erase(neighbors_, neighbor);
  if (neighbors_.size() == kMaxNeighborCount) {
    neighbors_.erase(neighbors_.begin());
  }
  neighbors_.push_back(neighbor);
}

void RoutingMessenger::report_interruption(SiteId peer) {
  for (const InterruptionHandler& handler : interruption_handlers_) {
    handler(peer);
  }
}

}  // namespace neap
