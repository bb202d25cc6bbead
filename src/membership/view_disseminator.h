// Spreads committed views: a push down a tree, and a pull by any site that learns that it is behind.
//
// The tree is the prefix tree of the random site ids, with 8 branches a level. The first live site of an id range is
// its head, and forwards to the heads of the range's subranges; the leader sends to the heads of the top level. A join
// or a leave changes only the edges next to it, so connections are reused from view to view.
//
// Every envelope carries its sender's view number. A site that a push missed therefore notices with the next message
// or probe from any site that has the view, and asks that site.
#pragma once

#include <optional>

#include "membership/routing_messenger.h"
#include "membership/view_replica.h"

namespace neap {

/// Returns the sites to which `site` forwards `view`.
std::vector<SiteId> get_tree_children(const View& view, SiteId site);
/// Returns the next site on the path from `site`, which need not be a member, to the leader.
SiteId get_tree_parent(const View& view, SiteId site);
/// Returns whether a site became suspect in one of the last few views, so that shards may be waiting for the next one.
bool has_recent_failure(const View& view);

class ViewDisseminator {
 public:
  ViewDisseminator(EventLoop& loop, ViewReplica& replica, SiteTransport& transport, RoutingMessenger& messenger)
      : replica_(replica), transport_(transport), messenger_(messenger), pull_timer_(loop) {}

  void push_view(const ViewAdvance& advance);
  /// Pulls from `origin` if it has a newer view: at once if `is_urgent`, else after the push has had time to arrive.
  void observe_origin(const Origin& origin, bool is_urgent);
  /// In a storm all sites join through one seed, which therefore refers them to other members for the whole view.
  void handle_hello(const Origin& origin);
  void handle_referral(const Referral& referral);
  /// Sends `origin` what it lacks of the local view.
  void send_update(const Origin& origin);
  void handle_update(const Origin& origin, const ViewUpdate& update);

 private:
  void pull_view();

  ViewReplica& replica_;
  SiteTransport& transport_;
  RoutingMessenger& messenger_;
  std::optional<Origin> next_source_;
  SiteId pending_source_ = kNoSite;  ///< The site whose answer to a ViewRequest is outstanding.
  Timer pull_timer_;
};

}  // namespace neap
