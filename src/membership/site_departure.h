// The end of a site process: decides when a leave or an offline exit is complete, and when a leave is blocked.
//
// The view *releases* a site by removing it or by listing it as offline. A released voter keeps running for a moment
// while other sites are still leaving: when all sites leave together, they need its vote to be recorded as offline. It
// also does while a suspect voter is being replaced, because a restart of those four voters would need all four.
#pragma once

#include <string>

#include "membership/request_sender.h"

namespace neap {

class SiteDeparture {
 public:
  SiteDeparture(Platform& platform, ViewReplica& replica, RequestSender& sender, const FailureDetector& detector);

  /// See MembershipService for these three.
  void begin_leave(Callback on_left);
  void exit_as_offline(Callback on_finished);
  bool is_leave_blocked() const {
    return is_departing() && (lacks_quorum() || lacks_successors() || awaits_absent_replica());
  }

  bool is_departing() const { return on_finished_ != nullptr; }
  /// Returns whether the voters have not answered for several seconds of the departure.
  bool lacks_quorum() const;
  /// Returns whether this site holds a replica while fewer than two sites are active.
  bool lacks_successors() const;
  /// Returns whether a replica of a previous incarnation cannot resume, and so cannot move, until its partner returns.
  bool awaits_absent_replica() const;
  size_t count_replicas() const;

  void handle_view();

 private:
  bool is_released() const;
  bool is_vote_needed() const;
  void check_release();
  void check_quorum();
  /// Returns the other voter that is most likely to be available when this site restarts: see raft_quorum.h.
  SiteId select_witness() const;
  void finish_departure();

  Platform& platform_;
  ViewReplica& replica_;
  const View& view_;
  RequestSender& sender_;
  const FailureDetector& detector_;
  Callback on_finished_;
  bool is_join_pending_ = false;
  bool is_finishing_ = false;
  bool is_read_pending_ = false;
  uint32_t check_count_ = 0;
  uint32_t unanswered_check_count_ = 0;
  Timer release_timer_;
  Timer quorum_timer_;
  Timer exit_timer_;
};

}  // namespace neap
