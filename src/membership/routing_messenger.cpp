#include "membership/routing_messenger.h"

#include <set>

#include "membership/large_pool.h"

namespace neap {
namespace {

constexpr Duration kSearchTick = std::chrono::milliseconds(50);
constexpr uint32_t kFirstRelayTick = 6;
constexpr uint32_t kLastSearchTick = 32;
/// A relayed probe can cost two TLS handshakes, which make an overloaded cluster slower still. So they are limited in
/// rate, and for a while after a direct reply has come late, a search tries a relay only near its end.
constexpr uint32_t kTicksPerRelayAttempt = 4;
constexpr Duration kOverloadPeriod = std::chrono::seconds(5);
/// For this long after a relay has proved necessary, silence is more likely a further broken link than overload.
constexpr Duration kPartitionPeriod = std::chrono::seconds(10);
constexpr uint32_t kFirstRelayTickInPartition = 2;
constexpr size_t kRelayProbesPerTickInPartition = 8;
/// A silent voter of a large pool is probably overloaded, and many sites search for it. So such a search tries relays
/// only once, near its end, and each failure makes the next one last twice as long, up to this many times.
constexpr uint32_t kMaxSearchDoublingCount = 3;
/// A dying process may accept and reset a connection or two before its listening socket closes.
constexpr uint32_t kMaxRedialCount = 3;
constexpr Duration kRouteConfirmationInterval = std::chrono::seconds(1);
/// A send probes a direct path if an earlier one has had no answer for this long: less than any protocol's first retry.
constexpr Duration kSilenceTimeout = std::chrono::milliseconds(200);
/// It is also probed at this interval, because the peer's messages do not prove that the link works towards the peer.
constexpr Duration kDirectConfirmationInterval = std::chrono::seconds(4);
/// A site of a large pool uses dozens of paths. The peer, whose own sends go unanswered, usually notices sooner anyway.
constexpr int kLargePoolConfirmationFactor = 4;
/// A longer pause between sends ends the use of a path. It exceeds the retry intervals of all protocols.
constexpr Duration kMaxSendPause = std::chrono::milliseconds(2500);
constexpr size_t kMaxNeighborCount = 6;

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
      overlay_(platform, process, view, transport,
               {.send_directly = std::bind_front(&RoutingMessenger::send_on_path, this),
                .open_connection = [this](SiteId peer) { send_probe(peer, kNoSite); },
                .deliver_message = std::bind_front(&RoutingMessenger::deliver_message, this),
                .is_partitioned = [this] { return is_partitioned(); }}),
      search_timer_(platform.loop) {
  loopback_.set_message_handler(Service::kOverlay, std::bind_front(&OverlayRouter::handle_packet, &overlay_));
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
  } else if (!overlay_.try_send(receiver, service, priority, message)) {
    send_on_path(receiver, service, priority, std::move(message));
  }
}

PendingSend RoutingMessenger::schedule_transfer(const TransferRequest& request, Callback start) {
  return request.peer == site_ ? Messenger::schedule_transfer(request, std::move(start))
                               : scheduler_.schedule_transfer(request, std::move(start));
}

TransferScheduler::NetworkQueue RoutingMessenger::read_send_queue(SiteId receiver, Priority priority) const {
  const auto route = relayed_routes_.find(receiver);
  const SiteId first_hop = route != relayed_routes_.end() ? route->second.relay : receiver;
  return {first_hop, transport_.get_queued_bytes(first_hop, priority)};
}

void RoutingMessenger::send_on_path(SiteId receiver, Service service, Priority priority, Message message) {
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

RoutingMessenger::DirectPathUse& RoutingMessenger::get_direct_path_use(SiteId peer) {
  if (direct_path_uses_.size() > 2 * view_.sites.size()) {
    direct_path_uses_.clear();  // Most entries are of former members.
  }
  return direct_path_uses_[peer];
}

void RoutingMessenger::record_direct_send(SiteId peer) {
  const TimePoint now = platform_.loop.get_time();
  DirectPathUse& use = get_direct_path_use(peer);
  if (now > use.send_time + kMaxSendPause) {
    use.start_time = now;
    use.unanswered_send_time.reset();
  }
  use.send_time = now;
  use.unanswered_send_time = use.unanswered_send_time.value_or(now);
  const bool is_doubtful = is_partitioned() || (now > *use.unanswered_send_time + kSilenceTimeout && !is_congested());
  const Duration interval = kDirectConfirmationInterval * (is_large_pool(view_) ? kLargePoolConfirmationFactor : 1);
  if ((is_doubtful && !is_directly_confirmed(peer)) || now > use.start_time + platform_.dilate_time(interval)) {
    use.start_time = now;
    probe_peer(peer);
  }
}

bool RoutingMessenger::is_directly_confirmed(SiteId peer) const {
  const auto use = direct_path_uses_.find(peer);
  return use != direct_path_uses_.end() &&
         platform_.loop.get_time() < use->second.confirmation_time + kRouteConfirmationInterval;
}

bool RoutingMessenger::is_partitioned() const {
  return !relayed_routes_.empty() && platform_.loop.get_time() < partition_end_time_ && !is_congested();
}

bool RoutingMessenger::is_sought_by_many(SiteId peer) const {
  const SiteInfo* info = view_.find_site(peer);
  return is_large_pool(view_) && (view_.is_voter(peer) || (info != nullptr && info->is_always_on && info->is_live())) &&
         !view_.is_voter(site_);
}

uint32_t RoutingMessenger::get_last_search_tick(SiteId peer) const {
  const auto entry = failed_search_counts_.find(peer);
  return kLastSearchTick << (entry == failed_search_counts_.end() ? 0
                                                                  : std::min(entry->second, kMaxSearchDoublingCount));
}

bool RoutingMessenger::is_congested() const {
  return is_large_pool(view_) && platform_.loop.get_time() < overload_end_time_;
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

std::set<SiteId> RoutingMessenger::list_relayed_peers() const {
  std::set<SiteId> peers;
  for (const auto& [peer, route] : relayed_routes_) {
    peers.insert(peer);
  }
  return peers;
}

void RoutingMessenger::handle_probe_reply(const Origin& origin) {
  remember_neighbor(origin);
  const SiteId peer = origin.process.site;
  const auto search = searches_.extract(peer);
  const bool has_search_failed = failed_search_counts_.erase(peer) > 0;
  if (origin.relay == kNoSite) {
    DirectPathUse& use = get_direct_path_use(peer);
    use.confirmation_time = platform_.loop.get_time();
    use.unanswered_send_time.reset();
    const auto route = relayed_routes_.extract(peer);
    // A route that is replaced this soon has only overtaken a slow link.
    if (route ? is_large_pool(view_) && use.confirmation_time < route.mapped().start_time + kOverloadPeriod
              : has_search_failed || (search && search.mapped().tick_count >= kFirstRelayTick)) {
      overload_end_time_ = platform_.loop.get_time() + platform_.dilate_time(kOverloadPeriod);
    }
    if (route) {
      report_interruption(peer);
    }
  } else if (search) {
    confirm_relay(origin);
  }
}

void RoutingMessenger::confirm_relay(const Origin& origin) {
  const SiteId peer = origin.process.site;
  const TimePoint now = platform_.loop.get_time();
  const bool was_partitioned = is_partitioned();
  RelayedRoute& route = relayed_routes_[peer];
  route.confirmation_time = now;
  last_relay_ = origin.relay;
  // Under overload, a relay often wins the first race against a link that works.
  if ((now >= overload_end_time_ || route.relay != kNoSite) && !is_sought_by_many(peer)) {
    partition_end_time_ = now + kPartitionPeriod;
  }
  if (std::exchange(route.relay, origin.relay) != origin.relay) {
    platform_.logger.debug("relaying to site {:016x} through {}", peer, origin.address);
    platform_.reach_fault_point("membership.relay_chosen");
    std::erase_if(relayed_routes_,
                  [&](const auto& entry) { return entry.first != peer && !view_.sites.contains(entry.first); });
    report_interruption(peer);
  }
  if (!was_partitioned && is_partitioned()) {
    probe_unanswered_peers();
  }
}

void RoutingMessenger::probe_unanswered_peers() {
  std::set<SiteId> peers;
  for (const auto& [peer, use] : direct_path_uses_) {
    if (use.unanswered_send_time && platform_.loop.get_time() < use.send_time + kMaxSendPause) {
      peers.insert(peer);
    }
  }
  for (const SiteId peer : peers) {
    probe_peer(peer);
  }
}

void RoutingMessenger::observe_origin(const Origin& origin) {
  remember_neighbor(origin);
  const SiteId peer = origin.process.site;
  if (const auto use = direct_path_uses_.find(peer); use != direct_path_uses_.end()) {
    use->second.unanswered_send_time.reset();
  }
  if (origin.relay == kNoSite || relayed_routes_.contains(peer)) {
    return;
  }
  // Without this condition, the messages in flight after a repair would make two sites adopt the relay in turn.
  if (!is_directly_confirmed(peer)) {
    confirm_relay(origin);
    probe_peer(peer);
  } else if (!searches_.contains(peer)) {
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
  std::erase_if(failed_search_counts_, [this](const auto& entry) { return !is_sought_by_many(entry.first); });
  std::erase_if(searches_, [this](const auto& entry) {
    const auto& [peer, search] = entry;
    if (!is_sought_by_many(peer)) {
      return search.tick_count >= kLastSearchTick || !(view_.is_site_live(peer) || view_.is_voter(peer));
    }
    const bool has_failed = search.tick_count >= get_last_search_tick(peer);
    if (has_failed) {
      ++failed_search_counts_[peer];
    }
    return has_failed;
  });
  const bool is_overloaded = platform_.loop.get_time() < overload_end_time_;
  const uint32_t routine_relay_tick = is_overloaded ? kLastSearchTick + 1 - kTicksPerRelayAttempt : kFirstRelayTick;
  const uint32_t first_relay_tick = is_partitioned() ? kFirstRelayTickInPartition : routine_relay_tick;
  std::vector<SiteId> silent_peers;
  for (auto& [peer, search] : searches_) {
    const uint32_t relay_tick =
        is_sought_by_many(peer) ? get_last_search_tick(peer) + 1 - kTicksPerRelayAttempt : first_relay_tick;
    if (++search.tick_count >= std::max(relay_tick, search.next_relay_tick)) {
      silent_peers.push_back(peer);
    }
  }
  if (!silent_peers.empty() && platform_.network.is_overloaded()) {
    silent_peers.clear();
    platform_.reach_fault_point("membership.relay_postponed");
  }
  const size_t max_probe_count = is_partitioned() ? kRelayProbesPerTickInPartition : 1;
  for (size_t count = 0; count < max_probe_count && !silent_peers.empty(); ++count) {
    const SiteId peer = silent_peers[platform_.loop.generate_random() % silent_peers.size()];
    std::erase(silent_peers, peer);
    Search& search = searches_.at(peer);
    search.next_relay_tick = search.tick_count + kTicksPerRelayAttempt;
    probe_relay(peer, search.relay_attempt_count++);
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
  if (is_partitioned() && last_relay_ != peer) {
    std::erase(relays, last_relay_);
    relays.push_back(last_relay_);
  }
  if (!relays.empty()) {
    send_probe(peer, relays[relays.size() - 1 - attempt_index % relays.size()]);
  }
  // The links to the neighbors may have broken too.
  if (const SiteInfo& info = find_ring_successor(view_, platform_.loop.generate_random());
      (attempt_index > 0 || relays.empty()) && info.is_live() && info.process.site != peer &&
      info.process.site != site_) {
    send_probe(peer, info.process.site);
  }
}

void RoutingMessenger::remember_neighbor(const Origin& origin) {
  const SiteId neighbor = origin.relay == kNoSite ? origin.process.site : origin.relay;
  overlay_.record_connection(neighbor);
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
