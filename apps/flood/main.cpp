// The neap-flood command.
#include <fmt/format.h>
#include <CLI/CLI.hpp>

#include <csignal>
#include <map>
#include <sstream>

#include "invalid_command.h"
#include "tool/batch.h"
#include "tool/commands.h"
#include "tool/standard_streams.h"

namespace {

constexpr int kUsageExitCode = 2;

flood::CommandOptions command_options;

/// The first signal interrupts the command, and a second ends the process at once.
void install_signal_handlers() {
  struct sigaction action {};
  action.sa_handler = [](int) { command_options.is_interrupted = true; };
  action.sa_flags = SA_RESETHAND | SA_RESTART;
  sigaction(SIGINT, &action, nullptr);
  sigaction(SIGTERM, &action, nullptr);
}

struct BackendOptions {
  bool is_local = false;
  bool is_sequential = false;
  neap::ConnectOptions connection;
  double timeout_s = 60;
  neap::LocalOptions local;
  int job_count = 1;
  std::string instruction_set;
};

void add_connection_options(CLI::App& command, BackendOptions& options) {
  command.add_option("--connect", options.connection.addresses, "HOST:PORT[,...] of any sites (or NEAP_CONNECT)")
      ->allow_extra_args(false);
  command.add_option("--key-file", options.connection.key_file, "The cluster key (or NEAP_KEY_FILE)");
  command.add_option("--timeout", options.timeout_s, "Seconds to retry each request; it does not limit the forecast")
      ->check(CLI::Range(0.001, 1e9))
      ->capture_default_str();
}

CLI::Option* add_project_option(CLI::App& command) {
  return command.add_option("--project", command_options.project, "The namespace of the names of detached forecasts")
      ->check([](const std::string& text) {
        return flood::is_scenario_name(text) ? "" : "a project must be a name that is not empty and has no slash";
      });
}

void add_common_options(CLI::App& command, BackendOptions& options) {
  command.add_flag("--json", command_options.prints_json, "Print one JSON object");
  add_connection_options(command, options);
}

void add_backend_options(CLI::App& command, BackendOptions& options) {
  CLI::Option* local = command.add_flag("--local", options.is_local, "Run on this machine's cores, with no cluster");
  CLI::Option* sequential =
      command.add_flag("--sequential", options.is_sequential, "Run the reference driver, with no runtime")
          ->excludes(local);
  command.add_option("--workers", options.local.worker_count, "Worker processes (default: one for each core)")
      ->check(CLI::Range(1, 1024))
      ->needs(local);
  command.add_option("--jobs", options.job_count, "Members to run at once, each on one thread")
      ->check(CLI::Range(1, 1024))
      ->capture_default_str()
      ->needs(sequential);
  options.instruction_set = flood::list_kernel_variants().rbegin()->first;
  command.add_option("--instruction-set", options.instruction_set, "The kernel variant")
      ->check(CLI::IsMember(flood::list_kernel_variants()))
      ->capture_default_str()
      ->needs(sequential);
}

neap::Client connect_client(BackendOptions options) {
  options.connection.timeout = std::chrono::milliseconds(static_cast<int64_t>(options.timeout_s * 1000));
  return neap::Client::connect(options.connection);
}

std::filesystem::path get_module_path() {
  return std::filesystem::read_symlink("/proc/self/exe").parent_path().parent_path() / FLOOD_MODULE_PATH;
}

void set_deadline(const std::string& text) {
  command_options.deadline = flood::parse_deadline(text);
  if (!command_options.deadline) {
    throw CLI::ValidationError("--deadline", fmt::format("\"{}\" is not {}", text, flood::kDeadlineSyntax));
  }
}

std::unique_ptr<flood::Backend> make_backend(const BackendOptions& options) {
  if (options.is_sequential) {
    return flood::make_sequential_backend(*flood::list_kernel_variants().at(options.instruction_set),
                                          options.job_count);
  }
  return flood::make_runtime_backend(
      options.is_local ? neap::Client::start_local(options.local) : connect_client(options), get_module_path(),
      !options.is_local);
}

/// Shows the failure of a command as a whole to the cluster's operators, if it can reach the cluster.
void report_command_failure(const BackendOptions& backend, const CLI::App& subcommand, const std::string& error) try {
  flood::report_command_failure(command_options, connect_client(backend), subcommand.get_name(), error);
} catch (const neap::ClientError&) {
  return;  // The command has printed its own error, and its exit code reports the failure.
}

/// A `run` or `collect` with an invalid option has failed too, so no earlier forecast may pass for its result.
void record_usage_error(int argc, char** argv, const CLI::App& subcommand, const std::string& usage_error) try {
  const flood::InvalidCommand command = flood::parse_invalid_command(argc, argv, subcommand);
  command_options.output_directory = command.output_directory;
  command_options.project = command.project;
  // The directories depend on the number of arguments, so each possible number applies.
  for (size_t count = command.certain_argument_count; count <= command.arguments.size(); ++count) {
    command_options.arguments.assign(command.arguments.begin(),
                                     command.arguments.begin() + static_cast<ptrdiff_t>(count));
    flood::withdraw_forecasts(command_options, subcommand.get_name() == "collect", true);
  }
  BackendOptions backend{.connection = command.connection};
  backend.timeout_s = command.timeout_s.value_or(backend.timeout_s);
  if (command.is_detached && (command.project.empty() || flood::is_scenario_name(command.project))) {
    const flood::PendingAttempts pending(backend.connection, command_options.project);
    flood::AttemptRecord attempt = flood::start_attempts(command_options, pending);
    attempt.error = usage_error;
    neap::Client client = connect_client(backend);
    flood::write_attempt_records(command_options, client, pending, attempt);
  }
  if (command.uses_cluster || command.is_detached) {
    report_command_failure(backend, subcommand, usage_error);
  }
} catch (const std::exception& error) {
  flood::print_text(stderr,
                    fmt::format("neap-flood: warning: cannot record the failure on the cluster: {}\n", error.what()));
}

int run_command(int argc, char** argv) {
  CLI::App app("Ensemble flood forecasts on a Neap cluster", "neap-flood");
  app.set_version_flag("--version", FLOOD_VERSION);
  app.require_subcommand(1);
  CLI::App& run = *app.add_subcommand("run", "Run forecasts and write their results");
  BackendOptions backend;
  run.add_option("scenarios", command_options.arguments, "TOML scenario files, which are submitted together")
      ->required();
  add_common_options(run, backend);
  CLI::Option* output = run.add_option("--output-dir", command_options.output_directory,
                                       "The results; with several scenarios, DIR/<scenario name>");
  run.add_option_function<std::string>("--deadline", set_deadline,
                                       "HH:MM or a timestamp, for scenarios that have no deadline");
  add_backend_options(run, backend);
  const CLI::Option* verify =
      run.add_flag("--verify")
          ->description("Run twice as by default, but wait for a second site rather than accept a single run")
          ->excludes("--local", "--sequential");
  const CLI::Option* no_verify = run.add_flag("--no-verify")
                                     ->description("Run once; a machine that miscomputes can then change the result")
                                     ->excludes("--verify");
  CLI::Option* detach = run.add_flag("--detach")
                            ->description("Submit and exit; `collect` writes the results later")
                            ->excludes(output)
                            ->excludes("--local", "--sequential");
  add_project_option(run)->needs(detach);
  run.add_flag("--replace", command_options.replaces_catchment, "Take a name that a forecast of another terrain has")
      ->needs(detach);

  CLI::App& collect = *app.add_subcommand("collect", "Wait for detached forecasts and write their results");
  collect.add_option("forecasts", command_options.arguments,
                     "Scenario names or program ids (default: the latest of each name)");
  collect
      .add_option("--output-dir", command_options.output_directory,
                  "The results; unless one forecast is named, DIR/<scenario name>")
      ->required();
  collect.add_flag("--remove", command_options.removes_programs,
                   "Delete each forecast from the cluster once its files are written");
  collect
      .add_option("--max-age-hours", command_options.max_age_hours,
                  "Refuse a name whose latest submission is older than this")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  add_project_option(collect);
  add_common_options(collect, backend);

  CLI::App& remove = *app.add_subcommand("remove", "Cancel and delete all detached forecasts of a name");
  remove.add_option("names", command_options.arguments, "Scenario names")->required();
  add_project_option(remove);
  add_connection_options(remove, backend);
  run.callback([&] {
    if (output->empty() && detach->empty()) {
      throw CLI::RequiredError("--output-dir or --detach");
    }
    command_options.is_verified = !no_verify->as<bool>() && !backend.is_local && !backend.is_sequential;
    command_options.is_verification_optional = !verify->as<bool>();
  });
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    std::ostringstream help_text;
    const int exit_code = app.exit(error, help_text);
    flood::print_text(stdout, help_text.view());
    if (exit_code != EXIT_SUCCESS && (run || collect)) {
      record_usage_error(argc, argv, run ? run : collect, error.what());
    }
    return exit_code == EXIT_SUCCESS ? EXIT_SUCCESS : kUsageExitCode;
  }

  install_signal_handlers();
  try {
    flood::withdraw_forecasts(command_options, collect.parsed(), false);
    const flood::PendingAttempts pending(backend.connection, command_options.project);
    if (remove) {
      return flood::remove_forecasts(command_options, connect_client(backend), pending);
    }
    if (collect) {
      return flood::collect_forecasts(command_options, connect_client(backend), pending);
    }
    if (detach->empty()) {
      return flood::run_forecasts(command_options, *make_backend(backend));
    }
    const flood::AttemptRecord attempt = flood::start_attempts(command_options, pending);
    return flood::detach_forecasts(command_options, connect_client(backend), pending, attempt, get_module_path());
  } catch (const std::exception& error) {
    flood::print_text(stderr, fmt::format("neap-flood: {}\n", error.what()));
    flood::withdraw_forecasts(command_options, collect.parsed(), true);
    if (!remove && !backend.is_local && !backend.is_sequential) {
      report_command_failure(backend, run ? run : collect, error.what());
    }
    return EXIT_FAILURE;
  }
}

}  // namespace

int main(int argc, char** argv) {
  flood::prepare_standard_streams();
  const int exit_code = run_command(argc, argv);
  if (flood::has_output_failed()) {
    flood::print_text(stderr, "neap-flood: cannot write to standard output\n");
    // Without --json, the lines there only describe the effects that the exit code reports.
    return command_options.prints_json ? std::max(exit_code, EXIT_FAILURE) : exit_code;
  }
  return exit_code;
}
