// The leader's work: turns the requests that arrived during the previous commit into the next view, and answers reads.
//
// It keeps nothing that a successor needs: senders repeat their requests when a view shows a new term, and the periods
// after which suspect sites expire start again.
//
// A voter's departure makes the leader probe the live voters. Until each has answered or is suspect, no live voter is
// removed or recorded as offline. Otherwise a dead voter could stay among the last three, and a restart needs all
// three.
//
// A removal applies once it is logged, and cannot be withdrawn. So a suspect voter is removed only after a quorum of
// the others has answered a new round of heartbeats. Otherwise it might return, and no longer count, while another
// stays away.
#pragma once

#include <map>
#include <set>

#include "membership/disk_withdrawal.h"
#include "membership/drain_detector.h"
#include "membership/failure_detector.h"
#include "membership/recovery_order.h"
#include "membership/view_replica.h"
#include "membership/voter_selection.h"

namespace neap {

/// A recomputable shard is lost when both its replicas have been suspect for this long.
inline constexpr Duration kShardLossGracePeriod = std::chrono::minutes(3);
/// A site with no replica and no vote is removed when it has been suspect for this long.
inline constexpr Duration kSiteRemovalGracePeriod = std::chrono::minutes(10);

/// Lives for one term of leadership: its owner destroys it as soon as the Raft node is no longer the leader.
class ViewCoordinator {
 public:
  ViewCoordinator(Platform& platform, ViewReplica& replica, RoutingMessenger& messenger, FailureDetector& detector);

  void handle_change_request(uint64_t sender_view_number, ChangeRequest request);
  void handle_read_request(SiteId sender, const ReadRequest& request);
  void handle_verified_failure(const ProcessId& process);
  void handle_refuted_failure();
  void handle_recovery_order(RecoveryOrder order);
  /// Continues with whatever waited for the Raft node.
  void schedule_step();

 private:
  struct QueuedRequest {
    uint64_t sender_view_number = 0;
    ChangeRequest request;
    bool is_urgent = false;  ///< A shard is stalled until it is applied.
  };

  struct Suspicion {
    uint64_t view_number = 0;
    TimePoint start_time;
  };

  void handle_failure_report(const FailureReport& report);
  /// Probes the live voters if `info` shows a voter's departure for the first time in this term.
  void verify_voters_on_departure(const SiteInfo& info);
  bool has_unverified_voter(const View& view) const;
  void request_plan();
  void run_step();
  bool is_failover() const;
  TimePoint get_next_view_time() const;
  void serve_reads();
  bool transfer_leadership();
  /// Returns the voters other than this site that are suspect in `view` or in `failures_`, if the voters can shrink.
  std::vector<SiteId> list_failed_voters(const View& view) const;
  /// Returns the last of them whose removal could commit, or kNoSite.
  SiteId find_removable_voter(const View& view) const;
  /// Starts `removal_round_` if a voter has failed. Returns whether its answers so far would commit no view.
  bool await_removal_round();
  void propose_view();
  void apply_requests(View& draft);
  /// Updates the evacuations and the targets of `draft`, and schedules the next plan if they depend on the time.
  void plan_targets(View& draft);
  void track_suspicions(const View& draft);
  std::set<SiteId> find_expired_sites(Duration grace_period) const;
  void apply_voter_change(View& draft);

  Platform& platform_;
  ViewReplica& replica_;
  RaftNode& raft_;
  RoutingMessenger& messenger_;
  FailureDetector& detector_;
  SiteId site_;

  WithdrawalFilter withdrawal_filter_{platform_.loop, replica_};
  DrainDetector drain_detector_;
  std::vector<QueuedRequest> requests_;
  std::set<ProcessId> failures_;
  std::optional<RecoveryOrder> recovery_order_;
  /// A refusal is believed once for each process: one that outlives it is behind a firewall, and must not flap.
  std::set<ProcessId> refused_processes_;
  std::map<SiteId, Suspicion> suspicions_;
  std::set<std::pair<ProcessId, SiteState>> voter_departures_;  ///< Those for which the voters were probed.
  bool are_departures_deferred_ = false;                        ///< The last draft had an unverified voter.
  VoterChange voter_change_;
  std::optional<uint64_t> removal_round_;
  uint64_t planned_view_number_ = 0;  ///< The view for which planning has nothing left to do, or 0.

  std::map<SiteId, uint64_t> queued_reads_;
  std::map<SiteId, uint64_t> started_reads_;
  uint64_t read_round_ = 0;

  TimePoint next_view_time_ = TimePoint::min();
  TimePoint next_routine_view_time_ = TimePoint::min();
  TimePoint next_transfer_time_ = TimePoint::min();
  Timer step_timer_;
  Timer pacing_timer_;
  Timer expiry_timer_;
  Timer drain_timer_{platform_.loop};
};

}  // namespace neap
