#include "tool/batch.h"

#include <nlohmann/json.hpp>

#include <future>
#include <set>

#include "tool/error.h"
#include "tool/output_directory.h"
#include "tool/progress_display.h"
#include "tool/result_files.h"

namespace flood {
namespace {

namespace fs = std::filesystem;

/// Each has a thread and an open directory.
constexpr size_t kMaxScenarioCount = 250;
/// From this many scenarios on, their members supply most of the parallelism.
constexpr size_t kMinBatchScenarioCount = 16;
constexpr int kOutcomeUnknownExitCode = 4;

struct Outcome {
  int exit_code = EXIT_SUCCESS;
  nlohmann::ordered_json report;
};

void check_scenario_names(const std::vector<fs::path>& paths) {
  if (paths.size() > kMaxScenarioCount) {
    throw_error("the command has {} scenarios, but the limit is {}", paths.size(), kMaxScenarioCount);
  }
  std::set<fs::path> names;
  for (const fs::path& path : paths) {
    if (!names.insert(path.stem()).second) {
      throw_error("two scenarios are named \"{}\" and would share an output directory; rename one",
                  path.stem().string());
    }
  }
}

Outcome run_scenario(const BatchOptions& options, const fs::path& path, Backend& backend, ProgressDisplay& display,
                     const std::atomic<bool>& is_interrupted) {
  const std::string name = path.stem();
  const fs::path output_path =
      options.scenario_paths.size() == 1 ? options.output_directory : options.output_directory / name;
  try {
    const Scenario scenario =
        load_scenario(path, options.scenario_paths.size() >= kMinBatchScenarioCount ? kBatchTileSize : 0);
    for (const std::string& warning : scenario.warnings) {
      display.print_line(stderr, fmt::format("neap-flood: {}: warning: {}", name, warning));
    }
    const OutputDirectory output(output_path);
    const ForecastRun run = backend.run_forecast(name, scenario, [&](double fraction) {
      if (is_interrupted) {
        throw_error("interrupted");
      }
      display.add_progress(fraction);
    });
    write_result_files(output.get_staging_path(), scenario, run.result);
    output.publish_files();

    const double max_depth_m = get_max_depth_m(run.result);
    const double volume_error = get_volume_error(run.result);
    const bool is_sequential = run.task_count == 0;
    const uint64_t work_count = is_sequential ? run.cell_update_count : run.task_count;
    if (!options.prints_json) {
      display.print_line(stderr, fmt::format("{}: {} {} in {:.2f} CPU seconds", name, work_count,
                                             is_sequential ? "cell updates" : "tasks", run.cpu_s));
      display.print_line(stdout, fmt::format("{}: max depth {:.3f} m, volume error {:.2g}, results in {}", name,
                                             max_depth_m, volume_error, output_path.string()));
    }
    return {.report = {{"name", name},
                       {"output_directory", output_path.string()},
                       {"max_depth_m", max_depth_m},
                       {"volume_error", volume_error},
                       {"cpu_s", run.cpu_s},
                       {is_sequential ? "cell_update_count" : "task_count", work_count}}};
  } catch (const std::exception& error) {
    display.print_line(stderr, fmt::format("neap-flood: {}: {}", name, error.what()));
    const auto* client_error = dynamic_cast<const neap::ClientError*>(&error);
    const bool is_unknown =
        client_error != nullptr && client_error->get_code() == neap::ClientError::Code::kOutcomeUnknown;
    return {is_unknown ? kOutcomeUnknownExitCode : EXIT_FAILURE, {{"name", name}, {"error", error.what()}}};
  }
}

}  // namespace

int run_batch(const BatchOptions& options, Backend& backend, const std::atomic<bool>& is_interrupted) {
  check_scenario_names(options.scenario_paths);
  ProgressDisplay display(options.scenario_paths.size());
  std::vector<std::future<Outcome>> futures;
  futures.reserve(options.scenario_paths.size());
  for (const fs::path& path : options.scenario_paths) {
    futures.push_back(std::async(std::launch::async,
                                 [&, path] { return run_scenario(options, path, backend, display, is_interrupted); }));
  }
  int exit_code = EXIT_SUCCESS;
  nlohmann::ordered_json report;
  for (std::future<Outcome>& future : futures) {
    Outcome outcome = future.get();
    exit_code = std::max(exit_code, outcome.exit_code);
    report["forecasts"].push_back(std::move(outcome.report));
  }
  if (options.prints_json) {
    // File names and quoted input need not be UTF-8.
    display.print_line(stdout, report.dump(2, ' ', false, nlohmann::json::error_handler_t::replace));
  }
  return exit_code;
}

}  // namespace flood
