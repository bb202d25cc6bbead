#pragma once

#include "site/cluster_status.h"
#include "site/quorum_monitor.h"

namespace neap {

/// Answers status requests in rounds: confirm the view with the voters, then collect the sites' reports. Both steps
/// have short timeouts. Requests that arrive during a round share the next one, so no answer predates its request.
class StatusService {
 public:
  using RequestId = uint64_t;
  using StatusHandler = absl::AnyInvocable<void(const ClusterStatus&)>;

  StatusService(EventLoop& loop, Membership& membership, Messenger& messenger, Address local_address,
                ReportCollector::ReportSource get_local_report);

  /// `on_status` never runs inside this call.
  RequestId request_status(StatusHandler on_status);
  void cancel_request(RequestId request) { handlers_.erase(request); }
  QuorumMonitor& get_quorum_monitor() { return quorum_monitor_; }

 private:
  void start_round();
  void collect_reports(bool has_quorum);
  void finish_round(const ClusterStatus& status);

  Membership& membership_;
  Address local_address_;
  QuorumMonitor quorum_monitor_;
  ReportCollector collector_;
  std::map<RequestId, StatusHandler> handlers_;
  RequestId last_request_ = 0;
  std::optional<RequestId> last_request_of_round_;  ///< Set while a round runs.
};

}  // namespace neap
