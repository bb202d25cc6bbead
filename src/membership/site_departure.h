// The end of a site process: decides when a leave or an offline exit is complete, and when a leave is blocked.
//
// The view *releases* a site by removing it or by listing it as offline. A released voter keeps running while other
// sites are still leaving: when all sites leave together, they need its vote to be recorded as offline. It also does
// while the voters change, because the sites that stay may have no quorum until the change is complete.
//
// Voters that answer probes are only slow, usually because of their disks, so a departure waits much longer for them.
// In a large pool it also does for silent voters while other sites reach this one, since a drain can overload them.
#pragma once

#include <string>

#include "membership/request_sender.h"

namespace neap {

class SiteDeparture {
 public:
  SiteDeparture(Platform& platform, ViewReplica& replica, RequestSender& sender, RoutingMessenger& messenger,
                const FailureDetector& detector);

  /// See MembershipService for these five.
  void begin_leave(Callback on_left);
  void announce_offline();
  void exit_as_offline(Callback on_finished);
  bool is_leave_blocked() const;
  bool awaits_checkpoint_handover() const;

  bool is_departing() const { return on_finished_ != nullptr; }
  /// Returns whether a majority of the voters has been down or cut off for several seconds of the departure, or has had
  /// no leader for minutes.
  bool lacks_quorum() const;
  /// Returns whether this site holds a replica or checkpoint files while fewer than two sites are active.
  bool lacks_successors() const;
  /// Returns whether a replica of a previous incarnation cannot resume, and so cannot move, until its partner returns.
  bool awaits_absent_replica() const;
  size_t count_replicas() const { return count_replicas(replica_.get_process().site); }

  void handle_view();
  void record_contact(SiteId site);
  void handle_probe_reply(const ProcessId& process);
  void handle_refusal(SiteId site);

 private:
  bool is_released() const;
  bool is_vote_needed() const;
  size_t count_replicas(SiteId site) const;
  size_t count_successors() const;
  /// Returns the sites that became suspect a moment ago and have refused no connection, so they may only be slow.
  std::vector<SiteId> list_silent_sites() const;
  void record_stopped_voter(SiteId site);
  void update_suspicions();
  void update_successor_deadline();
  bool is_probing_voters() const { return unanswered_check_count_ > 2 || exit_timer_.is_pending(); }
  uint32_t get_probe_interval_checks() const;
  /// Returns whether a majority of the voters' admitted processes has answered a probe within `max_age`.
  bool has_running_majority(Duration max_age) const;
  /// Returns whether this site is not cut off, and a majority of the voters is not known to have stopped.
  bool may_voters_be_overloaded() const;
  void check_release();
  void start_exit_timer();
  void handle_exit_timeout();
  void check_quorum();
  /// Returns the other voter that is most likely to be available when this site restarts: see raft_quorum.h.
  SiteId select_witness() const;
  void finish_departure();

  Platform& platform_;
  ViewReplica& replica_;
  const View& view_;
  RequestSender& sender_;
  RoutingMessenger& messenger_;
  const FailureDetector& detector_;
  Callback on_finished_;
  bool is_join_pending_ = false;
  bool is_saving_replicas_ = false;
  bool is_finishing_ = false;
  bool is_read_pending_ = false;
  size_t initial_site_count_ = 0;
  uint32_t check_count_ = 0;
  uint32_t unanswered_check_count_ = 0;
  uint32_t exit_timeout_count_ = 0;
  std::optional<TimePoint> successor_deadline_;  ///< Set while lacks_successors().
  std::map<SiteId, TimePoint> voter_reply_times_;
  std::set<ProcessId> stopped_processes_;  ///< Those whose address refused a connection or had another process.
  std::map<SiteId, uint32_t> contact_check_counts_;  ///< `check_count_` at the last message from each site.
  std::set<SiteId> possible_successors_;             ///< The active voters of the previous view.
  std::map<SiteId, TimePoint> suspicion_times_;
  Timer release_timer_;
  Timer quorum_timer_;
  Timer exit_timer_;
};

}  // namespace neap
