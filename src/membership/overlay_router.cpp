#include "membership/overlay_router.h"

#include <bit>

#include "base/codec.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

/// No direct message is in flight for this long, and the network keeps an idle connection longer.
constexpr Duration kConnectionLifetime = 55s;
/// Longer than the delay of a channel's receipt, which then carries the acknowledgement.
constexpr Duration kAcknowledgementDelay = 120ms;
constexpr Duration kLateAcknowledgementDelay = 1s;
/// The successive timeouts of a peer. The last one opens a connection whatever the budget.
constexpr std::array<Duration, 3> kAcknowledgementTimeouts{260ms, 1800ms, 3s};
/// Timeouts may open kMaxDialBurstCount connections at once, and one for each kDialInterval in the long run.
constexpr int kMaxDialBurstCount = 4;
constexpr Duration kDialInterval = 5s;
constexpr size_t kMaxPayloadBytes = size_t{16} << 10U;
constexpr size_t kMaxUnacknowledgedCount = 64;
constexpr size_t kMaxEarlyPacketCount = 1024;
constexpr size_t kMaxFormerMemberCount = 1024;
/// Forwarding a packet costs as much as this many further bytes in it.
constexpr size_t kPacketCostBytes = size_t{2} << 10U;
constexpr size_t kHandshakeCostBytes = 32 * kPacketCostBytes;

/// Returns an active site next to the id `site` with its first bit that differs from `receiver` inverted. The result
/// shares a longer prefix with `receiver` than `site` does, and is `receiver` if there is no other.
SiteId find_hypercube_neighbour(const View& view, SiteId site, SiteId receiver) {
  const uint64_t bit = std::bit_floor(site ^ receiver);
  const auto find_active_site = [&](auto entry, auto end) {
    for (; entry != end && (entry->first ^ receiver) < bit; ++entry) {
      if (entry->second.state == SiteState::kActive) {
        return entry->first;
      }
    }
    return receiver;
  };
  const auto start = view.sites.lower_bound(site ^ bit);
  return receiver >= (site ^ bit) ? find_active_site(start, view.sites.end())
                                  : find_active_site(std::make_reverse_iterator(start), view.sites.rend());
}

}  // namespace

OverlayRouter::OverlayRouter(Platform& platform, const ProcessId& process, const View& view, SiteTransport& transport,
                             Handlers handlers)
    : platform_(platform), process_(process), view_(view), transport_(transport), handlers_(std::move(handlers)) {}

OverlayRouter::Peer& OverlayRouter::get_peer(const ProcessId& process) {
  Peer& peer = peers_.try_emplace(std::pair(process.site, process.incarnation), platform_.loop).first->second;
  peer.streams.process = process;
  return peer;
}

SiteId OverlayRouter::find_next_hop(SiteId receiver) {
  SiteId next_hop = kNoSite;
  const uint64_t first_bit = std::bit_floor(process_.site ^ receiver);
  uint64_t distance_limit = first_bit;
  for (auto entry = hop_candidates_.lower_bound(receiver & ~(first_bit - 1));
       entry != hop_candidates_.end() && (*entry ^ receiver) < first_bit;) {
    if (const SiteId site = *entry; (site ^ receiver) < distance_limit) {
      const SiteInfo* info = view_.find_site(site);
      if (info == nullptr || !platform_.network.is_connected(info->address)) {
        entry = hop_candidates_.erase(entry);
        continue;
      }
      if (site == receiver || info->state == SiteState::kActive) {
        next_hop = site;
        distance_limit = site ^ receiver;
      }
    }
    ++entry;
  }
  return next_hop != kNoSite ? next_hop : find_hypercube_neighbour(view_, process_.site, receiver);
}

bool OverlayRouter::try_send(SiteId receiver, Service service, Priority priority, const Message& message) {
  // The other services have large replies, serve a waiting client, or must work with no current view.
  if ((service != Service::kReplication && service != Service::kScheduler) || !view_.sites.contains(receiver)) {
    return false;
  }
  const SiteInfo& info = view_.sites.at(receiver);
  Peer& peer = get_peer(info.process);
  Streams& streams = peer.streams;
  if (platform_.loop.get_time() < peer.direct_path_end_time ||
      view_.sites.size() < platform_.limits->min_overlay_site_count || message.get_byte_count() > kMaxPayloadBytes ||
      streams.unacknowledged.size() >= kMaxUnacknowledgedCount || !info.is_live() || !view_.has_process(process_) ||
      find_next_hop(receiver) == receiver) {
    use_direct_path(peer);
    return false;
  }
  if (streams.unacknowledged.empty()) {
    streams.timeout_count = has_dial_budget() && platform_.time_dilation == 1 ? 0 : 1;
  }
  const OverlayContent& content = streams.unacknowledged.emplace_back(
      OverlayContent{service, priority, streams.sent_counts.at(static_cast<size_t>(priority))++, message});
  forward_packet(receiver, priority, encode_packet(peer, content));
  platform_.reach_fault_point("overlay.sent");
  if (!peer.timeout_timer.is_pending()) {
    start_timeout(peer);
  }
  streams.cost_bytes += kPacketCostBytes + message.get_byte_count();
  if (streams.cost_bytes >= kHandshakeCostBytes) {
    streams.cost_bytes = 0;
    handlers_.open_connection(receiver);
    platform_.reach_fault_point("overlay.connecting");
  }
  return true;
}

Message OverlayRouter::encode_packet(Peer& peer, std::optional<OverlayContent> content) {
  peer.acknowledgement_timer.cancel();
  return encode(Packet{process_, peer.streams.process, view_.number, peer.streams.received_counts, std::move(content),
                       peer.streams.timeout_count > 0});
}

void OverlayRouter::forward_packet(SiteId receiver, Priority priority, Message packet) {
  transport_.send_message(find_next_hop(receiver), kNoSite, Service::kOverlay, priority, std::move(packet));
}

void OverlayRouter::start_timeout(Peer& peer) {
  peer.timeout_timer.start(kAcknowledgementTimeouts.at(peer.streams.timeout_count),
                           [this, &peer] { handle_timeout(peer); });
}

bool OverlayRouter::has_dial_budget() const {
  return handlers_.is_partitioned() ||
         dial_budget_refill_time_ <= platform_.loop.get_time() + (kMaxDialBurstCount - 1) * kDialInterval;
}

void OverlayRouter::handle_timeout(Peer& peer) {
  if (platform_.network.is_overloaded()) {
    return start_timeout(peer);
  }
  Streams& streams = peer.streams;
  const SiteId receiver = streams.process.site;
  if (view_.sites.contains(receiver) && !view_.has_process(streams.process)) {
    streams.unacknowledged.clear();  // A later process has replaced their receiver.
    return;
  }
  const bool is_adjacent = find_next_hop(receiver) == receiver;
  if (++streams.timeout_count == kAcknowledgementTimeouts.size() || is_adjacent || has_dial_budget()) {
    if (!is_adjacent && has_dial_budget() && !handlers_.is_partitioned()) {
      dial_budget_refill_time_ = std::max(dial_budget_refill_time_, platform_.loop.get_time()) + kDialInterval;
    }
    use_direct_path(peer);
    platform_.reach_fault_point("overlay.timed_out");
    return;
  }
  if (streams.timeout_count > 1) {
    for (const OverlayContent& content : streams.unacknowledged) {
      forward_packet(receiver, content.priority, encode_packet(peer, content));
    }
  }
  start_timeout(peer);
}

void OverlayRouter::use_direct_path(Peer& peer) {
  peer.direct_path_end_time = platform_.loop.get_time() + kConnectionLifetime;
  peer.timeout_timer.cancel();
  peer.streams.timeout_count = 0;
  for (const OverlayContent& content : std::exchange(peer.streams.unacknowledged, {})) {
    handlers_.send_directly(peer.streams.process.site, Service::kOverlay, content.priority,
                            encode_packet(peer, content));
    platform_.reach_fault_point("overlay.repeated");
  }
}

void OverlayRouter::handle_packet(const ProcessId& previous_hop, const Message& message) {
  auto packet = decode<Packet>(message);
  const Priority priority = packet.content ? packet.content->priority : Priority::kControl;
  if (priority > Priority::kBackground) {
    throw DecodeError("overlay packet has an unknown priority");
  }
  if (previous_hop == packet.sender && packet.receiver == process_) {
    receive_packet(std::move(packet), true);  // It must not wait, since plain messages may follow it.
  } else if (packet.view_number > view_.number) {
    if (early_packets_.size() < kMaxEarlyPacketCount) {
      early_packets_.emplace_back(previous_hop, message);
    }
  } else if (packet.receiver.site != process_.site) {
    forward_packet(packet.receiver.site, priority, message);
    platform_.reach_fault_point("overlay.forwarded");
  } else if (packet.receiver == process_ && view_.has_process(packet.sender)) {
    receive_packet(std::move(packet), false);
  }
}

void OverlayRouter::receive_packet(Packet packet, bool is_direct) {
  Peer& peer = get_peer(packet.sender);
  const auto is_acknowledged = [&packet](const OverlayContent& content) {
    return content.index < packet.received_counts.at(static_cast<size_t>(content.priority));
  };
  if (std::erase_if(peer.streams.unacknowledged, is_acknowledged) > 0) {
    peer.timeout_timer.cancel();
    peer.streams.timeout_count = std::min(peer.streams.timeout_count, 1U);
    if (!peer.streams.unacknowledged.empty()) {
      start_timeout(peer);
    }
  }
  if (!packet.content) {
    return;
  }
  // A repeated packet is acknowledged too, since the first acknowledgement may have been lost.
  const bool is_late = packet.allows_late_acknowledgement;
  if (!is_direct && (!peer.acknowledgement_timer.is_pending() || (peer.is_acknowledgement_late && !is_late))) {
    peer.is_acknowledgement_late = is_late;
    peer.acknowledgement_timer.start(is_late ? kLateAcknowledgementDelay : kAcknowledgementDelay, [this, &peer] {
      forward_packet(peer.streams.process.site, Priority::kControl, encode_packet(peer, std::nullopt));
    });
  }
  OverlayContent& content = *packet.content;
  uint64_t& received_count = peer.streams.received_counts.at(static_cast<size_t>(content.priority));
  // A gap on the direct path is a loss, which the sender has reported as an interruption.
  if (is_direct) {
    received_count = std::max(received_count, content.index);
  }
  auto& reorder_buffer = peer.streams.reorder_buffers.at(static_cast<size_t>(content.priority));
  if (content.index < received_count + kMaxUnacknowledgedCount) {
    reorder_buffer.try_emplace(content.index, std::move(content));
  }
  reorder_buffer.erase(reorder_buffer.begin(), reorder_buffer.lower_bound(received_count));
  while (auto next = reorder_buffer.extract(received_count)) {
    ++received_count;
    handlers_.deliver_message(packet.sender, next.mapped().service, std::move(next.mapped().payload));
  }
}

void OverlayRouter::handle_view() {
  // A process that returns to the view should find its streams, so the entries of former members are kept for a while.
  if (peers_.size() > view_.sites.size() + kMaxFormerMemberCount) {
    absl::erase_if(peers_, [this](const auto& entry) { return !view_.has_process(entry.second.streams.process); });
  }
  if (hop_candidates_.size() > view_.sites.size() + kMaxFormerMemberCount) {
    absl::erase_if(hop_candidates_, [this](SiteId site) { return !view_.sites.contains(site); });
  }
  if (!early_packets_.empty()) {
    early_packet_timer_.start({}, [this] {
      for (const auto& [previous_hop, message] : std::exchange(early_packets_, {})) {
        handle_packet(previous_hop, message);
      }
    });
  }
}

}  // namespace neap
