#include "driver/usage_record.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "platform/time_account.h"

namespace neap::bench {
namespace {

const std::set<std::string> kTaskTimeCounters = {"run_time_ns", "parallel_helper_time_ns", "audit_run_time_ns",
                                                 "retry_served_ns"};
const std::set<std::string> kOtherCounters = {"committed_frame_count", "daemon_cpu_ns", "network_sent_bytes",
                                              "network_sent_message_count"};

bool is_worker_time(const std::string& name) {
  return kTaskTimeCounters.contains(name) || std::ranges::count(kIdleCauses, name, &IdleCause::counter_name) > 0;
}

void add_column(const std::string& name, const std::vector<float>& values, UsageColumns& columns) {
  if (std::ranges::count(values, 0.0F) == std::ssize(values)) {
    return;
  }
  const auto column = std::ranges::find(columns, name, &UsageColumn::name);
  if (column == columns.end()) {
    return columns.push_back({name, values});
  }
  std::ranges::transform(column->increases, values, column->increases.begin(), std::plus());
}

std::vector<float> list_increases(const UsageScale& scale, const CounterSeries& series, size_t column) {
  const CounterField field = [column](const CounterSample& sample) { return sample.columns[column]; };
  std::vector<float> increases(scale.bin_count);
  for (size_t index = 0; index < increases.size(); ++index) {
    const Window bin = scale.get_bin(index);
    increases[index] = static_cast<float>(series.get_increase(field, bin.begin_s, bin.end_s));
  }
  return increases;
}

/// A site counts a task or a wait when it ends, so the time that exceeds a bin's capacity belongs to the bins before
/// it.
void spread_worker_time(const std::vector<float>& online_s, uint32_t worker_count, std::vector<float>& times_ns) {
  double unassigned_ns = 0;
  for (size_t index = times_ns.size(); index-- > 0;) {
    unassigned_ns += times_ns[index];
    times_ns[index] = static_cast<float>(std::clamp(unassigned_ns, 0.0, 1e9 * online_s[index] * worker_count));
    unassigned_ns -= times_ns[index];
  }
}

}  // namespace

double UsageScale::sum_window(const UsageColumns& columns, const std::string& name, Window window) const {
  const auto column = std::ranges::find(columns, name, &UsageColumn::name);
  if (column == columns.end()) {
    return 0;
  }
  const double begin = std::max(0.0, window.begin_s / get_bin_s());
  const double end = std::min<double>(bin_count, window.end_s / get_bin_s());
  double sum = 0;
  for (double index = std::floor(begin); index < end; ++index) {
    sum += (std::min(index + 1, end) - std::max(index, begin)) * column->increases[static_cast<size_t>(index)];
  }
  return sum;
}

SiteUsage& UsageScale::add_process(uint32_t site, const CounterSeries& series, Window lifetime, HostUsage& host) const {
  const auto entry = std::ranges::find(host.sites, site, &SiteUsage::site);
  SiteUsage& usage = entry == host.sites.end() ? host.sites.emplace_back(SiteUsage{.site = site}) : *entry;
  usage.stays = lifetime.end_s >= makespan_s;
  std::vector<float> online_s(bin_count);
  for (size_t index = 0; index < bin_count; ++index) {
    const Window bin = get_bin(index);
    online_s[index] = static_cast<float>(
        std::max(0.0, std::min(bin.end_s, lifetime.end_s) - std::max(bin.begin_s, lifetime.begin_s)));
  }
  add_column(kOnlineColumn, online_s, usage.columns);
  for (size_t column = 0; column < series.get_column_names().size(); ++column) {
    if (const std::string& name = series.get_column_names()[column];
        is_worker_time(name) || kOtherCounters.contains(name)) {
      std::vector<float> increases = list_increases(*this, series, column);
      if (is_worker_time(name)) {
        spread_worker_time(online_s, worker_count, increases);
      }
      add_column(name, increases, usage.columns);
    }
  }
  return usage;
}

void UsageScale::add_machine(const CounterSeries& machine_series, HostUsage& host) const {
  const UsageColumns site_sums = sum_usage({host});
  std::vector<float> online_core_s(bin_count);
  std::vector<float> task_s(bin_count);
  for (size_t index = 0; index < bin_count; ++index) {
    online_core_s[index] = static_cast<float>(
        std::min(sum_window(site_sums, kOnlineColumn, get_bin(index)) * worker_count, host.core_count * get_bin_s()));
    task_s[index] = static_cast<float>(sum_window(site_sums, "run_time_ns", get_bin(index)) / 1e9);
  }
  add_column(kOnlineCoreColumn, online_core_s, host.columns);
  if (machine_series.get_column_names().empty()) {
    add_column(kWorkerCpuColumn, task_s, host.columns);
  }
  for (size_t column = 0; column < machine_series.get_column_names().size(); ++column) {
    add_column(machine_series.get_column_names()[column], list_increases(*this, machine_series, column), host.columns);
  }
}

UsageColumns sum_usage(const std::vector<HostUsage>& hosts) {
  UsageColumns sums;
  const auto add_columns = [&sums](const UsageColumns& columns) {
    for (const auto& [name, values] : columns) {
      add_column(name, values, sums);
    }
  };
  for (const HostUsage& host : hosts) {
    add_columns(host.columns);
    for (const SiteUsage& site : host.sites) {
      add_columns(site.columns);
    }
  }
  return sums;
}

}  // namespace neap::bench
