#pragma once

#include <random>

#include "repetition/audit/speed_sampler.h"
#include "repetition/repetition_placer.h"

namespace neap {

/// Draws a site's sample of tasks, and bounds the bytes that their audits cost.
class AuditSender {
 public:
  AuditSender(Membership& membership, RepetitionPlacer& placer);

  RepetitionPlacer& get_placer() const { return placer_; }
  const View& get_view() const { return placer_.get_view(); }
  SiteId get_local_site() const { return placer_.get_local_site(); }
  /// Adds a task to the byte budget, and returns whether it is in the sample.
  bool draw_task(Duration run_time, bool is_verified);
  void draw_next_task() { gap_task_count_ = 0; }
  /// Draws the next task whose run time is within a small factor of `run_time`.
  void draw_similar_task(Duration run_time) { similar_run_time_ = run_time; }
  SpeedSampler& get_speed_sampler() { return speed_sampler_; }
  /// Takes a request with `byte_count` bytes of inputs from the budget, unless that is too small.
  bool spend_budget(size_t byte_count);

 private:
  /// A site that has just had a wrong result is audited more, so that a lasting fault is soon certain.
  double get_fraction() const;
  void draw_gap();
  void handle_view_change();

  RepetitionPlacer& placer_;
  Platform& platform_ = placer_.get_platform();
  std::minstd_rand random_;
  double gap_task_count_ = 0;      ///< The tasks that remain before the next one in the sample.
  uint64_t short_task_count_ = 0;  ///< Since the start or the last suspension.
  Duration similar_run_time_{};
  SpeedSampler speed_sampler_{platform_.loop};
  double budget_bytes_;
  uint64_t wrong_result_count_ = 0;
  Timer probation_timer_{platform_.loop};
};

}  // namespace neap
