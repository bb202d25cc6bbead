#include "membership/site_transport.h"

#include "base/codec.h"

namespace neap {
namespace {

constexpr size_t kMaxUnlistedProcesses = 2048;

bool is_fork_notice(const SiteTransport::Envelope& envelope) {
  return envelope.service == Service::kMembership && envelope.receiver == kNoSite &&
         std::holds_alternative<ForkNotice>(decode<MembershipMessage>(envelope.payload));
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
  return encode(Envelope{.view = identify_view(view_),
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
  const ViewRelation relation = relate_views(view_, envelope.view);
  if (relation == ViewRelation::kForeign) {
    report_foreign_sender(sender, envelope);
    return;
  }
  if (relation == ViewRelation::kForked || (relation == ViewRelation::kUnverified && is_fork_notice(envelope))) {
    handle_fork(sender, envelope);
    return;
  }
  const Origin origin{.process = envelope.sender,
                      .view_number = envelope.view.number,
                      .history_id = envelope.view.history_id,
                      .relay = envelope.relay,
                      .address = sender,
                      .recovery_count = envelope.view.earlier_history_ids.size(),
                      .is_unverified = relation == ViewRelation::kUnverified,
                      .is_unsolicited = envelope.receiver == kNoSite};
  if (envelope.sender.site == process_.site) {
    if (envelope.service != Service::kMembership) {
      return;
    }
    const auto content = decode<MembershipMessage>(envelope.payload);
    // A seed address can be an alias of the local address, for which a sole voter must not wait.
    if (is_identity_message(content) ||
        (envelope.sender == process_ &&
         (std::holds_alternative<SoleVoterQuery>(content) || std::holds_alternative<Hello>(content)))) {
      handler_(origin, envelope.service, std::move(envelope.payload));
    }
    return;
  }
  const bool is_relay = envelope.relay == process_.site;
  if ((envelope.relay == kNoSite || is_relay) && !origin.is_unverified && is_newer_than_view(origin)) {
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
  if (std::exchange(last_foreign_cluster_id_, envelope.view.cluster_id) != envelope.view.cluster_id) {
    platform_.logger.warn("ignoring {}: it belongs to cluster {}, and this site to cluster {}", sender,
                          format_uid(envelope.view.cluster_id), format_uid(view_.cluster_id));
    send_to_address(sender, kNoSite, encode_membership_message(Hello{}));  // The sender logs the mismatch too.
  }
}

void SiteTransport::handle_fork(const Address& sender, const Envelope& envelope) {
  forked_address_ = sender;
  if (std::exchange(last_forked_branch_id_, envelope.view.get_branch().id) != envelope.view.get_branch().id) {
    platform_.logger.warn(
        "ignoring {}: its view {} and this site's view {} are of different histories, because the cluster was "
        "started again from old copies of data directories",
        sender, envelope.view.number, view_.number);
    platform_.reach_fault_point("membership.fork_found");
  }
  if (!is_fork_notice(envelope)) {
    send_to_address(sender, kNoSite, encode_membership_message(ForkNotice{}));
  }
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
