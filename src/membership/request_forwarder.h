// Carries ChangeRequests up the dissemination tree, and merges those that meet on the way.
//
// The tree's connections are open already, so a request costs no handshake, and the leader receives a few batches for
// each view instead of a message from each site. Nothing is acknowledged: RequestSender repeats a request that is lost.
#pragma once

#include "membership/routing_messenger.h"

namespace neap {

class RequestForwarder {
 public:
  RequestForwarder(Platform& platform, SiteId site, const View& view, RoutingMessenger& messenger)
      : platform_(platform), site_(site), view_(view), messenger_(messenger), send_timer_(platform.loop) {}

  /// Sends the requests to the parent: at once, unless another batch has just been sent.
  void forward_batch(RequestBatch batch);

 private:
  void send_batch();

  Platform& platform_;
  SiteId site_;
  const View& view_;
  RoutingMessenger& messenger_;
  RequestBatch batch_;
  TimePoint next_send_time_;
  Timer send_timer_;
};

}  // namespace neap
