#include "monitor/status_cache.h"

#include "monitor/metrics.h"

namespace neap {
namespace {

constexpr auto kMaxReportAge = std::chrono::seconds(2);
constexpr auto kBackgroundInterval = std::chrono::seconds(60);
constexpr std::chrono::milliseconds kHistoryDuration = std::chrono::hours(24);

Json describe_dashboard(const StatusReport& report, const CoreHistory& history) {
  Json result = describe_cluster(report.status);
  for (Json& site : result["sites"]) {
    site.erase("counters");
  }
  result.update(describe_history(report));
  for (const CoreHistory::Sample& sample : history.get_samples()) {
    result["history"].push_back(
        {{"unix_ms", sample.unix_ms}, {"busy_core_count", sample.busy_core_count}, {"core_count", sample.core_count}});
  }
  return result;
}

}  // namespace

void CoreHistory::add_sample(const Sample& sample) {
  std::erase_if(samples_, [&sample](const Sample& other) {
    return other.unix_ms >= sample.unix_ms || other.unix_ms < sample.unix_ms - kHistoryDuration.count();
  });
  samples_.push_back(sample);
  if (samples_.size() > kMaxSampleCount) {
    const auto get_gap_ms = [](auto position) { return position[1].unix_ms - position[-1].unix_ms; };
    auto densest = samples_.begin() + 1;
    for (auto position = densest; position + 1 != samples_.end(); ++position) {
      densest = get_gap_ms(position) < get_gap_ms(densest) ? position : densest;
    }
    samples_.erase(densest);
  }
}

StatusCache::StatusCache(std::function<StatusReport()> read_report)
    : read_report_(std::move(read_report)), sampler_(std::bind_front(&StatusCache::run_sampler, this)) {}

std::shared_ptr<const StatusCache::Documents> StatusCache::get_documents() {
  std::unique_lock lock(mutex_);
  sampling_end_time_ = Clock::now() + kHistoryDuration;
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
  history_.add_sample({report.unix_ms, count_busy_cores(report.status), count_cores(report.status)});
  return {.dashboard_json = format_json(describe_dashboard(report, history_)), .metrics = format_metrics(report)};
} catch (const std::exception& error) {
  return {.error = error.what()};
}

}  // namespace neap
