#include "driver/timing.h"

#include <fmt/format.h>

#include <atomic>
#include <future>
#include <vector>

#include "cli/exit_code.h"
#include "cli/interrupt.h"

namespace neap::bench {
namespace {

double read_clock_s(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

}  // namespace

double get_time_s() { return read_clock_s(CLOCK_MONOTONIC); }

double get_thread_cpu_s() { return read_clock_s(CLOCK_THREAD_CPUTIME_ID); }

void sleep_for_s(double duration_s) { std::this_thread::sleep_for(std::chrono::duration<double>(duration_s)); }

void sleep_interruptibly(double duration_s) {
  constexpr double kSliceS = 0.1;
  const double end_s = get_time_s() + duration_s;
  do {
    sleep_for_s(std::min(kSliceS, end_s - get_time_s()));
    if (cli::is_interrupted()) {
      throw cli::CommandError(cli::ExitCode::kInterrupted, "interrupted");
    }
  } while (get_time_s() < end_s);
}

void print_progress(std::string_view text) {
  static const double start_s = get_time_s();
  fmt::print(stderr, "neap bench: {:6.1f} s: {}\n", get_time_s() - start_s, text);
}

void run_in_parallel(size_t job_count, size_t thread_count, const std::function<void(size_t)>& run_job) {
  std::atomic<size_t> next_index = 0;
  const auto run_jobs = [&] {
    try {
      for (size_t index = next_index++; index < job_count; index = next_index++) {
        run_job(index);
      }
    } catch (...) {
      next_index = job_count;
      throw;
    }
  };
  std::vector<std::future<void>> threads(std::min(job_count, thread_count));
  for (std::future<void>& thread : threads) {
    thread = std::async(std::launch::async, run_jobs);
  }
  for (std::future<void>& thread : threads) {
    thread.get();
  }
}

}  // namespace neap::bench
