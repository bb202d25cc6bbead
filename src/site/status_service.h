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

  /// `known_view` follows the site's newest view, also before the site is admitted.
  StatusService(EventLoop& loop, Membership& membership, const View& known_view, Messenger& messenger,
                Address local_address, ReportCollector::ReportSource get_local_report);

  /// `on_status` never runs inside this call.
  RequestId request_status(StatusHandler on_status);
  void cancel_request(RequestId request) { handlers_.erase(request); }
  /// Calls `on_result` with the addresses of the full sites to which replicas of this site are to move.
  void find_full_successors(absl::AnyInvocable<void(std::vector<Address>)> on_result);
  const View& get_known_view() const { return view_; }
  QuorumMonitor& get_quorum_monitor() { return quorum_monitor_; }

 private:
  void start_round();
  void collect_reports(bool has_quorum);
  void finish_round(const ClusterStatus& status);

  ProcessId local_process_;
  const View& view_;
  Address local_address_;
  QuorumMonitor quorum_monitor_;
  ReportCollector collector_;
  std::map<RequestId, StatusHandler> handlers_;
  RequestId last_request_ = 0;
  std::optional<RequestId> last_request_of_round_;  ///< Set while a round runs.
};

}  // namespace neap
