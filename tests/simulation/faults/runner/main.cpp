// Runs seeds of the fault simulation; see docs/testing.md. Failures go to standard error, and a JSON report, whose
// numbers add up over several runs, to standard output.
#include <fmt/format.h>
#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "faults/check_failure.h"
#include "faults/scenario.h"
#include "process_pool.h"

namespace neap::faults {
namespace {

using Json = nlohmann::json;

struct RunnerOptions {
  uint64_t first_seed = 0;
  uint64_t seed_count = 100;
  std::vector<uint64_t> seeds;
  size_t job_count = 1;
  uint64_t repeat_interval = 16;
  uint64_t max_failure_count = 20;
  std::string stop_text;
  uint32_t cpu_limit_s = 300;
  std::filesystem::path module_directory =
      std::filesystem::canonical("/proc/self/exe").parent_path().parent_path() / "modules";
  std::vector<std::string> report_paths;
};

/// Adds numbers, concatenates arrays and merges objects.
void merge_report(Json& total, const Json& report) {
  if (total.is_null()) {
    total = report;
  } else if (report.is_object()) {
    for (const auto& [key, value] : report.items()) {
      merge_report(total[key], value);
    }
  } else if (report.is_array()) {
    total.insert(total.end(), report.begin(), report.end());
  } else {
    total = total.get<uint64_t>() + report.get<uint64_t>();
  }
}

Json run_seed(uint64_t seed, bool is_repeated, const ModuleLibrary& modules) {
  ScenarioReport report = run_scenario(seed, modules);
  if (is_repeated && run_scenario(seed, modules).trace_hash != report.trace_hash) {
    fail_check("determinism", "a second run of the seed has another trace hash");
  }
  Json json{{"trace_hash_sum", report.trace_hash},
            {"repeated_seed_count", is_repeated ? 1U : 0U},
            {"counters", report.counters}};
  for (const auto& [name, count] : report.reached_counts) {
    json["fault_points"][name] = {
        {"reached_count", count}, {"seed_count", 1U}, {"aimed_fault_count", report.aimed_counts[name]}};
  }
  return json;
}

Json run_seeds(const RunnerOptions& options, const std::string& command) {
  const ModuleLibrary modules(options.module_directory);
  const uint64_t seed_count = options.seeds.empty() ? options.seed_count : options.seeds.size();
  Json total{{"failed_seeds", Json::array()}};
  ProcessPool pool(options.job_count, options.cpu_limit_s, seed_count > 1);
  bool is_stopped = false;
  for (uint64_t index = 0; index < seed_count && !is_stopped; ++index) {
    const uint64_t seed = options.seeds.empty() ? options.first_seed + index : options.seeds[index];
    const bool is_repeated = options.repeat_interval > 0 && seed % options.repeat_interval == 0;
    pool.start_job(
        [&] { return run_seed(seed, is_repeated, modules).dump(); },
        [&, seed](const ProcessPool::Outcome& outcome) {
          merge_report(total, {{"seed_count", 1U}, {"cpu_time_ms", static_cast<uint64_t>(1000 * outcome.cpu_time_s)}});
          if (outcome.is_success) {
            merge_report(total, Json::parse(outcome.text));
          } else {
            total["failed_seeds"].push_back(seed);
            is_stopped |= total["failed_seeds"].size() >= options.max_failure_count ||
                          (!options.stop_text.empty() && outcome.text.find(options.stop_text) != std::string::npos);
            fmt::print(stderr, "FAILED: {} --seed {}\n{}", command, seed, outcome.text);
          }
        });
  }
  pool.wait_for_all_jobs();
  return total;
}

int run_command(int argument_count, char** arguments) {
  RunnerOptions options;
  CLI::App app("Runs random programs and clients on a simulated cluster with faults, and checks the promises");
  app.option_defaults()->always_capture_default();
  app.add_option("--first-seed", options.first_seed, "The start of the range of seeds");
  app.add_option("--seed-count", options.seed_count, "The size of the range of seeds")->check(CLI::PositiveNumber);
  app.add_option("--seed", options.seeds, "Run these seeds instead of a range");
  app.add_option("--jobs", options.job_count, "The number of seeds to run at once")->check(CLI::PositiveNumber);
  app.add_option("--repeat-interval", options.repeat_interval, "Run the multiples of this number twice; 0 for none");
  app.add_option("--max-failures", options.max_failure_count, "Start no more seeds after this many failures")
      ->check(CLI::PositiveNumber);
  app.add_option("--stop-at", options.stop_text, "Start no more seeds after a failure with this text");
  app.add_option("--cpu-limit", options.cpu_limit_s, "Fail a seed after this many CPU seconds");
  const auto* directory = app.add_option("--module-dir", options.module_directory, "The directory of the test modules");
  app.add_option("--merge", options.report_paths, "Add up these reports instead of running seeds")
      ->check(CLI::ExistingFile);
  CLI11_PARSE(app, argument_count, arguments);

  std::string command = arguments[0];
  if (directory->count() > 0) {
    command += " --module-dir " + options.module_directory.string();
  }
  Json report = options.report_paths.empty() ? run_seeds(options, command) : Json();
  for (const std::string& path : options.report_paths) {
    merge_report(report, Json::parse(std::ifstream(path)));
  }
  fmt::print("{}\n", report.dump());
  fmt::print(stderr, "{} of {} seeds failed; {} ms of CPU time\n", report.at("failed_seeds").size(),
             report.at("seed_count").dump(), report.at("cpu_time_ms").dump());
  return report.at("failed_seeds").empty() ? 0 : 1;
}

}  // namespace
}  // namespace neap::faults

int main(int argument_count, char** arguments) try {
  return neap::faults::run_command(argument_count, arguments);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 2;
}
