#include "execution/lineage/flush_policy.h"

#include <cmath>

#include "parameters/lineage.h"
#include "parameters/repetition.h"

namespace neap {
namespace {

using Seconds = std::chrono::duration<double>;

/// The factor by which TradeOffs::flushes_frequently raises the configured rate.
constexpr double kFrequentRateFactor = 3;
/// The mean and the longest interval of a CheckpointSchedule, as parts of SiteLimits::max_progress_loss.
constexpr double kMeanCheckpointFraction = 0.6;
constexpr double kMaxCheckpointFraction = 2.0 / 3;
/// The replay may exceed its bound by this part, if a checkpoint is expected to flush within that time.
constexpr double kReplayBoundTolerance = 0.25;
/// Slack extends a replay to at most this part of the mean time between two crashes of a collection's sites.
constexpr double kMaxStalledFraction = 0.02;

double count_pool_cores(const CrashExposure& exposure) {
  return static_cast<double>(exposure.site_count * std::max(exposure.worker_count, 1U));
}

double count_collection_cores(const CrashExposure& exposure) {
  return std::min(exposure.coupled_core_count, parameters::slack_stall_site_count * exposure.worker_count);
}

double estimate_stalled_core_count(const CrashExposure& exposure) {
  const double core_count = exposure.coupled_core_count;
  const double weight = std::min(core_count / std::max(exposure.worker_count, 1U), parameters::max_flush_stall_weight);
  return std::max(core_count, std::min(core_count * weight, count_pool_cores(exposure)));
}

/// The attempt catches up on the cores of other attempts, so one that fills the pool has no slack. Those that
/// started with it also end with it, so the slack falls faster than the remaining time.
double compute_slack_s(const CrashExposure& exposure, double remaining_time_s, double audit_fraction) {
  const double other_share = std::max(1 - exposure.attempt_core_count / count_pool_cores(exposure), 0.0);
  // The samples of logged tasks wait for a flush, and a longer log would lower their share.
  const double max_audited_replay_s =
      Seconds(parameters::max_audit_debt).count() / (audit_fraction * std::max(exposure.worker_count, 1U));
  // Crashes come in bursts, which the estimate of their rate follows late. So slack needs them to be rare.
  const double site_count = std::max(count_collection_cores(exposure) / std::max(exposure.worker_count, 1U), 1.0);
  const double max_rare_replay_s = kMaxStalledFraction / (exposure.crash_rate * site_count);
  return std::min(parameters::stall_slack_fraction * other_share * exposure.remaining_fraction * remaining_time_s,
                  std::max(std::min(max_audited_replay_s, max_rare_replay_s) - parameters::max_replay_time_s, 0.0));
}

}  // namespace

std::optional<double> FlushPolicy::estimate_remaining_time_s(double remaining_fraction) {
  const TimePoint now = platform_.loop.get_time();
  if (remaining_fraction >= max_remaining_fraction_) {
    max_remaining_fraction_ = remaining_fraction;
    max_fraction_time_ = now;
    return std::nullopt;
  }
  return Seconds(now - max_fraction_time_).count() * remaining_fraction /
         (max_remaining_fraction_ - remaining_fraction);
}

double FlushPolicy::estimate_checkpoint_delay_s() const {
  const double loss_bound_s = Seconds(platform_.limits->max_progress_loss).count();
  const double age_s = checkpoint_time_ ? Seconds(platform_.loop.get_time() - *checkpoint_time_).count() : HUGE_VAL;
  return age_s < kMaxCheckpointFraction * loss_bound_s ? std::max(kMeanCheckpointFraction * loss_bound_s - age_s, 0.0)
                                                       : HUGE_VAL;
}

bool FlushPolicy::is_flush_due(const LoggedWork& work, uint64_t state_bytes, const CrashExposure& exposure) {
  const std::optional<double> remaining_time_s = estimate_remaining_time_s(exposure.remaining_fraction);
  const double checkpoint_delay_s = estimate_checkpoint_delay_s();
  const double run_time_s = Seconds(work.run_time).count();
  const double replay_time_s =
      std::max(run_time_s / std::max(exposure.worker_count, 1U), Seconds(work.critical_path_time).count());
  // A longer log retains more inputs.
  const bool uses_slack = !platform_.trade_offs.flushes_frequently && !platform_.is_under_memory_pressure();
  const double slack_s =
      uses_slack ? compute_slack_s(exposure, remaining_time_s.value_or(0), platform_.limits->audit_fraction) : 0;
  const double stall_s = std::max(replay_time_s - slack_s, 0.0);
  const double tolerance_s = kReplayBoundTolerance * parameters::max_replay_time_s;
  if (stall_s >= parameters::max_replay_time_s + (checkpoint_delay_s < tolerance_s ? tolerance_s : 0) ||
      work.log_bytes >= parameters::max_log_ratio * state_bytes) {
    return true;
  }

  const auto byte_count = static_cast<double>(state_bytes);
  const double min_run_time_s =
      Seconds(platform_.dilate_time(platform_.limits->flush_run_time_per_byte)).count() * byte_count;
  if (platform_.trade_offs.flushes_frequently) {
    return run_time_s >= min_run_time_s / kFrequentRateFactor;
  }
  const double loss_s = run_time_s + estimate_stalled_core_count(exposure) * stall_s +
                        count_collection_cores(exposure) * (replay_time_s - stall_s);
  const double exposed_time_s =
      std::min({Seconds(work.age).count() / 2, checkpoint_delay_s, remaining_time_s.value_or(HUGE_VAL)});
  const bool is_worth_cost =
      exposure.crash_rate * exposed_time_s * loss_s >= parameters::flush_byte_cost_fraction * min_run_time_s;
  return run_time_s >= min_run_time_s * (is_worth_cost ? 1 : 1 + byte_count / parameters::small_state_bytes);
}

}  // namespace neap
