#include "driver/machine_sampler.h"

#include <algorithm>
#include <condition_variable>
#include <fstream>
#include <iterator>

#include "driver/process_table.h"
#include "driver/timing.h"
#include "driver/usage_record.h"

namespace neap::bench {
namespace {

constexpr double kMinIntervalS = 0.1;
/// The thread may run on counted cores, so it samples less often on a machine with many processes.
constexpr double kMaxCpuFraction = 0.005;

struct DiskTotals {
  double busy_s = 0;
  double written_bytes = 0;
};

/// Sums over the block devices that have hardware, since the others pass their requests on to those.
DiskTotals read_disk_totals() {
  // The fields of the kernel's Documentation/block/stat.rst.
  constexpr size_t kWrittenSectorField = 6;
  constexpr size_t kBusyMsField = 9;
  constexpr double kSectorBytes = 512;
  DiskTotals totals;
  std::error_code ignored_error;
  for (const auto& disk : std::filesystem::directory_iterator("/sys/block", ignored_error)) {
    std::ifstream file(disk.path() / "stat");
    const std::vector<double> fields(std::istream_iterator<double>(file), {});
    if (fields.size() > kBusyMsField && exists(disk.path() / "device", ignored_error)) {
      totals.busy_s += fields[kBusyMsField] / 1e3;
      totals.written_bytes += fields[kWrittenSectorField] * kSectorBytes;
    }
  }
  return totals;
}

}  // namespace

MachineSampler::MachineSampler(CoreSet cores, std::function<std::vector<pid_t>()> list_daemons, double origin_s)
    : cores_(std::move(cores)), list_daemons_(std::move(list_daemons)), origin_s_(origin_s) {
  thread_ = std::jthread([this](const std::stop_token& stop_token) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any stop_condition;
    while (samples_.empty() || !stop_token.stop_requested()) {
      const double initial_cpu_s = get_thread_cpu_s();
      add_sample();
      const double interval_s = std::max(kMinIntervalS, (get_thread_cpu_s() - initial_cpu_s) / kMaxCpuFraction);
      stop_condition.wait_for(lock, stop_token, std::chrono::duration<double>(interval_s), [] { return false; });
    }
  });
}

CounterSeries MachineSampler::finish_series() {
  thread_ = {};
  add_sample();
  std::vector<std::string> names = {kWorkerCpuColumn, kDiskBusyColumn, kDiskWriteColumn};
  names.insert(names.end(), kCpuStateNames.begin(), kCpuStateNames.end());
  return {std::move(names), std::move(samples_)};
}

void MachineSampler::add_sample() {
  const DiskTotals disks = read_disk_totals();
  std::vector<double> values = {read_worker_cpu_s(), disks.busy_s, disks.written_bytes};
  std::ranges::copy(read_cpu_state_times(cores_), std::back_inserter(values));
  if (samples_.empty()) {
    initial_values_ = values;
  }
  std::ranges::transform(values, initial_values_, values.begin(), std::minus());
  samples_.push_back({.time_s = get_time_s() - origin_s_, .columns = std::move(values)});
}

double MachineSampler::read_worker_cpu_s() {
  for (const pid_t daemon : list_daemons_()) {
    // A reading is too low if a worker or the daemon exits meanwhile.
    worker_cpu_s_[daemon] = std::max(worker_cpu_s_[daemon], read_descendant_cpu_s(daemon));
  }
  double total_s = 0;
  for (const auto& [daemon, cpu_s] : worker_cpu_s_) {
    total_s += cpu_s;
  }
  return total_s;
}

}  // namespace neap::bench
