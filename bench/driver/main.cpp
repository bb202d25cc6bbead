// The command line of `neap bench`.
#include <fmt/format.h>
#include <neap/abi.h>
#include <sys/resource.h>
#include <CLI/CLI.hpp>

#include <csignal>
#include <iostream>

#include "cli/exit_code.h"
#include "cli/interrupt.h"
#include "cli/text_output.h"
#include "daemon/core_count.h"
#include "driver/benchmark.h"
#include "driver/example_plan.h"
#include "driver/night_scenarios.h"
#include "driver/report.h"
#include "model/hot_items.h"

namespace neap::bench {
namespace {

using cli::ExitCode;

struct WorkloadEntry {
  WorkloadFactory create_workload = nullptr;
  /// A cluster acknowledges a write once two sites have it, and survives a crash from three sites.
  uint32_t min_site_count = 2;
  std::vector<std::string> variants = {"mixed", "kill", "freeze"};  ///< The first is the default.
};

const std::map<std::string, WorkloadEntry> kWorkloads = {
    {"night", {create_night_workload, 6}},
    {"member", {create_night_workload}},
    {"fork-join", {create_program_workload}},
    {"flat-bag", {create_program_workload}},
    {"stencil", {create_program_workload}},
    {"hot-items",
     {create_program_workload,
      2,
      {"accumulate", "write-range", "update", "write", "tile-accumulate", "tile-update", "tile-write",
       "named-accumulate", "named-update", "named-write"}}},
    {"sealed-input", {create_program_workload}},
    {"shared-mesh", {create_program_workload, 2, {"random", "consecutive", "zipf"}}},
    {"join-storm", {create_program_workload, 4}},
    {"drain", {create_drain_workload, 3}},
    {"crash", {create_program_workload, 3}},
    {"items", {create_items_workload}},
    {"example", {create_example_workload, 2, kExampleNames}},
    {"idle", {create_idle_workload}},
};

/// Adds an option whose value is a number from `min` to `max`. Unlike CLI::Range, it refuses NaN.
template <class T>
CLI::Option* add_number(CLI::App& app, const std::string& name, T& target, double min, double max,
                        const std::string& description) {
  return app.add_option(name, target, description)->check([min, max](const std::string& text) {
    const double value = std::strtod(text.c_str(), nullptr);
    return value >= min && value <= max ? "" : fmt::format("expected a number from {} to {}, got '{}'", min, max, text);
  });
}

void add_options(CLI::App& app, Options& options) {
  app.add_option("WORKLOAD", options.workload, "What to run")->required()->check(CLI::IsMember(kWorkloads));
  add_number(app, "--sites", options.site_count, 1, 4096, "Peak number of sites, over all hosts")->required();
  add_number(app, "--workers", options.worker_count, 1, 1024, "Workers of each site")->capture_default_str();
  app.add_option("--seed", options.seed, "Generates the data and the schedule")->capture_default_str();
  add_number(app, "--task-ms", options.task_ms, 0, 1e5, "Mean task duration; 0 is empty")->capture_default_str();
  CLI::Option* tasks = add_number(app, "--tasks", options.task_count, 1, 1e11, "Approximate number of tasks");
  add_number(app, "--duration", options.duration_s, 0.01, 1e5, "Seconds that the run would take at efficiency 1")
      ->excludes(tasks);
  app.add_option("--variant", options.variant,
                 "hot-items: write-range, or accumulate, update or write with an optional prefix tile- or named-; "
                 "example: its name; crashes: mixed, kill or freeze");
  add_number(app, "--round-tasks", options.round_task_count, 1, 1e5, "hot-items: updates for each writer and round")
      ->capture_default_str();
  add_number(app, "--data-mib", options.data_mib, 0.01, 1e6,
             "Size of the mesh, of a holder's items, of the largest item or of the night's state");
  add_number(app, "--time-scale", options.time_scale, 1e-3, 100, "Multiplies the times of the churn schedule");
  app.add_flag("!--no-churn", options.has_churn, "All sites start before the run, and none leaves or crashes");
  app.add_flag("--all-at-once", options.is_all_at_once, "The sites of a storm or a drain move at the same moment");
  add_number(app, "--servers", options.server_count, 0, 4096,
             "So many sites are always on, and a drain includes all others");
  add_number(app, "--holders", options.holder_count, 1, 4096, "drain: sites that hold items (default: 1 leaver in 20)");
  app.add_flag("--announce-leaves", options.announces_leaves, "Sites know their leave times, as with a schedule");
  add_number(app, "--crash-interval", options.crash_interval_s, 0, 1e5, "Seconds between crashes; 0 means none");
  add_number(app, "--max-crashes", options.max_crash_count, 0, 1e5, "Crashes end after this many")
      ->capture_default_str();
  add_number(app, "--slow-sites", options.slow_site_count, 0, 4096, "Sites whose workers run a tenth of the time");
  add_number(app, "--broken-sites", options.broken_site_count, 0, 4096, "Sites whose workers are killed or stopped");
  app.add_option("--power-cut", options.power_cuts, "Kills that many sites at once, and restarts them 8 s later")
      ->delimiter(':')
      ->allow_extra_args(false)
      ->type_name("SECONDS:SITES");
  add_number(app, "--link-mbit", options.link_mbit, 0, 1e6, "Emulated bandwidth of each site in Mbit/s");
  add_number(app, "--link-rtt-ms", options.link_rtt_ms, 0, 1e4, "Emulated round trip");
  app.add_flag("--confine,!--no-confine", options.is_confined,
               "Run each site on as many cores as it has workers (the default of night and member)");
  app.add_option("--memory", options.memory_cap, "Memory cap of each site, such as 2G")->type_name("SIZE");
  app.add_option("--site-option", options.site_arguments, "An argument for every site: --site-option=--log-level=debug")
      ->allow_extra_args(false);

  add_number(app, "--host-index", options.host_index, 0, 4095, "This machine's index; host 0 prints the report");
  add_number(app, "--host-count", options.host_count, 1, 4096, "Number of machines that run this command");
  app.add_flag("--client-host", options.has_client_host, "Host 0 runs only the client, and host 1 runs site 0");
  app.add_option("--join", options.join_address, "Address at which site 0 starts")->type_name("HOST:PORT");
  app.add_option("--control", options.control_address,
                 "Host 0 starts two further sites here, through which the hosts communicate")
      ->type_name("HOST:PORT");
  app.add_option("--key-file", options.key_file, "Cluster key that all hosts share")->envname("NEAP_KEY_FILE");
  app.add_option("--host", options.listen_host, "Where this host's sites listen (default: the route to --join)");
  add_number(app, "--base-port", options.base_port, 1, 65535, "Site I listens on this plus I (default: --join's port)");
  add_number(app, "--cores", options.core_count, 1, 1e4, "Cores that this host counts for (default: those available)");

  app.add_option("--dir", options.directory, "New or empty directory that keeps the sites' logs and counters");
  app.add_option("--data-dir", options.data_directory,
                 "New or empty directory for the sites' data (default: in --dir)");
  app.add_option("--cache-file", options.cache_file, "Keeps the expected outputs of forecasts, for later runs");
  app.add_flag("--plan-only", options.is_plan_only, "Only compute the expected outputs, for --cache-file");
  app.add_option("--module", options.module_path, "Replaces the benchmark module")->check(CLI::ExistingFile);
  add_number(app, "--sample-ms", options.sample_ms, 1, 1e4, "Interval at which the sites record their counters");
  add_number(app, "--timeout", options.timeout_s, 1, 1e6, "Seconds to wait for a host, a site or a request")
      ->capture_default_str();
  add_number(app, "--run-timeout", options.run_timeout_s, 0, 1e7, "Seconds after which the timed run is abandoned");
  app.add_flag("--json", options.is_json, "Print one JSON object");
}

/// Adds the options that only the workloads night and member accept, and returns their group.
CLI::App& add_forecast_options(CLI::App& app, Options& options) {
  CLI::App& group = *app.add_option_group("night and member");
  add_number(group, "--length", options.simulated_s, 60, 1e6,
             "Simulated seconds, or night (14700) or long (40000). The catchments then have their full size")
      ->transform(
          CLI::Transformer(std::map<std::string, int>{{"night", kNightSimulatedS}, {"long", kLongNightSimulatedS}})
              .description(""));
  CLI::Option* members = add_number(group, "--members", options.member_count, 1, 1000,
                                    "Catchments of full size with this many members each; the night has 8");
  group
      .add_flag_callback(
          "--eighth", [&options] { options.member_count = 1; }, "The same as --members 1")
      ->excludes(members);
  group
      .add_option("--scenario-setting", options.scenario_settings,
                  "A TOML line that does not affect the output: tile_size=400")
      ->allow_extra_args(false);
  add_number(group, "--max-sequential-s", options.max_sequential_s, 1e-3, 1e9,
             "neap-flood --local computes the expected output of members that would take longer")
      ->capture_default_str();
  add_number(group, "--max-reference-s", options.max_reference_s, 0, 1e9,
             "Compute no expected output that would take one host longer; such forecasts stay unverified");
  group.add_flag("--allow-unverified", options.allows_unverified,
                 "Compute no expected output; the run fails after its report if --cache-file lacks one");
  group.add_flag("--verify", options.runs_forecasts_twice,
                 "Run each forecast twice, as neap-flood does by default; the efficiency counts one run as useful");
  group.add_flag("--resume", options.is_resumed, "Restart this host's sites in a run during which it was killed");
  group.add_option("--installation", options.installation, "Measure the bin/neap and bin/neap-flood of this directory")
      ->check(CLI::ExistingDirectory);
  return group;
}

void require_condition(bool condition, const std::string& message) {
  if (!condition) {
    throw CLI::ValidationError(message);
  }
}

/// Checks the combination of the options, and sets the defaults that depend on others.
void complete_options(const WorkloadEntry& workload, Options& options) {
  const uint32_t min_site_count = std::max(workload.min_site_count, options.crash_interval_s > 0 ? 3U : 0U);
  require_condition(options.site_count >= min_site_count,
                    fmt::format("{} needs --sites {} or more", options.workload, min_site_count));
  std::ranges::replace(options.variant, '_', '-');
  options.variant = options.variant.empty() ? workload.variants[0] : options.variant;
  require_condition(
      std::ranges::count(workload.variants, options.variant) > 0,
      fmt::format("--variant: expected one of {}, got '{}'", fmt::join(workload.variants, ", "), options.variant));
  const uint64_t max_round_size = options.variant == "write-range" ? sizeof(HotArray) : UINT32_MAX;
  require_condition(uint64_t{options.site_count} * options.worker_count * options.round_task_count <= max_round_size,
                    fmt::format("--round-tasks: a round has at most {} updates over all writers", max_round_size));
  require_condition(!options.has_fixed_forecasts() || (!options.task_count && !options.duration_s),
                    "--length sets the work of member, --members and --eighth; it excludes --tasks and --duration");
  require_condition(options.workload != "example" || !options.task_count,
                    "--duration sets the work of example; it excludes --tasks");
  require_condition(options.workload != "flat-bag" || options.task_count <= abi::kMaxSlotCount,
                    fmt::format("--tasks: flat-bag has at most {} tasks, the slots of one frame", abi::kMaxSlotCount));
  require_condition(options.get_site_host_count() > 0, "--client-host needs --host-count 2 or more");
  require_condition(options.host_index < options.host_count && options.get_site_host_count() <= options.site_count,
                    "expected --host-index < --host-count <= --sites");
  require_condition(options.host_count == 1 || options.plans_without_cluster() ||
                        (!options.join_address.empty() && !options.key_file.empty()),
                    "--host-count needs --join and --key-file, a file of 64 hexadecimal digits that all hosts share");
  require_condition(options.slow_site_count + options.broken_site_count < options.site_count,
                    "expected --slow-sites + --broken-sites < --sites");
  require_condition(options.holder_count <= options.site_count, "--holders: expected at most --sites");
  require_condition(options.server_count != 1 && options.server_count < options.site_count,
                    "--servers: expected at least 2, and fewer than --sites");
  for (const auto& [time_s, site_count] : options.power_cuts) {
    require_condition(time_s >= 0 && site_count > 0 && site_count <= options.site_count,
                      fmt::format("--power-cut: expected SECONDS >= 0 and SITES from 1 to {}, got {}:{}",
                                  options.site_count, time_s, site_count));
  }
  require_condition(!options.is_resumed || (options.host_index > 0 && !options.directory.empty()),
                    "--resume needs --dir, and a --host-index above 0");
  // A host takes at most 4,000 samples a second.
  uint32_t min_sample_ms = options.has_fixed_forecasts() ? 100 : 25;
  min_sample_ms = options.workload == "idle" ? 1000 : min_sample_ms;
  options.sample_ms = options.sample_ms.value_or(std::max(min_sample_ms, options.site_count / options.host_count / 4));
}

ExitCode run_command(int argc, char** argv) {
  Options options{.installation = get_own_installation(),
                  .core_count = count_available_cores(),
                  .module_path = get_own_installation() / BENCH_MODULE_PATH};
  CLI::App app("Starts a cluster, runs a workload on it, verifies the answers and reports the measurements.",
               "neap bench");
  add_options(app, options);
  const CLI::App& forecast_options = add_forecast_options(app, options);
  try {
    app.parse(argc, argv);
    for (const CLI::Option* option : forecast_options.get_options()) {
      require_condition(option->empty() || options.runs_forecasts(),
                        option->get_name() + " applies only to the workloads night and member");
    }
    options.is_confined = app.count("--confine") > 0 ? options.is_confined : options.runs_forecasts();
    complete_options(kWorkloads.at(options.workload), options);
  } catch (const CLI::Success& request) {
    app.exit(request);
    return ExitCode::kSuccess;
  } catch (const CLI::ParseError& error) {
    throw cli::CommandError(ExitCode::kUsage, fmt::format("{} (see --help)", error.what()));
  }
  // Each reserved port takes a descriptor.
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) {
    cli::catch_interrupt(signal_number);
  }

  const std::optional<Json> report = run_benchmark(options, kWorkloads.at(options.workload).create_workload);
  if (!report) {
    return ExitCode::kSuccess;
  }
  if (options.is_json) {
    cli::print_json(*report);
  } else {
    std::cout << format_report(*report);
  }
  const Json& errors = report->at("errors");
  if (report->at("correct") && errors.empty()) {
    return ExitCode::kSuccess;
  }
  cli::print_message(errors.empty() ? "the answer differs from the sequential program's"
                                    : errors[0].get<std::string>());
  return ExitCode::kFailure;
}

}  // namespace
}  // namespace neap::bench

int main(int argc, char** argv) {
  try {
    return static_cast<int>(neap::bench::run_command(argc, argv));
  } catch (const std::exception& error) {
    neap::cli::print_message(error.what());
    if (std::find(argv, argv + argc, std::string_view("--json")) != argv + argc) {
      neap::cli::print_json({{"correct", false}, {"error", error.what()}});
    }
    const auto* command_error = dynamic_cast<const neap::cli::CommandError*>(&error);
    return static_cast<int>(command_error != nullptr ? command_error->get_exit_code() : neap::cli::ExitCode::kFailure);
  }
}
