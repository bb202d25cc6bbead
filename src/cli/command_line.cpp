// The grammar of the `neap` command. CLI11 is slow to compile, so no other file includes it.
#include "cli/command_line.h"

#include <absl/strings/str_split.h>
#include <absl/time/clock.h>
#include <fmt/format.h>
#include <CLI/CLI.hpp>

#include "base/hash.h"
#include "cli/cluster_commands.h"
#include "cli/exec_command.h"
#include "cli/item_commands.h"
#include "cli/program_commands.h"
#include "cli/recover_command.h"
#include "cli/site_commands.h"
#include "cli/site_config.h"
#include "cli/status_commands.h"
#include "cli/submission_options.h"
#include "daemon/daemon.h"
#include "daemon/memory_size.h"
#include "parameters/body_store.h"
#include "parameters/table.h"
#include "platform/real/tcp_socket.h"
#include "supervisor/local_time_zone.h"
#include "supervisor/schedule.h"

namespace neap::cli {
namespace {

constexpr int kMaxWorkerCount = 1024;
constexpr int kMaxSiteCount = 4096;

/// The targets of all commands' options, and the result of the one that ran.
struct Invocation {
  DaemonOptions site;
  SupervisorOptions supervisor;
  HttpOptions http;
  std::filesystem::path control_socket = "/run/neap/control";
  ClusterOptions cluster;
  ClientOptions client;
  Submission submission;
  ExecOptions exec;
  bool is_local = false;
  bool shows_all_sites = false;
  bool accepts_stale_data = false;
  uint32_t history_hour_count = 24;
  LocalOptions local;
  std::string operand;  ///< An item name, a program id or a site address.
  std::string input_path;
  std::optional<std::string> data_set_directory;
  std::optional<std::string> listed_data_set;
  ExitCode exit_code = ExitCode::kSuccess;
};

/// Unlike CLI::Range, it refuses NaN.
CLI::Validator make_range_validator(double min, double max) {
  const auto check_value = [min, max](const std::string& text) {
    const double value = std::strtod(text.c_str(), nullptr);
    return value >= min && value <= max ? "" : fmt::format("expected a number from {} to {}, got '{}'", min, max, text);
  };
  return {check_value, ""};
}

void set_parameter(const std::string& assignment) {
  try {
    parameters::set_parameter(assignment);
  } catch (const std::invalid_argument& error) {
    throw CLI::ValidationError(error.what());
  }
}

void add_timeout_option(CLI::App& command, std::chrono::milliseconds& timeout, const std::string& description) {
  const auto set_timeout = [&timeout](double seconds) {
    timeout = std::chrono::milliseconds(std::llround(seconds * 1e3));
  };
  command.add_option_function<double>("--timeout", set_timeout, description)
      ->type_name("SECONDS")
      ->default_str(std::to_string(timeout.count() / 1000))
      ->check(make_range_validator(0.001, 1e9));
}

void add_json_flag(CLI::App& command, bool& is_json) { command.add_flag("--json", is_json, "Print one JSON object"); }

std::string check_schedule_entry(const std::string& entry) try {
  const Schedule schedule({entry}, absl::UTCTimeZone());
  return "";
} catch (const std::invalid_argument& error) {
  return error.what();
}

std::string check_address(const std::string& address) try {
  if (!address.empty()) {  // An empty value stands for the option's default.
    parse_address(address);
  }
  return "";
} catch (const std::runtime_error& error) {
  return error.what();
}

std::string check_address_list(const std::string& list) {
  for (const absl::string_view address : absl::StrSplit(list, absl::ByAnyChar(", \n"))) {
    if (std::string error = check_address(std::string(address)); !error.empty()) {
      return error;
    }
  }
  return "";
}

std::string check_program_id(const std::string& id) {
  return parse_uid(id) ? "" : fmt::format("program id '{}' is not 32 hexadecimal digits", id);
}

/// CLI11 takes "++" for the end of a subcommand. This appends a null character, which no argument can contain, and
/// makes the options of `command` and its subcommands remove it.
void escape_subcommand_terminators(CLI::App& command, std::vector<std::string>& arguments) {
  static const std::string kEscapedTerminator("++\0", 3);
  std::ranges::replace(arguments, std::string("++"), kEscapedTerminator);
  for (CLI::Option* option : command.get_options()) {
    option->transform([](const std::string& value) { return value == kEscapedTerminator ? "++" : value; });
  }
  for (CLI::App* subcommand : command.get_subcommands({})) {
    escape_subcommand_terminators(*subcommand, arguments);
  }
}

/// Adds and returns the options that `site` takes and `cluster up` passes on.
std::vector<CLI::Option*> add_site_options(CLI::App& command, Invocation& invocation) {
  DaemonOptions& site = invocation.site;
  command.add_option("--config", "TOML file of these options; the command line overrides it")->type_name("FILE");
  return {
      command.add_option("--join", site.join_addresses, "Any sites of the cluster, separated by commas")
          ->type_name("HOST:PORT")
          ->delimiter(',')
          ->check(check_address),
      command.add_option("--workers", site.worker_count, "Cores that a site uses for frames")
          ->check(make_range_validator(0, kMaxWorkerCount)),
      command
          .add_option("--result-retention-days", site.result_retention_days,
                      "How long the results of ended programs are kept")
          ->capture_default_str()
          ->check(make_range_validator(0.001, 36500)),
      command
          .add_option("--memory", site.memory_cap_bytes, "Memory cap of the daemon, from 128M (default: 25% of RAM)")
          ->type_name("SIZE")
          ->transform(CLI::AsSizeValue(/*kb_is_1000=*/false).description(""))
          ->check(make_range_validator(kMinMemoryCapBytes, 0x1p50)),
      command
          .add_option("--worker-memory", site.worker_memory_cap_bytes,
                      "Memory cap of all workers together, from 128M (default: 50% of RAM)")
          ->type_name("SIZE")
          ->transform(CLI::AsSizeValue(/*kb_is_1000=*/false).description(""))
          ->check(make_range_validator(kMinMemoryCapBytes, 0x1p50)),
      command
          .add_option("--cache-size", parameters::body_store_disk_bytes,
                      "Disk quota of cached items and inputs (default: 16G)")
          ->type_name("SIZE")
          ->transform(CLI::AsSizeValue(/*kb_is_1000=*/false).description(""))
          ->check(make_range_validator(0, 0x1p46)),
      command.add_option("--zone", site.zone, "Failure domain; a shard's replicas go to different zones"),
      command.add_flag("--always-on", site.is_always_on, "Prefer the site as a voter"),
      command.add_option("--link-mbit", site.link_mbit, "Emulated bandwidth in Mbit/s")
          ->check(make_range_validator(0, 1e6)),
      command.add_option("--link-rtt-ms", site.link_rtt_ms, "Emulated round trip")->check(make_range_validator(0, 1e4)),
      command.add_flag("--frequent-flushes,--frequent-checkpoints", site.trade_offs.flushes_frequently,
                       "Shorten the replay after a crash"),
      command.add_flag("--ship-each-write", site.trade_offs.ships_each_write, "Replicate every change at once"),
      command.add_flag("--replicate-received", site.trade_offs.replicates_received_bodies,
                       "Copy each received token and item to the backup"),
      command.add_flag("--offload-early", site.trade_offs.offloads_before_spilling,
                       "Move cold items to other sites instead of spilling them"),
      command.add_flag("--move-frames", site.trade_offs.moves_frames_to_items, "Run a frame where its written item is"),
      command.add_flag("--no-speculation", site.trade_offs.withholds_unsaved_tokens,
                       "Send a token only once it is saved"),
      command.add_option("--set", "Set tuning parameters for an experiment; see `neap parameters`")
          ->type_name("NAME=VALUE")
          ->delimiter(',')
          ->take_all()
          ->each(set_parameter),
      command.add_option("--log-level", site.log_level, "Least severity to log")
          ->capture_default_str()
          ->check(CLI::IsMember({"trace", "debug", "info", "warn", "error", "off"})),
      command.add_option("--log-format", site.log_format, "Format of log lines")
          ->capture_default_str()
          ->check(CLI::IsMember({"text", "json"})),
      command.add_option("--http", invocation.http.listen_address, "Serve the dashboard at / and metrics at /metrics")
          ->type_name("HOST:PORT")
          ->check(check_address),
      command.add_option("--http-token-file", invocation.http.token_file, "Token for --http; required beyond loopback")
          ->type_name("FILE"),
  };
}

/// Sets the options that the command line omits from the --config file, if there is one.
void apply_site_config(CLI::App& command) {
  if (command.count("--config") == 0) {
    return;
  }
  const auto path = command["--config"]->as<std::string>();
  for (const auto& [name, value] : read_site_config(path)) {
    CLI::Option* option = command.get_option_no_throw(name);
    if (option == nullptr || name == "--config" || name == "--help") {
      throw CLI::ValidationError(path, fmt::format("unknown key '{}'", name.substr(2)));
    }
    try {
      if (option->empty()) {
        option->add_result(value)->run_callback();
      }
    } catch (const CLI::ParseError& error) {
      throw CLI::ValidationError(path, error.what());
    }
  }
}

void require_http_token(const HttpOptions& http) {
  if (const std::string error = check_token_presence(http); !error.empty()) {
    throw CLI::ValidationError(error);
  }
}

void add_site_commands(CLI::App& app, Invocation& invocation) {
  DaemonOptions& options = invocation.site;
  CLI::App& init = *app.add_subcommand("init", "Create a cluster: its key, and its first site's data directory");
  init.add_option("--data-dir", options.data_directory, "New or empty directory")->type_name("DIR")->required();
  init.add_option("--key-file", options.key_file, "Key file to create")->type_name("FILE")->required();
  init.callback([&] { initialize_cluster(options.data_directory, options.key_file); });

  CLI::App& site = *app.add_subcommand("site", "Run one site in the foreground; SIGTERM makes it leave gracefully");
  const std::vector<CLI::Option*> required_options = {
      site.add_option("--listen", options.listen_address, "Address to listen on")
          ->type_name("HOST:PORT")
          ->check(check_address),
      site.add_option("--data-dir", options.data_directory, "The site's data; an empty directory makes a new site")
          ->type_name("DIR"),
      site.add_option("--key-file", options.key_file, "The cluster key")->type_name("FILE"),
  };
  site.add_option("--advertise", options.advertise_address, "Address at which others reach this site")
      ->type_name("HOST:PORT")
      ->check(check_address);
  site.add_option("--leave-time-file", options.leave_time_file, "File that announces the Unix time of a planned stop")
      ->type_name("FILE");
  site.add_option("--counter-file", options.counter_file, "CSV file that records the site's counters")
      ->type_name("FILE");
  site.add_option("--counter-interval-ms", options.counter_interval_ms, "Interval between its lines")
      ->capture_default_str()
      ->check(make_range_validator(1, 1e9));
  site.add_option("--schedule", invocation.supervisor.schedule_entries, "When to run frames: 18:00-07:00,Sat-Sun")
      ->type_name("PERIOD")
      ->delimiter(',')
      ->check(check_schedule_entry);
  site.add_option("--control-socket", invocation.supervisor.control_socket, "Lets any local user run `neap pause`")
      ->type_name("FILE");
  add_site_options(site, invocation);
  site.callback([&, required_options] {
    apply_site_config(site);
    for (const CLI::Option* option : required_options) {
      if (option->empty()) {
        throw CLI::RequiredError(option->get_name());
      }
    }
    require_http_token(invocation.http);
    run_site_command(options, invocation.supervisor, invocation.http);
  });

  const auto add_control_command = [&](const char* name, const char* description) {
    app.add_subcommand(name, description)
        ->callback([&invocation, name] { run_control_command(invocation.control_socket, name); })
        ->add_option("--control-socket", invocation.control_socket, "The site's control socket")
        ->type_name("FILE")
        ->capture_default_str();
  };
  add_control_command("pause", "Give this machine back now: its site leaves until its next scheduled period");
  add_control_command("resume", "Undo `neap pause`");
  app.add_subcommand("parameters", "List the tuning parameters that `neap site --set` takes")->callback([] {
    fmt::print("{}", parameters::format_table());
  });
}

void add_cluster_commands(CLI::App& app, Invocation& invocation) {
  ClusterOptions& options = invocation.cluster;
  CLI::App& cluster =
      *app.add_subcommand("cluster", "Start or stop several sites on this machine")->require_subcommand(1);
  CLI::App& up =
      *cluster.add_subcommand("up", "Start, restart or add one-worker sites, and wait until they have joined");
  CLI::App& down = *cluster.add_subcommand("down", "Make the sites leave, and keep their data");
  for (CLI::App* command : {&up, &down}) {
    command->add_option("--dir", options.directory, "Holds the key, addresses, pids, data and logs")
        ->type_name("DIR")
        ->required();
    add_timeout_option(*command, options.timeout, "How long to wait for the sites");
    add_json_flag(*command, options.is_json);
  }
  up.add_option("--sites", options.site_count, "Total number of sites in DIR")
      ->check(make_range_validator(1, kMaxSiteCount));
  up.add_option("--host", options.host, "IPv4 address on which new sites listen")
      ->capture_default_str()
      ->check(CLI::ValidIPV4.description(""));
  up.add_option("--key-file", options.key_file, "Existing key to use; required with --join")->type_name("FILE");
  up.callback([&, site_options = add_site_options(up, invocation)] {
    apply_site_config(up);
    require_http_token(invocation.http);
    for (const CLI::Option* option : site_options) {
      if (!option->empty()) {
        options.site_options[option->get_name()] = fmt::to_string(fmt::join(option->results(), ","));
      }
    }
    start_cluster(options);
  });
  down.callback([&] { stop_cluster(options); });
}

CLI::App& add_client_command(CLI::App& app, ClientOptions& options, const std::string& name,
                             const std::string& description, const std::function<void()>& run) {
  CLI::App& command = *app.add_subcommand(name, description);
  command.add_option("--connect", options.connection.addresses, "Any sites, separated by commas (or NEAP_CONNECT)")
      ->type_name("HOST:PORT")
      ->check(check_address_list)
      ->allow_extra_args(false);
  command.add_option("--key-file", options.connection.key_file, "The cluster key (or NEAP_KEY_FILE)")
      ->type_name("FILE");
  add_timeout_option(command, options.connection.timeout,
                     "How long to retry; if given, also how long to wait for a program");
  add_json_flag(command, options.is_json);
  command.callback([&, run] {
    options.has_explicit_timeout = command.count("--timeout") > 0;
    run();
  });
  return command;
}

void add_submission_options(CLI::App& command, Submission& submission) {
  const auto set_deadline = [&](const std::string& text) {
    submission.deadline = absl::ToChronoTime(parse_deadline(text, absl::Now(), get_local_time_zone()));
  };
  const auto set_inputs = [&](const std::vector<std::string>& texts) {
    std::ranges::transform(texts, std::back_inserter(submission.inputs), parse_input);
  };
  const auto set_data_sets = [&](const std::vector<std::string>& texts) {
    std::ranges::transform(texts, std::back_inserter(submission.data_sets), parse_data_set);
  };
  command.add_option("MODULE", submission.module_path, "The program's shared object")->required();
  command.add_option("--name", submission.name, "Name in listings (default: the module's)");
  command.add_flag("--durable", submission.is_durable, "Keep all state on two disks; required to write named items");
  command
      .add_flag("--verify", submission.is_verified, "Run twice; publish only what two disjoint sets of sites agree on")
      ->excludes("--durable");
  command.add_option_function<std::string>("--deadline", set_deadline,
                                           "1h30m or 2027-01-31T06:00; earliest runs first");
  command.add_option_function<std::vector<std::string>>("--input", set_inputs, "A file that the program reads by key")
      ->type_name("KEY=FILE")
      ->allow_extra_args(false);
  command
      .add_option_function<std::vector<std::string>>("--data-set", set_data_sets,
                                                     "A stored data set as it is now, or the files of DIR")
      ->type_name("NAME[=DIR]")
      ->allow_extra_args(false);
  command.footer("Arguments after -- go to the program.");
}

void add_program_commands(CLI::App& app, Invocation& invocation) {
  ClientOptions& client = invocation.client;
  ExitCode& exit_code = invocation.exit_code;
  CLI::App& run = add_client_command(app, client, "run", "Submit a program, wait and print its output", [&] {
    exit_code = run_program(client, invocation.submission,
                            invocation.is_local ? std::optional(invocation.local) : std::nullopt);
  });
  add_submission_options(run, invocation.submission);
  CLI::Option* local =
      run.add_flag("--local", invocation.is_local, "Run on this machine, without a cluster")->excludes("--verify");
  run.add_option("--workers", invocation.local.worker_count, "Cores to use (default: all)")
      ->check(make_range_validator(1, kMaxWorkerCount))
      ->needs(local);
  run.add_flag("--check", invocation.local.checks_races, "Fail on any data race or irreproducible task")->needs(local);
  run.add_flag("--in-process", invocation.local.is_in_process,
               "Run tasks in this process, with no sandbox, for debugging")
      ->needs(local)
      ->excludes("--workers");
  run.add_option("--trace", invocation.local.trace_file, "Write a timeline of the tasks, which Perfetto opens")
      ->type_name("FILE")
      ->needs(local);
  CLI::App& submit = add_client_command(app, client, "submit", "Start a program and print its id",
                                        [&] { submit_program(client, invocation.submission); });
  add_submission_options(submit, invocation.submission);
  add_exec_options(add_client_command(app, client, "exec", "Run an executable once, or for each row of a table",
                                      [&] { exit_code = execute_commands(client, invocation.exec); }),
                   invocation.exec);

  std::string& id = invocation.operand;
  const auto add_command = [&](const char* name, const char* description, const std::function<void()>& callback) {
    add_client_command(app, client, name, description, callback)
        .add_option("PROGRAM", id, "The program's id")
        ->check(check_program_id)
        ->required();
  };
  add_command("wait", "Wait until a program ends", [&] { exit_code = wait_for_program(client, id); });
  add_command("result", "Wait for a program and print its output", [&] { exit_code = print_result(client, id); });
  add_command("cancel", "Stop a program", [&] { cancel_program(client, id); });
  add_command("remove", "Delete an ended program and its output", [&] { remove_program(client, id); });
  add_command("explain", "Say what a program waits for", [&] { explain_program(client, id); });
  add_client_command(app, client, "programs", "List the programs", [&] { list_programs(client); });
}

void add_item_commands(CLI::App& app, Invocation& invocation) {
  ClientOptions& client = invocation.client;
  std::string& name = invocation.operand;
  CLI::App& put = add_client_command(app, client, "put", "Create or overwrite a named item or a data set",
                                     [&] { put_item(client, name, invocation.input_path); });
  CLI::App& get = add_client_command(app, client, "get", "Print a named item, or write the files of a data set", [&] {
    invocation.data_set_directory ? write_data_set(client, name, *invocation.data_set_directory)
                                  : print_item(client, name);
  });
  CLI::App& erase = add_client_command(app, client, "delete", "Delete a named item or a data set",
                                       [&] { delete_item(client, name); });
  for (CLI::App* command : {&put, &get, &erase}) {
    command->add_option("NAME", name, "The item's name")->required();
  }
  put.add_option("FILE", invocation.input_path, "The value; - is stdin, and a directory becomes a data set")
      ->required();
  get.add_option("--output-dir", invocation.data_set_directory, "A new or empty directory for the files of a data set")
      ->type_name("DIR");
  add_client_command(app, client, "list", "List the named items, or the files of a data set", [&] {
    invocation.listed_data_set ? list_data_set(client, *invocation.listed_data_set) : list_items(client);
  }).add_option("NAME", invocation.listed_data_set, "A data set");
}

void add_status_commands(CLI::App& app, Invocation& invocation) {
  ClientOptions& client = invocation.client;
  add_client_command(app, client, "status", "Show the sites, the health of the shards and the running programs", [&] {
    print_status(client, invocation.shows_all_sites);
  }).add_flag("--all", invocation.shows_all_sites, "List every site of a large cluster");
  add_client_command(app, client, "history", "Show recent events and programs, also those that were removed",
                     [&] { print_history(client, invocation.history_hour_count); })
      .add_option("--hours", invocation.history_hour_count, "How far to go back")
      ->check(CLI::Range(1, 100'000))
      ->capture_default_str();
  CLI::App& recover = add_client_command(app, client, "recover", "Continue without sites that will never return", [&] {
    recover_cluster(client, invocation.operand, invocation.accepts_stale_data);
  });
  recover.add_option("--confirm", invocation.operand,
                     "Execute the plan with this code; without it, only print the plan");
  recover.add_flag("--accept-stale-data", invocation.accepts_stale_data,
                   "Continue from copies that may lack confirmed writes");
  CLI::App& leave = add_client_command(app, client, "leave", "Ask a site to leave gracefully",
                                       [&] { request_leave(client, invocation.operand); });
  CLI::App& readmit = add_client_command(app, client, "readmit", "Let a quarantined site run tasks again",
                                         [&] { readmit_site(client, invocation.operand); });
  for (CLI::App* command : {&leave, &readmit}) {
    command->add_option("ADDRESS", invocation.operand, "The site's address, as `neap status` shows it")->required();
  }
}

/// Replaces this process with neap-bench, which parses `arguments` itself.
[[noreturn]] void execute_bench(std::vector<std::string> arguments) {
  arguments[0] = std::filesystem::read_symlink("/proc/self/exe").replace_filename("neap-bench");
  std::vector<char*> argv(arguments.size() + 1);
  std::ranges::transform(arguments, argv.begin(), [](std::string& argument) { return argument.data(); });
  execv(argv[0], argv.data());
  throw fmt::system_error(errno, "cannot run {}", arguments[0]);
}

}  // namespace

ExitCode dispatch_command_line(std::vector<std::string> arguments) {
  if (!arguments.empty() && arguments[0] == "bench") {
    execute_bench(arguments);
  }
  Invocation invocation;
  CLI::App app("Neap turns the machines that are online now into one parallel computer.", "neap");
  app.set_version_flag("--version", "neap " NEAP_VERSION);
  app.require_subcommand(0, 1);
  add_site_commands(app, invocation);
  add_cluster_commands(app, invocation);
  add_status_commands(app, invocation);
  add_program_commands(app, invocation);
  add_item_commands(app, invocation);
  app.add_subcommand("bench", "Run a benchmark on a cluster of its own");

  const auto separator = std::ranges::find(arguments, "--");
  if (separator != arguments.end() && (arguments[0] == "run" || arguments[0] == "submit" || arguments[0] == "exec")) {
    // These bypass CLI11, which would split an argument such as "[1,2]".
    (arguments[0] == "exec" ? invocation.exec.command : invocation.submission.arguments)
        .assign(separator + 1, arguments.end());
    arguments.erase(separator, arguments.end());
  }
  escape_subcommand_terminators(app, arguments);
  std::ranges::reverse(arguments);
  try {
    app.parse(arguments);
    if (app.get_subcommands().empty()) {
      throw CLI::RequiredError("a command");
    }
  } catch (const CLI::Success& request) {
    app.exit(request);
  } catch (const CLI::ParseError& error) {
    throw CommandError(ExitCode::kUsage, fmt::format("{} (see --help)", error.what()));
  }
  return invocation.exit_code;
}

}  // namespace neap::cli
