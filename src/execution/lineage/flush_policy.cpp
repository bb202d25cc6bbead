#include "execution/lineage/flush_policy.h"

#include "parameters/lineage.h"

namespace neap {
namespace {

using Seconds = std::chrono::duration<double>;

/// The factor by which TradeOffs::flushes_frequently raises the configured rate.
constexpr double kFrequentRateFactor = 3;

double estimate_stalled_core_count(const CrashExposure& exposure) {
  const double core_count = exposure.coupled_core_count;
  const double weight = std::min(core_count / std::max(exposure.worker_count, 1U), parameters::max_flush_stall_weight);
  return std::max(core_count,
                  std::min(core_count * weight, static_cast<double>(exposure.site_count * exposure.worker_count)));
}

}  // namespace

bool is_flush_due(const Platform& platform, const LoggedWork& work, uint64_t state_bytes,
                  const CrashExposure& exposure) {
  const auto byte_count = static_cast<double>(state_bytes);
  const Seconds min_run_time = platform.dilate_time(platform.limits->flush_run_time_per_byte) * byte_count;
  const Seconds replay_time = std::max(work.run_time / std::max(exposure.worker_count, 1U), work.critical_path_time);
  if (replay_time.count() >= parameters::max_replay_time_s ||
      work.log_bytes >= parameters::max_log_ratio * state_bytes) {
    return true;
  }
  if (platform.trade_offs.flushes_frequently) {
    return work.run_time >= min_run_time / kFrequentRateFactor;
  }
  const Seconds loss = work.run_time + estimate_stalled_core_count(exposure) * replay_time;
  const Seconds expected_loss = exposure.crash_rate * Seconds(work.age).count() * loss / 2;
  return work.run_time >= min_run_time * (expected_loss >= parameters::flush_byte_cost_fraction * min_run_time
                                              ? 1
                                              : 1 + byte_count / parameters::small_state_bytes);
}

}  // namespace neap
