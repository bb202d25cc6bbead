// The neap-flood command.
#include <fmt/format.h>
#include <CLI/CLI.hpp>

#include <csignal>
#include <map>

#include "tool/batch.h"

namespace {

std::atomic<bool> is_interrupted = false;

/// The first signal cancels the forecasts, and a second ends the process at once.
void install_signal_handlers() {
  struct sigaction action {};
  action.sa_handler = [](int) { is_interrupted = true; };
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

void add_backend_options(CLI::App& command, BackendOptions& options) {
  CLI::Option* local = command.add_flag("--local", options.is_local, "Run on this machine's cores, with no cluster");
  CLI::Option* sequential =
      command.add_flag("--sequential", options.is_sequential, "Run the reference driver, with no runtime")
          ->excludes(local);
  command.add_option("--connect", options.connection.addresses, "HOST:PORT[,...] of any sites (or NEAP_CONNECT)")
      ->allow_extra_args(false);
  command.add_option("--key-file", options.connection.key_file, "The cluster key (or NEAP_KEY_FILE)");
  command.add_option("--timeout", options.timeout_s, "Seconds to retry each request; it does not limit the forecast")
      ->check(CLI::Range(0.001, 1e9))
      ->capture_default_str();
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

std::unique_ptr<flood::Backend> make_backend(BackendOptions options) {
  if (options.is_sequential) {
    return flood::make_sequential_backend(*flood::list_kernel_variants().at(options.instruction_set),
                                          options.job_count);
  }
  options.connection.timeout = std::chrono::milliseconds(static_cast<int64_t>(options.timeout_s * 1000));
  const std::filesystem::path prefix = std::filesystem::read_symlink("/proc/self/exe").parent_path().parent_path();
  return flood::make_runtime_backend(
      options.is_local ? neap::Client::start_local(options.local) : neap::Client::connect(options.connection),
      prefix / FLOOD_MODULE_PATH);
}

}  // namespace

int main(int argc, char** argv) {
  CLI::App app("Ensemble flood forecasts on a Neap cluster", "neap-flood");
  app.set_version_flag("--version", FLOOD_VERSION);
  app.require_subcommand(1);
  CLI::App& run = *app.add_subcommand("run", "Run forecasts and write their results");
  flood::BatchOptions batch;
  run.add_option("scenarios", batch.scenario_paths, "TOML scenario files, which are submitted together")->required();
  run.add_option("--output-dir", batch.output_directory, "The results; with several scenarios, DIR/<scenario name>")
      ->required();
  run.add_flag("--json", batch.prints_json, "Print one JSON object");
  BackendOptions backend;
  add_backend_options(run, backend);
  CLI11_PARSE(app, argc, argv);

  install_signal_handlers();
  try {
    return flood::run_batch(batch, *make_backend(backend), is_interrupted);
  } catch (const std::exception& error) {
    fmt::print(stderr, "neap-flood: {}\n", error.what());
    return EXIT_FAILURE;
  }
}
