#include "tool/batch.h"

#include <set>
#include <thread>

#include "tool/error.h"
#include "tool/submission_queue.h"

namespace flood {
namespace {

/// Each has a thread and an open directory.
constexpr size_t kMaxForecastCount = 250;
constexpr int kOutcomeUnknownExitCode = 4;

void check_job_names(const std::vector<BatchJob>& jobs) {
  std::set<std::string> names;
  for (const BatchJob& job : jobs) {
    if (!is_scenario_name(job.name)) {
      throw_error("\"{}\" is not the name of a scenario; expected a file such as river.toml", job.name);
    }
    if (!names.insert(job.name).second) {
      throw_error("two scenarios are named \"{}\" and would share an output directory; rename one", job.name);
    }
  }
}

}  // namespace

bool is_scenario_name(const std::string& name) {
  return !name.empty() && name != "." && name != ".." && name.find('/') == std::string::npos;
}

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
  std::vector<size_t> cell_counts(jobs.size());
  std::ranges::transform(jobs, cell_counts.begin(), &BatchJob::cell_count);
  SubmissionQueue queue(cell_counts, std::thread::hardware_concurrency());
  const auto run_job = [&](size_t index) {
    reports[index]["name"] = jobs[index].name;
    try {
      jobs[index].prepare();
      queue.wait_to_load(index);
      add_progress(0);
      const auto wait_to_upload = [&] {
        queue.wait_to_upload(index);
        add_progress(0);
      };
      const SubmissionHandlers handlers{[&] { queue.finish_upload(index); }, [&] { queue.remove_forecast(index); }};
      reports[index].update(jobs[index].execute({wait_to_upload, handlers}));
    } catch (const std::exception& error) {
      display_.print_line(stderr, fmt::format("neap-flood: {}: {}", jobs[index].name, error.what()));
      const auto* client_error = dynamic_cast<const neap::ClientError*>(&error);
      const bool is_unknown =
          client_error != nullptr && client_error->get_code() == neap::ClientError::Code::kOutcomeUnknown;
      exit_codes[index] = is_unknown ? kOutcomeUnknownExitCode : EXIT_FAILURE;
      reports[index]["error"] = error.what();
    }
    queue.remove_forecast(index);
    try {
      if (exit_codes[index] != EXIT_SUCCESS) {
        jobs[index].on_failure(reports[index]["error"]);
      }
    } catch (const std::exception& error) {
      print_warning(jobs[index].name, fmt::format("cannot record the cause of the failure: {}", error.what()));
    }
  };
  std::vector<std::thread> threads(jobs.size());
  for (size_t index = 0; index < jobs.size(); ++index) {
    threads[index] = std::thread(run_job, index);
  }
  std::ranges::for_each(threads, &std::thread::join);
  if (prints_json_) {
    // File names and quoted input need not be UTF-8.
    const nlohmann::ordered_json report = {{"forecasts", reports}};
    display_.print_line(stdout, report.dump(2, ' ', false, nlohmann::json::error_handler_t::replace));
  }
  return jobs.empty() ? EXIT_SUCCESS : std::ranges::max(exit_codes);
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
