// Envelopes between sites: maps site ids to addresses, forwards for other sites, and drops what is meant for another
// site, another cluster or another history.
#pragma once

#include <functional>
#include <map>

#include "membership/messenger.h"
#include "membership/protocol.h"
#include "membership/view_history.h"
#include "platform/platform.h"

namespace neap {

/// Where a message came from, which is also a path for a reply.
struct Origin {
  ProcessId process;
  uint64_t view_number = 0;  ///< Of the sender's view when it sent the message.
  uint64_t history_id = 0;   ///< Of the same view.
  SiteId relay = kNoSite;
  Address address;  ///< Of the relay, if there is one.
  uint64_t recovery_count = 0;
  bool is_unverified = false;   ///< See ViewRelation::kUnverified.
  bool is_unsolicited = false;  ///< It was sent to an address, so the sender may never have heard from this site.

  ViewRank get_view_rank() const { return {recovery_count, history_id != 0, view_number}; }
};

Message encode_membership_message(const MembershipMessage& message);
bool is_identity_message(const MembershipMessage& message);

class SiteTransport {
 public:
  /// Every message on Port::kSite.
  struct Envelope {
    ViewIdentity view;
    ProcessId sender;
    SiteId receiver = kNoSite;
    SiteId relay = kNoSite;
    Service service = Service::kMembership;
    Priority priority = Priority::kControl;
    Message payload;
  };

  using Handler = std::function<void(const Origin& origin, Service service, Message payload)>;

  /// `view` is the site's current view, and outlives the transport.
  SiteTransport(Platform& platform, const ProcessId& process, const View& view, Handler handler);

  /// Sends through `relay`, or directly for kNoSite. Drops the message if the address of that first hop is unknown.
  void send_message(SiteId receiver, SiteId relay, Service service, Priority priority, Message payload);
  /// Sends a membership message. With kNoSite as `receiver`, any site at `address` accepts it.
  void send_to_address(const Address& address, SiteId receiver, Message payload);
  void send_reply(const Origin& origin, const MembershipMessage& message);
  /// As send_to_address(), but `address` may be the local one, which another process may advertise too.
  void send_identity_message(const Address& address, const MembershipMessage& message);

  const ProcessId& get_local_process() const { return process_; }
  /// Returns the address of the last site whose view had forked from the local one, or an empty address.
  const Address& get_forked_address() const { return forked_address_; }
  /// As in Network.
  size_t get_queued_bytes(SiteId first_hop, Priority priority) const;
  /// Returns the sites whose messages go to `address`.
  std::vector<SiteId> find_sites(const Address& address) const;

 private:
  void send_envelope(const Address& address, SiteId receiver, SiteId relay, Service service, Priority priority,
                     Message payload);
  Message encode_envelope(SiteId receiver, SiteId relay, Service service, Priority priority, Message payload) const;
  void handle_message(const Address& sender, Message message);
  void report_foreign_sender(const Address& sender, const Envelope& envelope);
  void handle_fork(const Address& sender, const Envelope& envelope);
  bool is_remote_address(const Address& address) const;
  bool is_newer_than_view(const Origin& origin) const;
  const Address* find_address(SiteId site) const;

  Platform& platform_;
  ProcessId process_;
  const View& view_;
  Handler handler_;
  /// Processes that the view does not hold yet. Restarted voters must reach each other before they can commit a view.
  std::map<SiteId, Origin> unlisted_processes_;
  Uid last_foreign_cluster_id_;
  Address forked_address_;
  std::optional<uint64_t> last_forked_branch_id_;
};

}  // namespace neap
