// The Messenger of a cluster site: chooses for each peer between the direct link and one relay. Where no
// connection is open, a message may take the OverlayRouter instead.
//
// A path is usable if a Probe and its reply both cross it. A search for one starts when the network reports a loss,
// when a peer's messages arrive through a relay, whenever the failure detector asks, and at intervals while a path is
// in continued use, since TCP takes 20 s to report a link that drops packets. It tries the current path first and then
// other relays, and ends with the first reply. A direct reply always wins, and a relayed route in use keeps probing the
// direct link, so it ends soon after the link is repaired.
//
// One operation can cross several broken links, so their timeouts must not add up. A site answers through the relay
// that a message came by. And links rarely break alone: a site that has just needed a relay is *partitioned*, probes
// each path as it uses it, and tries relays almost at once.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <vector>

#include "membership/local_membership.h"
#include "membership/overlay_router.h"
#include "membership/site_transport.h"
#include "transfer/transfer_scheduler.h"

namespace neap {

class RoutingMessenger final : public Messenger {
 public:
  /// `on_refused` learns that nothing listens at the address of a site.
  RoutingMessenger(Platform& platform, const ProcessId& process, const View& view, SiteTransport& transport,
                   std::function<void(SiteId site)> on_refused);

  void send_message(SiteId receiver, Service service, Priority priority, Message message) override;
  void set_message_handler(Service service, MessageHandler handler) override;
  void add_interruption_handler(InterruptionHandler handler) override;
  bool has_send_capacity(SiteId receiver, Priority priority) const override {
    return scheduler_.has_send_capacity(receiver, priority);
  }
  PendingSend schedule_transfer(const TransferRequest& request, Callback start) override;
  void record_transfer(TransferDirection direction, TransferClass transfer_class, size_t byte_count) override {
    scheduler_.record_transfer(direction, transfer_class, byte_count);
  }
  MovePause pause_moves(TransferDirection direction) override { return scheduler_.pause_moves(direction); }

  void send_membership_message(SiteId receiver, const MembershipMessage& message);
  /// Passes a message from another site to the handler of `service`.
  void deliver_message(const ProcessId& sender, Service service, Message message);

  /// Starts a search for a path to `peer` with `probe`, unless one is in progress.
  void probe_peer(SiteId peer, Probe probe = {});
  /// Like probe_peer(), but also tries a relay at once.
  void probe_all_paths(SiteId peer);
  void handle_probe_reply(const Origin& origin);
  std::set<SiteId> list_relayed_peers() const;
  /// Learns from the path of a message that is neither a Probe nor a ProbeReply.
  void observe_origin(const Origin& origin);
  bool is_overloaded() const { return platform_.network.is_overloaded(); }
  const ProcessId& get_local_process() const { return transport_.get_local_process(); }
  Network& get_network() const { return platform_.network; }
  void handle_view() { overlay_.handle_view(); }

 private:
  struct RelayedRoute {
    SiteId relay = kNoSite;
    TimePoint confirmation_time;
    TimePoint start_time = confirmation_time;
  };

  struct Search {
    uint32_t tick_count = 0;
    uint32_t redial_count = 0;
    uint32_t relay_attempt_count = 0;
    uint32_t next_relay_tick = 0;
  };

  struct DirectPathUse {
    TimePoint start_time;  ///< Of the sends since the last probe or pause.
    TimePoint send_time = TimePoint::min();
    std::optional<TimePoint> unanswered_send_time;   ///< The first send since the peer's last message.
    TimePoint confirmation_time = TimePoint::min();  ///< Of the last direct ProbeReply.
  };

  void send_on_path(SiteId receiver, Service service, Priority priority, Message message);
  TransferScheduler::NetworkQueue read_send_queue(SiteId receiver, Priority priority) const;
  DirectPathUse& get_direct_path_use(SiteId peer);
  void record_direct_send(SiteId peer);
  bool is_directly_confirmed(SiteId peer) const;
  bool is_partitioned() const;
  /// Returns whether `peer` is a voter or an always-on site of a large pool, and this site is no voter.
  bool is_sought_by_many(SiteId peer) const;
  uint32_t get_last_search_tick(SiteId peer) const;
  /// Returns whether the pool is large and direct replies have lately been slow. Silence then says little about a link,
  /// and a relay probably needs a new connection.
  bool is_congested() const;
  /// Routes to the sender of a relayed message through the same relay.
  void confirm_relay(const Origin& origin);
  void probe_unanswered_peers();
  void handle_disconnect(SiteId peer, DisconnectReason reason);
  void advance_searches();
  void schedule_search_tick();
  void send_probe(SiteId peer, SiteId relay, Probe probe = {});
  void probe_relay(SiteId peer, uint32_t attempt_index);
  void remember_neighbor(const Origin& origin);
  void report_interruption(SiteId peer);

  Platform& platform_;
  SiteId site_;
  const View& view_;
  SiteTransport& transport_;
  std::function<void(SiteId site)> on_refused_;
  LocalMessenger loopback_;
  OverlayRouter overlay_;
  TransferScheduler scheduler_{platform_, std::bind_front(&RoutingMessenger::read_send_queue, this)};
  std::vector<InterruptionHandler> interruption_handlers_;

  std::map<SiteId, RelayedRoute> relayed_routes_;
  absl::flat_hash_map<SiteId, DirectPathUse> direct_path_uses_;
  std::map<SiteId, Search> searches_;
  std::map<SiteId, uint32_t> failed_search_counts_;  ///< Of such peers, since their last replies.
  std::vector<SiteId> neighbors_;  ///< Sites recently heard on a direct link: the most promising relays.
  SiteId last_relay_ = kNoSite;
  TimePoint overload_end_time_ = TimePoint::min();
  TimePoint partition_end_time_ = TimePoint::min();
  Timer search_timer_;
};

/// Returns the member that follows the id `site` in the ring of ids. `view` has at least one member.
const SiteInfo& find_ring_successor(const View& view, SiteId site);

}  // namespace neap
