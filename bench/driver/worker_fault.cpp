#include "driver/worker_fault.h"

#include <csignal>

#include "driver/process_table.h"
#include "driver/timing.h"

namespace neap::bench {
namespace {

constexpr double kPeriodS = 0.1;

void signal_processes(const std::vector<pid_t>& pids, int signal_number) {
  for (const pid_t pid : pids) {
    kill(pid, signal_number);
  }
}

}  // namespace

WorkerFault get_worker_fault(const Options& options, uint32_t site) {
  const uint32_t count = options.slow_site_count + options.broken_site_count;
  for (uint32_t index = 0; index < count; ++index) {
    if (site == (2 * index + 1) * options.site_count / (2 * count)) {
      return index < options.slow_site_count              ? WorkerFault::kSlow
             : (index - options.slow_site_count) % 2 == 0 ? WorkerFault::kKilled
                                                          : WorkerFault::kStopped;
    }
  }
  return WorkerFault::kNone;
}

void inject_worker_fault(const std::stop_token& stop_token, pid_t daemon, const std::filesystem::path& counter_file,
                         WorkerFault fault) {
  // Before it creates this file, the daemon runs a worker to check the installation, and would not start without it.
  while (!stop_token.stop_requested() && !std::filesystem::exists(counter_file)) {
    sleep_for_s(kPeriodS / 100);
  }
  while (!stop_token.stop_requested()) {
    const double end_s = get_time_s() + kPeriodS * (1 - kSlowSiteSpeed);
    const std::vector<pid_t> workers = list_children(daemon);
    signal_processes(workers, fault == WorkerFault::kKilled ? SIGKILL : SIGSTOP);
    sleep_for_s(end_s - get_time_s());
    if (fault == WorkerFault::kSlow) {
      signal_processes(workers, SIGCONT);
      sleep_for_s(kPeriodS * kSlowSiteSpeed);
      signal_processes(workers, SIGSTOP);
    }
  }
}

}  // namespace neap::bench
