#include "driver/flood_command.h"

#include <fmt/format.h>

#include <set>

#include "base/hash.h"
#include "cli/files.h"
#include "driver/child_process.h"

namespace neap::bench {
namespace {

std::string hash_text(std::string_view text) {
  return fmt::format("{:02x}", fmt::join(compute_sha256(std::as_bytes(std::span(text))), ""));
}

std::string hash_file(const std::filesystem::path& path) {
  return hash_text(cli::read_file(path, std::filesystem::file_size(path)));
}

}  // namespace

FloodResult FloodCommand::run_forecasts(std::span<const ForecastScenario> scenarios) const {
  std::filesystem::create_directories(directory);
  std::vector<std::string> command = {installation / "bin/neap-flood", "run", "--json", "--output-dir",
                                      directory / "output"};
  command.insert(command.end(), arguments.begin(), arguments.end());
  for (const ForecastScenario& scenario : scenarios) {
    std::ofstream(directory / (scenario.name + ".csv")) << scenario.rainfall;
    std::ofstream(command.emplace_back(directory / (scenario.name + ".toml")))
        << fmt::format("rainfall = \"{}.csv\"\ntask_ms = {}\n{}", scenario.name, scenario.task_ms, scenario.settings);
  }
  const std::filesystem::path report_path = directory / "report.json";
  std::filesystem::remove(report_path);
  ChildProcess process(std::move(command), report_path, directory / "neap-flood.log", cores);
  if (!process.wait_for_exit(deadline_s)) {
    throw std::runtime_error("neap-flood timed out");
  }
  if (process.poll_exit()->wait_status != 0) {
    throw std::runtime_error("neap-flood ended with " + process.describe_exit());
  }
  return {cli::Json::parse(cli::read_file(report_path)).at("forecasts"), process.poll_exit()->cpu_s};
}

bool FloodCommand::has_option(std::string_view name) const {
  std::filesystem::create_directories(directory);
  const std::filesystem::path help_path = directory / "help.txt";
  std::filesystem::remove(help_path);
  ChildProcess process({installation / "bin/neap-flood", "run", "--help"}, help_path, directory / "neap-flood.log");
  if (!process.wait_for_exit(deadline_s)) {
    throw std::runtime_error("neap-flood timed out");
  }
  return cli::read_file(help_path).find(name) != std::string::npos;
}

OutputDigests hash_forecast_output(const cli::Json& forecast) {
  const std::filesystem::directory_iterator entries(forecast.at("output_directory").get<std::string>());
  std::string result_listing;
  std::string report_listing;
  for (const std::filesystem::path& path : std::set<std::filesystem::path>(begin(entries), end(entries))) {
    const bool is_result = path.extension() == ".tif" || path.filename() == "outflow.csv";
    (is_result ? result_listing : report_listing) += fmt::format("{} {}\n", hash_file(path), path.filename().string());
  }
  return {hash_text(result_listing), hash_text(report_listing)};
}

double get_update_count(const cli::Json& forecast, const char* name) {
  if (!forecast.contains(name)) {
    throw std::runtime_error(
        fmt::format("the neap-flood of --installation reports {} only with --sequential; raise --max-sequential-s and "
                    "omit --allow-unverified",
                    name));
  }
  return forecast.at(name);
}

std::string get_reference_key(const ForecastScenario& scenario, const OutputDigests& sample_digests) {
  return hash_text(sample_digests.results + scenario.settings + scenario.rainfall);
}

}  // namespace neap::bench
