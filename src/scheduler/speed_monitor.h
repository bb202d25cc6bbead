// Turns the run times of repeated tasks into the site's speed (placement::SpeedEstimator), which plans, the order of
// the backups and SiteHealth use.
//
// An active backup compares itself with its primary on every task. Otherwise only an audit compares two sites. Longer
// leaves than another site's may be uneven work, so they only cause an audit, as does a site with no work. One slow run
// may have been preempted, so it causes another audit. After two, the site has the higher of their speeds. It gives
// that to its cost model and, in a SpeedNotice, to the Spreader of each site. The notice expires, since a site that
// gets no tasks is not measured.
#pragma once

#include "scheduler/victim.h"

namespace neap {

class SpeedMonitor {
 public:
  SpeedMonitor(Platform& platform, Membership& membership, Messenger& messenger, RepetitionService& repetitions,
               Dispatcher& dispatcher, Balancer& balancer, Victim& victim);

  void compare_loads(SiteId thief, const StealRequest& request);
  void handle_sample(SiteId auditor, const repetition::SampleReport& report);
  /// Does nothing if `primary` is kNoSite.
  void compare_backup_run(SiteId primary, Duration local_time, Duration primary_time);
  /// If this site is slow, gives a frame to each faster site that is idle. It must be called before frames are
  /// dispatched.
  void forward_frames();

 private:
  /// Grows until a speed is published, so a pool of equal sites pays for only a few audits.
  struct Backoff {
    int task_count = 1;
    TimePoint end_time = TimePoint::min();
  };

  struct RunTimes {
    Duration local_time{};
    Duration primary_time{};
  };

  /// One task has taken `local_time` here, and `peer_time` on `peer`.
  void compare_runs(SiteId peer, Duration local_time, Duration peer_time);
  /// Returns whether the other sites know that this one is slow.
  bool is_speed_published() const;
  /// Returns whether a verified program runs here, and would lack a second site without this one.
  bool is_needed_for_verification() const;
  /// Returns the site's only runner, unless it is part of a spanning collection, whose plans measure the speeds.
  FrameRunner* find_measured_runner() const;
  double get_speed() const;
  void request_audit(Duration task_time, Backoff& backoff);
  void publish_speed(double speed, Duration lifetime);

  Platform& platform_;
  Membership& membership_;
  Messenger& messenger_;
  RepetitionService& repetitions_;
  Dispatcher& dispatcher_;
  Balancer& balancer_;
  Victim& victim_;
  double first_speed_ = 1;  ///< By a slow run that no second one has confirmed.
  TimePoint confirmation_end_time_ = TimePoint::min();
  Backoff first_backoff_;
  Backoff confirmation_backoff_;
  std::map<SiteId, uint32_t> slow_counts_;       ///< Of the consecutive slow samples, by auditor.
  std::map<SiteId, RunTimes> backup_run_times_;  ///< By primary, since the last comparison.
};

}  // namespace neap
