#include "membership/site_transport.h"

#include "base/codec.h"

namespace neap {
namespace {

constexpr size_t kMaxUnlistedProcesses = 2048;

struct ViewHistory {
  std::span<const uint64_t> earlier_ids;
  uint64_t id = 0;
  uint64_t view_number = 0;
};

bool can_precede(const ViewHistory& older, const ViewHistory& newer) {
  const size_t count = older.earlier_ids.size();
  if (count > newer.earlier_ids.size() || !std::ranges::equal(older.earlier_ids, newer.earlier_ids.first(count))) {
    return false;
  }
  return older.id == (count < newer.earlier_ids.size() ? newer.earlier_ids[count] : newer.id) ||
         (older.id == 0 && older.view_number < newer.view_number);
}

/// Returns whether neither `view` nor the view of the envelope's sender can be a predecessor of the other.
bool is_foreign(const SiteTransport::Envelope& envelope, const View& view) {
  if (envelope.view_number == 0 || view.number == 0) {
    return false;
  }
  const ViewHistory remote{envelope.earlier_history_ids, envelope.history_id, envelope.view_number};
  const ViewHistory local{view.recovery.earlier_history_ids, view.history_id, view.number};
  const bool is_same_history = can_precede(remote, local) || can_precede(local, remote);
  return envelope.cluster_id != view.cluster_id || !is_same_history;
}

}  // namespace

Message encode_membership_message(const MembershipMessage& message) { return encode(message); }

bool is_identity_message(const MembershipMessage& message) {
  return std::holds_alternative<IdentityQuery>(message) || std::holds_alternative<IdentityReply>(message) ||
         std::holds_alternative<ConflictNotice>(message);
}

SiteTransport::SiteTransport(Platform& platform, const ProcessId& process, const View& view, Handler handler)
    : platform_(platform), process_(process), view_(view), handler_(std::move(handler)) {
  platform_.network.set_message_handler(
      Port::kSite, [this](const Address& sender, Message message) { handle_message(sender, std::move(message)); });
  // The end of a copy of a site must not be reported as the end of the listed process.
  platform_.network.add_disconnect_handler(
      [this](const Address& address, DisconnectReason reason, const std::string& /*detail*/) {
        if (reason == DisconnectReason::kRefused) {
          std::erase_if(unlisted_processes_, [&](const auto& entry) { return entry.second.address == address; });
        }
      });
}

void SiteTransport::send_message(SiteId receiver, SiteId relay, Service service, Priority priority, Message payload) {
  if (const Address* address = find_address(relay == kNoSite ? receiver : relay)) {
    send_envelope(*address, receiver, relay, service, priority, std::move(payload));
  }
}

void SiteTransport::send_to_address(const Address& address, SiteId receiver, Message payload) {
  send_envelope(address, receiver, kNoSite, Service::kMembership, Priority::kControl, std::move(payload));
}

void SiteTransport::send_reply(const Origin& origin, const MembershipMessage& message) {
  send_envelope(origin.address, origin.process.site, origin.relay, Service::kMembership, Priority::kControl,
                encode(message));
}

void SiteTransport::send_identity_message(const Address& address, const MembershipMessage& message) {
  platform_.network.send_message(
      address, Port::kSite, Priority::kControl,
      encode_envelope(kNoSite, kNoSite, Service::kMembership, Priority::kControl, encode(message)));
}

size_t SiteTransport::get_queued_bytes(SiteId first_hop, Priority priority) const {
  const Address* address = find_address(first_hop);
  return address != nullptr ? platform_.network.get_queued_bytes(*address, priority) : 0;
}

std::vector<SiteId> SiteTransport::find_sites(const Address& address) const {
  if (!is_remote_address(address)) {
    return {};
  }
  std::vector<SiteId> sites;
  for (const auto& [site, info] : view_.sites) {
    if (info.address == address && find_address(site) == &info.address) {
      sites.push_back(site);
    }
  }
  for (const auto& [site, origin] : unlisted_processes_) {
    if (origin.address == address && is_newer_than_view(origin)) {
      sites.push_back(site);
    }
  }
  return sites;
}

void SiteTransport::send_envelope(const Address& address, SiteId receiver, SiteId relay, Service service,
                                  Priority priority, Message payload) {
  if (is_remote_address(address)) {
    platform_.network.send_message(address, Port::kSite, priority,
                                   encode_envelope(receiver, relay, service, priority, std::move(payload)));
  }
}

Message SiteTransport::encode_envelope(SiteId receiver, SiteId relay, Service service, Priority priority,
                                       Message payload) const {
  return encode(Envelope{.cluster_id = view_.cluster_id,
                         .history_id = view_.history_id,
                         .earlier_history_ids = view_.recovery.earlier_history_ids,
                         .view_number = view_.number,
                         .sender = process_,
                         .receiver = receiver,
                         .relay = relay,
                         .service = service,
                         .priority = priority,
                         .payload = std::move(payload)});
}

void SiteTransport::handle_message(const Address& sender, Message message) {
  auto envelope = decode<Envelope>(message);
  if (envelope.priority > Priority::kBackground) {
    throw DecodeError("envelope has an unknown priority");
  }
  if (is_foreign(envelope, view_)) {
    report_foreign_sender(sender, envelope);
    return;
  }
  const Origin origin{.process = envelope.sender,
                      .view_number = envelope.view_number,
                      .history_id = envelope.history_id,
                      .relay = envelope.relay,
                      .address = sender};
  if (envelope.sender.site == process_.site) {
    if (envelope.service != Service::kMembership) {
      return;
    }
    const auto content = decode<MembershipMessage>(envelope.payload);
    // A seed address can be an alias of the local address, for which a sole voter must not wait.
    if (is_identity_message(content) ||
        (envelope.sender == process_ && std::holds_alternative<SoleVoterQuery>(content))) {
      handler_(origin, envelope.service, std::move(envelope.payload));
    }
    return;
  }
  const bool is_relay = envelope.relay == process_.site;
  if ((envelope.relay == kNoSite || is_relay) && is_newer_than_view(origin)) {
    if (unlisted_processes_.size() >= kMaxUnlistedProcesses) {
      unlisted_processes_.clear();  // Nearly all are obsolete, and the others return with their next message.
    }
    unlisted_processes_[origin.process.site] = origin;
  } else if (unlisted_processes_.contains(origin.process.site) && view_.has_process(origin.process)) {
    unlisted_processes_.erase(origin.process.site);
  }
  if (envelope.receiver == process_.site || envelope.receiver == kNoSite) {
    handler_(origin, envelope.service, std::move(envelope.payload));
  } else if (is_relay) {
    const Address* address = find_address(envelope.receiver);
    if (address != nullptr && is_remote_address(*address)) {
      platform_.network.send_message(*address, Port::kSite, envelope.priority, std::move(message));
    }
  }
}

void SiteTransport::report_foreign_sender(const Address& sender, const Envelope& envelope) {
  const std::pair history(envelope.cluster_id, envelope.history_id);
  if (std::exchange(last_foreign_history_, history) == history) {
    return;
  }
  if (envelope.cluster_id != view_.cluster_id) {
    platform_.logger.warn("ignoring {}: it belongs to cluster {}, and this site to cluster {}", sender,
                          format_uid(envelope.cluster_id), format_uid(view_.cluster_id));
  } else {
    platform_.logger.warn(
        "ignoring {}: it has view {} of history {:x}, and this site view {} of history {:x}; the cluster was started "
        "again from an old copy of its first site's data directory",
        sender, envelope.view_number, envelope.history_id, view_.number, view_.history_id);
  }
  send_to_address(sender, kNoSite, encode_membership_message(Hello{}));  // The sender logs the mismatch too.
}

bool SiteTransport::is_remote_address(const Address& address) const {
  // The first site has no address until its first start; the local address may be that of a dead site, or a seed.
  return !address.empty() && address != platform_.network.get_local_address();
}

bool SiteTransport::is_newer_than_view(const Origin& origin) const {
  // An earlier incarnation cannot have seen the view that admitted a later one.
  const SiteInfo* info = view_.find_site(origin.process.site);
  return info == nullptr || (info->process != origin.process && origin.view_number >= info->join_view_number);
}

const Address* SiteTransport::find_address(SiteId site) const {
  if (const auto entry = unlisted_processes_.find(site);
      entry != unlisted_processes_.end() && is_newer_than_view(entry->second)) {
    return &entry->second.address;
  }
  const SiteInfo* info = view_.find_site(site);
  return info == nullptr ? nullptr : &info->address;
}

}  // namespace neap
