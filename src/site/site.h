// The layers of one site, assembled on a Platform. The daemon and the simulator both run this class.
//
// A leave stops the workers and marks the site as leaving. It ends in one of two ways:
// - The replicas, the vote and the last copies of checkpoint files have moved, and the view no longer needs this one.
// - There is no successor or no quorum. The replicas are closed to disk, and the site stays an offline member.
#pragma once

#include "checkpoint/checkpoint_store.h"
#include "membership/membership_service.h"
#include "replication/replica_manager.h"
#include "site/client_service.h"
#include "site/failure_reporter.h"
#include "site/leave_reporter.h"
#include "site/usage_reporter.h"

namespace neap {

class Site final : public SiteLifeCycle {
 public:
  /// Starts to join. `on_exit` runs once, from the event loop, when a leave has ended and the process should exit.
  /// `platform` and `executor` must outlive the site.
  Site(Platform& platform, Executor& executor, MembershipOptions options, Callback on_exit);

  bool is_member() const override { return membership_service_.is_member(); }
  bool is_leaving() const override { return phase_ != Phase::kRunning; }
  std::string describe_wait() const override;
  void begin_leave() override;
  /// `on_leave` runs when a leave begins, for whatever reason.
  void set_leave_handler(Callback on_leave) { on_leave_ = std::move(on_leave); }
  ReadmissionService* get_readmission_service() override { return &readmission_service_; }
  RecoveryService* get_recovery_service() override { return &recovery_service_; }
  /// Returns whether a recovery has excluded this site. `on_exit` then runs without a leave.
  bool is_excluded() const { return membership_service_.is_excluded(); }
  /// Not empty if another process has this site's id or address. `on_exit` then runs without a leave, too.
  const std::string& get_conflict() const { return membership_service_.get_conflict(); }
  /// Ends a leave that has begun without waiting for successors: the site stays an offline member.
  void close_replicas();

  const View& get_view() { return membership_service_.get_membership().get_view(); }
  /// Unlike get_view(), it is not empty before this process is admitted.
  const View& get_last_known_view() const { return membership_service_.get_last_known_view(); }
  SiteReport get_report();
  /// The daemon calls it. A simulation need not, and then has no traffic besides its own.
  void start_usage_reports() { usage_reporter_.emplace(platform_, membership_service_.get_membership(), *engine_); }
  void set_disk_stalled(bool is_stalled);
  void set_leave_time(int64_t unix_ms) { membership_service_.set_leave_time(unix_ms); }
  const ReplicaManager& get_replica_manager() const { return replica_manager_; }
  size_t get_open_call_count() const { return client_service_.get_open_call_count(); }

 private:
  enum class Phase : uint8_t { kRunning, kHandingOver, kClosing, kFinished };

  void poll_leave();
  void finish_leave(std::string_view outcome);
  /// Logs what a slow join or leave waits for, until it is over.
  void schedule_wait_log();
  void log_wait() const;

  Platform& platform_;
  Callback on_exit_;
  Callback on_leave_ = [] {};
  MembershipService membership_service_;
  CheckpointStore checkpoint_store_;
  std::unique_ptr<Engine> engine_;
  ReplicaManager replica_manager_;
  FailureReporter failure_reporter_{platform_, membership_service_, *engine_};
  LeaveReporter leave_reporter_{platform_, membership_service_, *engine_};
  std::optional<UsageReporter> usage_reporter_;
  StatusService status_service_;
  RecoveryService recovery_service_;
  ReadmissionService readmission_service_{membership_service_.get_membership()};
  ClientService client_service_;
  Phase phase_ = Phase::kRunning;
  bool is_disk_stalled_ = false;
  std::vector<Address> full_successors_;  ///< Refreshed while a leave is slow.
  Timer leave_timer_;
  Timer wait_log_timer_;
};

}  // namespace neap
