#include "site/usage_reporter.h"

#include <cmath>

#include "catalog/event_history.h"

namespace neap {
namespace {

static_assert(kIdleCauses.size() == catalog::kIdleCauseCount);

/// A site whose frames only wait reports at this interval.
constexpr Duration kWaitReportInterval = std::chrono::minutes(10);

int32_t convert_to_ms(double duration_s) {
  return static_cast<int32_t>(std::clamp<int64_t>(std::llround(duration_s * 1e3), INT32_MIN, INT32_MAX));
}

}  // namespace

UsageReporter::UsageReporter(Platform& platform, Membership& membership, Engine& engine)
    : platform_(platform),
      membership_(membership),
      engine_(engine),
      last_report_time_(platform.loop.get_time()),
      busy_start_time_(last_report_time_),
      timer_(platform.loop) {
  schedule_report();
}

void UsageReporter::schedule_report() {
  timer_.start(get_usage_report_interval(membership_.get_view().sites.size()), [this] {
    send_report();
    schedule_report();
  });
}

void UsageReporter::send_report() {
  const SiteInfo* site = membership_.get_view().find_site(membership_.get_local_process().site);
  if (is_report_in_flight_ || site == nullptr) {
    return;
  }
  engine_.get_counters();  // Brings the trace counters of idle time up to date.
  std::map<std::string, uint64_t> counters = platform_.trace.list_totals();
  WorkerTime time = compute_worker_time([&](const std::string& name) { return static_cast<double>(counters[name]); });
  // Most of a day is spent without frames, so the reader derives the part of it in which the pool had work.
  time.idle_s[kWithoutFramesCause] = 0;
  const TimePoint now = platform_.loop.get_time();
  catalog::ReportUsage report{
      .catalog_shard = EventHistory::kSiteEventShard,
      .address = site->address,
      .incarnation = membership_.get_local_process().incarnation,
      .sequence_number = sequence_number_ + 1,
      .worker_count = site->worker_count,
      .duration_ms = static_cast<uint32_t>((now - std::exchange(busy_start_time_, now)) / std::chrono::milliseconds(1)),
      .busy_ms = static_cast<uint32_t>(convert_to_ms(time.busy_s - reported_time_.busy_s))};
  std::ranges::transform(time.idle_s, reported_time_.idle_s, report.idle_ms.begin(),
                         [](double total_s, double reported_s) { return convert_to_ms(total_s - reported_s); });
  if (report.busy_ms == 0 && (std::ranges::max(report.idle_ms) <= 0 || now < last_report_time_ + kWaitReportInterval)) {
    return;
  }
  reported_time_ = time;
  last_report_time_ = now;
  ++sequence_number_;
  is_report_in_flight_ = true;
  engine_.submit_request(std::move(report), [this](const catalog::Reply&) { is_report_in_flight_ = false; });
}

}  // namespace neap
