#include "tool/batch.h"

#include <deque>
#include <future>
#include <mutex>
#include <numeric>
#include <set>
#include <thread>

#include "tool/error.h"

namespace flood {
namespace {

/// Each has a thread and an open directory.
constexpr size_t kMaxForecastCount = 250;
/// Jobs that may be loading or uploading at once, from each end of the order. Small uploads wait mostly for round
/// trips.
constexpr unsigned kSmallSubmissionCount = 8;
constexpr unsigned kMinLargeSubmissionCount = 4;
constexpr int kOutcomeUnknownExitCode = 4;

void check_job_names(const std::vector<BatchJob>& jobs) {
  std::set<std::string> names;
  for (const BatchJob& job : jobs) {
    if (job.name.empty() || job.name == "." || job.name == ".." || job.name.find('/') != std::string::npos) {
      throw_error("\"{}\" is not the name of a scenario; expected a file such as river.toml", job.name);
    }
    if (!names.insert(job.name).second) {
      throw_error("two scenarios are named \"{}\" and would share an output directory; rename one", job.name);
    }
  }
}

/// Calls `run_job(index, on_submitted)` on a thread for each job, and waits for all.
void schedule_jobs(const std::vector<BatchJob>& jobs, const auto& run_job) {
  std::deque<size_t> pending(jobs.size());
  std::iota(pending.begin(), pending.end(), 0);
  std::ranges::stable_sort(pending, {}, [&](size_t index) { return jobs[index].cell_count; });
  std::mutex mutex;
  std::vector<std::jthread> job_threads(jobs.size());
  const auto submit_jobs = [&](bool takes_largest) {
    for (std::unique_lock lock(mutex); !pending.empty(); lock.lock()) {
      const size_t index = takes_largest ? pending.back() : pending.front();
      takes_largest ? pending.pop_back() : pending.pop_front();
      lock.unlock();
      // Destroying the promise makes its future ready, whether the job has been submitted or has failed.
      auto submission = std::make_unique<std::promise<void>>();
      const std::future<void> submitted = submission->get_future();
      job_threads[index] = std::jthread([&run_job, index, submission = std::move(submission)]() mutable {
        run_job(index, [&] { submission.reset(); });
      });
      submitted.wait();
    }
  };
  const unsigned large_count = std::max(kMinLargeSubmissionCount, std::thread::hardware_concurrency() / 2);
  std::vector<std::jthread> submitters;
  for (unsigned index = 0; index < kSmallSubmissionCount + large_count; ++index) {
    submitters.emplace_back(submit_jobs, index >= kSmallSubmissionCount);
  }
}

}  // namespace

Batch::Batch(size_t forecast_count, bool prints_json, const std::atomic<bool>& is_interrupted)
    : prints_json_(prints_json), is_interrupted_(is_interrupted), display_(forecast_count) {
  if (forecast_count > kMaxForecastCount) {
    throw_error("the command has {} scenarios, but the limit is {}", forecast_count, kMaxForecastCount);
  }
}

int Batch::run_jobs(const std::vector<BatchJob>& jobs) {
  check_job_names(jobs);
  std::vector<int> exit_codes(jobs.size(), EXIT_SUCCESS);
  std::vector<nlohmann::ordered_json> reports(jobs.size());
  std::vector<std::future<void>> preparations(jobs.size());
  std::ranges::transform(jobs, preparations.begin(),
                         [](const BatchJob& job) { return std::async(std::launch::async, job.prepare); });
  schedule_jobs(jobs, [&](size_t index, const std::function<void()>& on_submitted) {
    reports[index]["name"] = jobs[index].name;
    try {
      preparations[index].get();
      add_progress(0);
      reports[index].update(jobs[index].execute(on_submitted));
    } catch (const std::exception& error) {
      display_.print_line(stderr, fmt::format("neap-flood: {}: {}", jobs[index].name, error.what()));
      const auto* client_error = dynamic_cast<const neap::ClientError*>(&error);
      const bool is_unknown =
          client_error != nullptr && client_error->get_code() == neap::ClientError::Code::kOutcomeUnknown;
      exit_codes[index] = is_unknown ? kOutcomeUnknownExitCode : EXIT_FAILURE;
      reports[index]["error"] = error.what();
    }
  });
  if (prints_json_) {
    // File names and quoted input need not be UTF-8.
    const nlohmann::ordered_json report = {{"forecasts", reports}};
    display_.print_line(stdout, report.dump(2, ' ', false, nlohmann::json::error_handler_t::replace));
  }
  return std::ranges::max(exit_codes);
}

void Batch::add_progress(double fraction) {
  if (is_interrupted_) {
    throw_error("interrupted");
  }
  display_.add_progress(fraction);
}

void Batch::print_warning(const std::string& name, const std::string& text) {
  display_.print_line(stderr, fmt::format("neap-flood: {}: warning: {}", name, text));
}

void Batch::print_result(std::FILE* stream, const std::string& name, const std::string& text) {
  if (!prints_json_) {
    display_.print_line(stream, fmt::format("{}: {}", name, text));
  }
}

}  // namespace flood
