#include "catalog/usage_history.h"

#include <algorithm>

#include "base/codec.h"
#include "memory/record_key.h"

namespace neap {
namespace {

constexpr const char* kIntervalKeyPrefix = "hi";
constexpr const char* kSiteHourKeyPrefix = "hh";
constexpr int64_t kHourMs = 3'600'000;
constexpr Duration kMinReportInterval = std::chrono::seconds(5);
constexpr Duration kReportIntervalPerSite = std::chrono::milliseconds(100);
constexpr size_t kMaxAddressBytes = 300;

std::string make_site_hour_key(int64_t start_unix_ms, const std::string& address) {
  return make_record_key(kSiteHourKeyPrefix, start_unix_ms) + address;
}

template <class IdleTimes>
void add_times(uint32_t worker_count, int64_t busy_ms, const IdleTimes& idle_ms, catalog::SiteUsage& total) {
  total.worker_count = worker_count;
  total.busy_ms += busy_ms;
  std::ranges::transform(total.idle_ms, idle_ms, total.idle_ms.begin(), std::plus());
}

}  // namespace

Duration get_usage_report_interval(size_t site_count) {
  return std::max(kMinReportInterval, kReportIntervalPerSite * static_cast<int64_t>(site_count));
}

UsageHistory::UsageHistory(EventLoop& loop, RecordJournal& journal, const RecordMap& records)
    : loop_(loop), journal_(journal) {
  for (const auto& [key, value] : select_records(records, kIntervalKeyPrefix)) {
    const auto interval = decode<catalog::UsageInterval>(value);
    intervals_[interval.start_unix_ms] = interval;
  }
  for (const auto& [key, value] : select_records(records, kSiteHourKeyPrefix)) {
    const auto hour = decode<SiteHour>(value);
    site_hours_[{hour.start_unix_ms, hour.usage.address}] = hour;
  }
}

void UsageHistory::record_pool_size(size_t site_count, uint32_t core_count) {
  site_count_ = site_count;
  const int64_t unix_ms = loop_.get_unix_time_ms();
  const auto next = intervals_.upper_bound(unix_ms);
  if (core_count != (next == intervals_.begin() ? 0 : std::prev(next)->second.core_count)) {
    catalog::UsageInterval& interval = get_interval(unix_ms);
    interval.core_count = core_count;
    save_interval(interval);
    erase_oldest_records();
  }
}

void UsageHistory::add_report(const catalog::ReportUsage& report) {
  const int64_t end_unix_ms = loop_.get_unix_time_ms();
  const int64_t hour_unix_ms = end_unix_ms / kHourMs * kHourMs;
  if (report.address.size() > kMaxAddressBytes || has_report(report, hour_unix_ms) ||
      has_report(report, hour_unix_ms - kHourMs)) {
    return;
  }
  SiteHour& hour = site_hours_[{hour_unix_ms, report.address}];
  hour = {hour_unix_ms, std::move(hour.usage), report.incarnation, report.sequence_number};
  hour.usage.address = report.address;
  add_times(report.worker_count, report.busy_ms, report.idle_ms, hour.usage);
  journal_.put_record(make_site_hour_key(hour_unix_ms, report.address), encode(hour));

  int64_t unassigned_ms = report.busy_ms;
  for (int64_t unix_ms = end_unix_ms - std::clamp<int64_t>(report.duration_ms, 1, kHourMs); unassigned_ms > 0;) {
    catalog::UsageInterval& interval = get_interval(unix_ms);
    const int64_t overlap_ms = std::min(interval.start_unix_ms + kIntervalMs, end_unix_ms) - unix_ms;
    const int64_t busy_ms = unassigned_ms * overlap_ms / (end_unix_ms - unix_ms);
    interval.busy_ms += busy_ms;
    save_interval(interval);
    unassigned_ms -= busy_ms;
    unix_ms += overlap_ms;
  }
  erase_oldest_records();
}

catalog::Usage UsageHistory::get_usage(int64_t since_unix_ms) const {
  const int64_t unix_ms = loop_.get_unix_time_ms();
  catalog::Usage usage{kIntervalMs, get_usage_report_interval(site_count_) / std::chrono::milliseconds(1)};
  if (since_unix_ms > unix_ms) {
    return usage;
  }
  // The interval before the first one has the core count at `since_unix_ms`.
  auto interval = intervals_.upper_bound(since_unix_ms);
  for (std::ranges::advance(interval, -1, intervals_.begin());
       interval != intervals_.end() && interval->first <= unix_ms; ++interval) {
    usage.intervals.push_back(interval->second);
  }
  std::map<std::string_view, catalog::SiteUsage> totals;
  for (auto hour = site_hours_.lower_bound({since_unix_ms / kHourMs * kHourMs, ""});
       hour != site_hours_.end() && hour->first.first <= unix_ms; ++hour) {
    const catalog::SiteUsage& part = hour->second.usage;
    add_times(part.worker_count, part.busy_ms, part.idle_ms, totals[part.address]);
  }
  for (auto& [address, total] : totals) {
    usage.sites.emplace_back(std::move(total)).address = address;
  }
  return usage;
}

catalog::UsageInterval& UsageHistory::get_interval(int64_t unix_ms) {
  const int64_t start_unix_ms = unix_ms - (unix_ms % kIntervalMs + kIntervalMs) % kIntervalMs;
  const auto [entry, is_new] = intervals_.try_emplace(start_unix_ms, catalog::UsageInterval{start_unix_ms});
  if (is_new && entry != intervals_.begin()) {
    entry->second.core_count = std::prev(entry)->second.core_count;
  }
  return entry->second;
}

void UsageHistory::save_interval(const catalog::UsageInterval& interval) {
  journal_.put_record(make_record_key(kIntervalKeyPrefix, interval.start_unix_ms), encode(interval));
}

bool UsageHistory::has_report(const catalog::ReportUsage& report, int64_t hour_unix_ms) const {
  const auto hour = site_hours_.find({hour_unix_ms, report.address});
  return hour != site_hours_.end() && hour->second.last_incarnation == report.incarnation &&
         hour->second.last_sequence_number >= report.sequence_number;
}

void UsageHistory::erase_oldest_records() {
  while (intervals_.size() > kMaxIntervalCount) {
    journal_.erase_record(make_record_key(kIntervalKeyPrefix, intervals_.extract(intervals_.begin()).key()));
  }
  while (site_hours_.size() > kMaxSiteHourCount) {
    journal_.erase_record(std::apply(make_site_hour_key, site_hours_.extract(site_hours_.begin()).key()));
  }
}

}  // namespace neap
