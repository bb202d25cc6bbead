#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "monitor/status_report.h"

namespace neap {

/// Reads the cluster's status on its own thread, at a rate that does not depend on the number of viewers. It reads
/// nothing before the first request, and samples slowly until a day after the last, so that it has a recent
/// report to fall back on during an outage.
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
  std::mutex mutex_;  ///< Guards the fields below.
  std::condition_variable_any state_changed_;
  std::shared_ptr<const Documents> documents_;
  Clock::time_point expiry_time_;
  Clock::time_point sampling_end_time_;
  bool is_refresh_requested_ = false;
  std::jthread sampler_;
};

}  // namespace neap
