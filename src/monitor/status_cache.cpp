#include "monitor/status_cache.h"

#include "monitor/metrics.h"

namespace neap {
namespace {

constexpr auto kMaxReportAge = std::chrono::seconds(2);
constexpr auto kBackgroundInterval = std::chrono::seconds(60);
constexpr std::chrono::milliseconds kSamplingDuration = std::chrono::hours(24);

Json describe_dashboard(const StatusReport& report) {
  Json result = describe_cluster(report.status);
  for (Json& site : result["sites"]) {
    site.erase("counters");
  }
  result.update(describe_history(report));
  result["history"].push_back({{"unix_ms", report.unix_ms},
                               {"busy_core_count", count_busy_cores(report.status)},
                               {"core_count", count_cores(report.status)}});
  return result;
}

}  // namespace

StatusCache::StatusCache(std::function<StatusReport()> read_report)
    : read_report_(std::move(read_report)), sampler_(std::bind_front(&StatusCache::run_sampler, this)) {}

std::shared_ptr<const StatusCache::Documents> StatusCache::get_documents() {
  std::unique_lock lock(mutex_);
  sampling_end_time_ = Clock::now() + kSamplingDuration;
  if (Clock::now() >= expiry_time_) {
    is_refresh_requested_ = true;
    state_changed_.notify_all();
    state_changed_.wait(lock, [this] { return !is_refresh_requested_; });
  }
  return documents_;
}

void StatusCache::run_sampler(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (true) {
    state_changed_.wait_for(lock, stop, kBackgroundInterval, [this] { return is_refresh_requested_; });
    if (stop.stop_requested()) {
      return;
    }
    if (Clock::now() < sampling_end_time_) {
      lock.unlock();
      auto documents = std::make_shared<const Documents>(build_documents());
      lock.lock();
      documents_ = std::move(documents);
      expiry_time_ = Clock::now() + kMaxReportAge;
      is_refresh_requested_ = false;
      state_changed_.notify_all();
    }
  }
}

StatusCache::Documents StatusCache::build_documents() try {
  const StatusReport report = read_report_();
  return {.dashboard_json = format_json(describe_dashboard(report)), .metrics = format_metrics(report)};
} catch (const std::exception& error) {
  return {.error = error.what()};
}

}  // namespace neap
