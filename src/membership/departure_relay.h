// Records the graceful exits that happened without a quorum.
//
// The voters would take such a site for crashed, and give up the recomputable shards that it has saved. So it sends a
// DepartureNotice to the voters and to its connected peers. Each stores the notice, and proposes RecordDeparture until
// a view lists the process as offline or no longer has it. A receiver that exits before then forwards its notices.
#pragma once

#include "membership/request_sender.h"

namespace neap {

class DepartureRelay {
 public:
  DepartureRelay(Platform& platform, const ViewReplica& replica, RequestSender& sender, RoutingMessenger& messenger);

  /// Call it before this process exits, once its replicas are saved or have moved.
  void send_notices();
  void handle_notice(const DepartureNotice& notice);
  void handle_view();

 private:
  void save_notices();

  Platform& platform_;
  const ViewReplica& replica_;
  RequestSender& sender_;
  RoutingMessenger& messenger_;
  DepartureNotice pending_;
};

}  // namespace neap
