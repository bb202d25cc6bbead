#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "monitor/status_report.h"

namespace neap {

/// The core counts of the last day, in a bounded number of evenly spread samples.
class CoreHistory {
 public:
  static constexpr size_t kMaxSampleCount = 720;

  struct Sample {
    int64_t unix_ms = 0;
    uint64_t busy_core_count = 0;
    uint64_t core_count = 0;
  };

  void add_sample(const Sample& sample);
  const std::vector<Sample>& get_samples() const { return samples_; }

 private:
  std::vector<Sample> samples_;
};

/// Reads the cluster's status on its own thread, at a rate that does not depend on the number of viewers. It reads
/// nothing before the first request, and samples slowly, for the history, until a day after the last.
class StatusCache {
 public:
  struct Documents {
    std::string error;  ///< If not empty, there is no status.
    std::string dashboard_json;
    std::string metrics;
  };

  explicit StatusCache(std::function<StatusReport()> read_report);

  /// Waits for a new report if the cached one is too old. Any thread may call it.
  std::shared_ptr<const Documents> get_documents();

 private:
  using Clock = std::chrono::steady_clock;

  void run_sampler(const std::stop_token& stop);
  Documents build_documents();

  std::function<StatusReport()> read_report_;
  CoreHistory history_;
  std::mutex mutex_;  ///< Guards the fields below.
  std::condition_variable_any state_changed_;
  std::shared_ptr<const Documents> documents_;
  Clock::time_point expiry_time_;
  Clock::time_point sampling_end_time_;
  bool is_refresh_requested_ = false;
  std::jthread sampler_;
};

}  // namespace neap
