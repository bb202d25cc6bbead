#pragma once

#include <utility>
#include <vector>

#include "dataflow/scheduling/dispatcher.h"
#include "dataflow/scheduling/load_gossip.h"
#include "membership/membership.h"
#include "membership/messenger.h"

namespace neap {

/// Gives a site's surplus frames to thieves; see steal_messages.h. A site with no workers passes all its frames on.
class Victim {
 public:
  Victim(Platform& platform, const Membership& membership, Messenger& messenger, Dispatcher& dispatcher,
         LoadGossip& gossip);

  void handle_request(SiteId thief, const StealRequest& request);
  void cancel_lifeline(SiteId thief);
  /// Arranges to push any surplus to the registered thieves.
  void schedule_push();

 private:
  bool serve_request(SiteId thief, const StealRequest& request);
  void send_reply(SiteId thief, bool is_work_sent);
  void push_surplus();
  void evacuate_frames();

  Platform& platform_;
  const Membership& membership_;
  Messenger& messenger_;
  Dispatcher& dispatcher_;
  LoadGossip& gossip_;
  std::vector<std::pair<SiteId, StealRequest>> lifeline_requests_;  ///< Oldest first; one for each thief.
  bool is_push_repeated_ = false;
  Timer push_timer_;
};

}  // namespace neap
