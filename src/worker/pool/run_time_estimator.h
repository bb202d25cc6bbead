#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "worker/ring/worker_protocol.h"

namespace neap {

/// The total weight of the tasks that one worker holds: enough to stay busy during several wake-ups of the site.
inline constexpr uint32_t kWorkerCapacityNs = 500'000;
/// While tasks compete for the cores, none is queued behind one that is expected to take this long.
inline constexpr uint64_t kExclusiveTaskNs = 4'000'000;
/// After a task this long, waiting for the site to send the next costs under 1%.
inline constexpr uint64_t kLongTaskNs = 50'000'000;

/// Predicts the run times of one program's microthreads. An estimate starts high, and follows long samples quickly and
/// short ones slowly, because a deep queue of tasks that turn out to be long costs far more than a shallow queue of
/// short ones.
class RunTimeEstimator {
 public:
  void record_run_time(uint32_t microthread, uint64_t run_time_ns) {
    const uint64_t sample_ns = std::min(run_time_ns, 2 * kLongTaskNs);
    uint64_t& estimate_ns =
        estimates_ns_.try_emplace(microthread, std::max<uint64_t>(sample_ns, kWorkerCapacityNs / 2)).first->second;
    estimate_ns = sample_ns > kMaxNoiseNs ? (estimate_ns + sample_ns) / 2 : (31 * estimate_ns + sample_ns) / 32;
  }

  /// Returns the share of kWorkerCapacityNs that a task takes: all of it if the task is long or unmeasured, and
  /// otherwise its estimated run time, but at most half, so that one task can wait behind another.
  uint32_t get_weight_ns(uint32_t microthread, size_t call_count = 1, uint64_t long_task_ns = kLongTaskNs) const {
    if (!is_queueing_enabled_) {
      return kWorkerCapacityNs;
    }
    const auto estimate = estimates_ns_.find(microthread);
    if (estimate == estimates_ns_.end() || estimate->second >= long_task_ns) {
      return kWorkerCapacityNs;
    }
    return std::clamp<uint64_t>(estimate->second * call_count, kMinCommandNs, kWorkerCapacityNs / 2);
  }

  /// Returns the bits of the short microthreads, or 0 unless another is long.
  uint64_t get_interrupting_microthreads() const {
    uint64_t microthreads = 0;
    bool has_long_microthread = false;
    for (const auto& [microthread, estimate_ns] : estimates_ns_) {
      microthreads |= estimate_ns < kMaxNoiseNs ? get_microthread_bit(microthread) : 0;
      has_long_microthread = has_long_microthread || estimate_ns >= kExclusiveTaskNs;
    }
    return has_long_microthread ? microthreads : 0;
  }

  /// Makes each later run fill its worker.
  void disable_queueing() { is_queueing_enabled_ = false; }

 private:
  /// A page fault or a cold cache stretches a tiny task up to this long, which must not wake all workers.
  static constexpr uint64_t kMaxNoiseNs = 1'000'000;

  absl::flat_hash_map<uint32_t, uint64_t> estimates_ns_;
  bool is_queueing_enabled_ = true;
};

}  // namespace neap
