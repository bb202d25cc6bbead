#pragma once

#include <cstdint>
#include <functional>
#include <string_view>

namespace neap::bench {

/// Returns the monotonic time, which is comparable between the processes of one host.
double get_time_s();
double get_thread_cpu_s();

void sleep_for_s(double duration_s);
/// As sleep_for_s, but throws if the process has been interrupted.
void sleep_interruptibly(double duration_s);

/// Writes a line of progress to stderr.
void print_progress(std::string_view text);

/// Calls `run_job(index)` for each index below `job_count`, on `thread_count` threads. Rethrows a job's exception.
void run_in_parallel(size_t job_count, size_t thread_count, const std::function<void(size_t)>& run_job);

}  // namespace neap::bench
