#include "driver/flood_command.h"

#include <fmt/format.h>

#include <set>

#include "base/hash.h"
#include "cli/files.h"
#include "driver/child_process.h"
#include "driver/options.h"
#include "driver/timing.h"

namespace neap::bench {
namespace {

std::string hash_text(std::string_view text) {
  return fmt::format("{:02x}", fmt::join(compute_sha256(std::as_bytes(std::span(text))), ""));
}

std::string hash_file(const std::filesystem::path& path) {
  return hash_text(cli::read_file(path, std::filesystem::file_size(path)));
}

}  // namespace

FloodResult run_flood(const std::filesystem::path& directory, std::span<const ForecastScenario> scenarios,
                      std::vector<std::string> arguments, double deadline_s) {
  std::filesystem::create_directories(directory);
  arguments.insert(arguments.begin(),
                   {get_installed_path("bin/neap-flood"), "run", "--json", "--output-dir", directory / "output"});
  for (const ForecastScenario& scenario : scenarios) {
    std::ofstream(directory / (scenario.name + ".csv")) << scenario.rainfall;
    std::ofstream(arguments.emplace_back(directory / (scenario.name + ".toml")))
        << fmt::format("rainfall = \"{}.csv\"\ntask_ms = {}\n{}", scenario.name, scenario.task_ms, scenario.settings);
  }
  const std::filesystem::path report_path = directory / "report.json";
  std::filesystem::remove(report_path);
  ChildProcess process(std::move(arguments), report_path, directory / "neap-flood.log");
  for (; !process.poll_exit(); sleep_interruptibly(0.005)) {
    if (get_time_s() > deadline_s) {
      throw std::runtime_error("neap-flood timed out");
    }
  }
  if (process.poll_exit()->wait_status != 0) {
    throw std::runtime_error("neap-flood ended with " + process.describe_exit());
  }
  return {cli::Json::parse(cli::read_file(report_path)).at("forecasts"), process.poll_exit()->cpu_s};
}

cli::Json run_flood_sequentially(const std::filesystem::path& directory, const ForecastScenario& scenario,
                                 uint32_t job_count) {
  return run_flood(directory, {&scenario, 1}, {"--sequential", fmt::format("--jobs={}", job_count)}, INFINITY)
      .forecasts.at(0);
}

std::string hash_forecast_output(const cli::Json& forecast) {
  const std::filesystem::directory_iterator entries(forecast.at("output_directory").get<std::string>());
  std::string listing;
  for (const std::filesystem::path& path : std::set<std::filesystem::path>(begin(entries), end(entries))) {
    listing += fmt::format("{} {}\n", hash_file(path), path.filename().string());
  }
  return hash_text(listing);
}

std::string get_reference_key(const ForecastScenario& scenario, const std::string& sample_digest) {
  return hash_text(sample_digest + scenario.settings + scenario.rainfall);
}

}  // namespace neap::bench
