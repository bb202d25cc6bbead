// Carries occasional small messages over connections that are already open, instead of opening another.
//
// A handshake costs as much CPU time as a hundred messages, and every site of a large pool has a few messages for each
// program's coordinator, for the owners of its inputs and for loaded victims. A Packet for a site with no connection
// goes to the connected site whose id is nearest to the receiver's. That id must share a longer prefix with the
// receiver's than the local one does; if none does, the site dials its neighbour in the hypercube of ids. So routes
// have a logarithmic length, and each site needs only a logarithmic number of connections for them.
//
// Packets are numbered and acknowledged end to end. A sender changes to the direct path when a connection appears, when
// an acknowledgement is overdue, or for a large message. It first repeats its unacknowledged packets there, so neither
// a failed hop nor the change loses or reorders a message. It dials in the background once the forwarding has cost
// about as much as a handshake.
//
// In an overloaded pool most acknowledgements are late, and a handshake for each would delay the others further. So
// timeouts open connections at a limited rate. Beyond it, the sender waits, repeats its packets on the present route,
// and waits again before it dials. It then also lets the receiver delay acknowledgements, so that they share packets.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/node_hash_map.h>

#include <array>
#include <map>
#include <optional>

#include "membership/site_transport.h"

namespace neap {

struct OverlayContent {
  Service service = Service::kReplication;
  Priority priority = Priority::kControl;
  uint64_t index = 0;  ///< Among the packets of this priority between the two processes.
  Message payload;
};

class OverlayRouter {
 public:
  using PriorityCounts = std::array<uint64_t, kPriorityCount>;

  /// Every message of Service::kOverlay.
  struct Packet {
    ProcessId sender;
    ProcessId receiver;
    uint64_t view_number = 0;  ///< Each hop waits for this view, which it requests from the previous hop.
    PriorityCounts received_counts{};
    std::optional<OverlayContent> content;
    bool allows_late_acknowledgement = false;  ///< The sender would not dial at its first timeout anyway.
  };

  struct Handlers {
    std::function<void(SiteId receiver, Service service, Priority priority, Message message)> send_directly;
    std::function<void(SiteId peer)> open_connection;
    std::function<void(const ProcessId& sender, Service service, Message message)> deliver_message;
    /// Returns whether links are known to be blocked, so that a timeout is no sign of overload.
    std::function<bool()> is_partitioned;
  };

  OverlayRouter(Platform& platform, const ProcessId& process, const View& view, SiteTransport& transport,
                Handlers handlers);

  /// Returns false if the caller must send `message` on the direct path.
  bool try_send(SiteId receiver, Service service, Priority priority, const Message& message);
  void handle_packet(const ProcessId& previous_hop, const Message& message);
  void handle_view();
  /// A message has arrived on a connection with `site`, which makes it a candidate hop.
  void record_connection(SiteId site) { hop_candidates_.insert(site); }

 private:
  struct Streams {
    ProcessId process;
    PriorityCounts sent_counts{};
    PriorityCounts received_counts{};
    std::vector<OverlayContent> unacknowledged;
    /// By priority and index: the packets that have overtaken an earlier one, since their route was shorter.
    std::array<std::map<uint64_t, OverlayContent>, kPriorityCount> reorder_buffers;
    size_t cost_bytes = 0;       ///< Since the last attempt to connect.
    uint32_t timeout_count = 0;  ///< That have passed or were skipped for the unacknowledged packets.
  };

  struct Peer {
    explicit Peer(EventLoop& loop) : acknowledgement_timer(loop), timeout_timer(loop) {}

    TimePoint direct_path_end_time = TimePoint::min();  ///< Until then, a direct message may be in flight.
    Streams streams;
    bool is_acknowledgement_late = false;  ///< The pending one, which this site owes.
    Timer acknowledgement_timer;
    Timer timeout_timer;
  };

  Peer& get_peer(const ProcessId& process);
  SiteId find_next_hop(SiteId receiver);
  Message encode_packet(Peer& peer, std::optional<OverlayContent> content);
  void forward_packet(SiteId receiver, Priority priority, Message packet);
  void receive_packet(Packet packet, bool is_direct);
  void start_timeout(Peer& peer);
  void handle_timeout(Peer& peer);
  /// Returns false if timeouts have lately opened too many connections.
  bool has_dial_budget() const;
  void use_direct_path(Peer& peer);

  Platform& platform_;
  ProcessId process_;
  const View& view_;
  SiteTransport& transport_;
  Handlers handlers_;
  /// By site and incarnation: around a restart, the view and arriving packets can name different processes of a site.
  absl::node_hash_map<std::pair<SiteId, uint64_t>, Peer> peers_;
  absl::btree_set<SiteId> hop_candidates_;
  TimePoint dial_budget_refill_time_ = TimePoint::min();      ///< When all reserved dials will have been earned back.
  std::vector<std::pair<ProcessId, Message>> early_packets_;  ///< With their previous hops.
  Timer early_packet_timer_{platform_.loop};
};

}  // namespace neap
