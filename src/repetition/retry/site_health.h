#pragma once

#include "membership/membership.h"
#include "platform/platform.h"
#include "repetition/protocol.h"

namespace neap {

/// A site this slow delays whatever waits for it, and adds little. One that is less slow is suspended only if it keeps
/// holding tasks that a faster site is free to run.
inline constexpr uint64_t kHarmfulSlowdown = 4;

/// Suspends the local site while its tasks waste more time than they use, or if audits find it much slower than
/// another site: see Suspension in membership/view.h.
///
/// Only a run whose task then succeeds counts as wasted, so a faulty program suspends no site.
class SiteHealth {
 public:
  SiteHealth(Platform& platform, Membership& membership);

  void record_success(Duration run_time);
  /// A run that was submitted at `start_time` has ended with `error`.
  void record_failure(TimePoint start_time, Duration run_time, const std::string& error);
  /// Returns whether the daemon's own traffic has lately taken the workers' cores. That delays any task, and ends by
  /// itself, so it says nothing about the machine or the task.
  bool is_daemon_busy();
  /// A run was stopped after `run_time`, since another site had completed the task.
  void record_overdue_run(TimePoint start_time, Duration run_time, const std::string& description);
  /// Any slow audit raises a suspicion, and only speed samples confirm it. Returns whether it needs another sample.
  bool record_slowness(SiteId auditor, const repetition::SampleReport& report);
  /// A speed sample was not slow.
  void clear_slowness() { slowness_score_ = 0; }
  /// Returns whether successful runs have yet to offset the wasted ones.
  bool has_wasted_time() const { return wasted_time_ > Duration(); }

 private:
  /// Returns whether the site has wasted enough to be suspended.
  bool count_wasted_run(TimePoint start_time, Duration run_time);
  Duration get_tolerated_time() const;
  bool may_suspend_site(bool is_for_slowness) const;
  /// Does nothing unless may_suspend_site() holds.
  void suspend_site(const std::string& reason, bool is_for_slowness);
  void resume_site();
  bool has_working_peer() const;
  void update_view();
  void sample_cpu_time();

  Platform& platform_;
  Membership& membership_;
  TimePoint cpu_sample_time_ = platform_.loop.get_time();
  Duration sampled_cpu_time_ = platform_.loop.get_cpu_time();
  double daemon_core_count_ = 0;  ///< Between the last two samples.
  Duration wasted_time_{};        ///< Less the run time of the successful tasks since.
  uint32_t wasted_run_count_ = 0;
  TimePoint last_waste_time_;
  TimePoint last_count_time_;
  Duration
      healthy_time_{};  ///< The run time of the tasks that have succeeded without suspicion since the last suspension.
  /// Only a run that starts after this time can suspend the site for its overdue runs, or for its samples.
  TimePoint waste_tolerance_end_time_;
  TimePoint sample_tolerance_end_time_;
  int slowness_score_ = 0;
  Duration period_{};  ///< Of the last suspension.
  TimePoint resumption_time_;
  std::optional<Suspension> suspension_;  ///< What the view should hold.
  bool is_for_slowness_ = false;
  bool is_suspension_in_view_ = false;
  std::optional<ReplaceSuspension> last_proposal_;
  Timer resumption_timer_{platform_.loop};
};

}  // namespace neap
