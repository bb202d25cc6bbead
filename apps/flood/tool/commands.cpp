#include "tool/commands.h"

#include <absl/strings/str_replace.h>

#include <deque>
#include <fstream>
#include <map>
#include <mutex>
#include <set>

#include "tool/batch.h"
#include "tool/description.h"
#include "tool/error.h"
#include "tool/forecast_program.h"
#include "tool/forecast_selection.h"
#include "tool/hydrographs.h"
#include "tool/input_hashes.h"
#include "tool/name_owner.h"
#include "tool/output_directory.h"
#include "tool/pool_size.h"
#include "tool/result_files.h"
#include "tool/standard_streams.h"

namespace flood {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::ordered_json;

/// From this many scenarios on, their members supply most of the parallelism.
constexpr size_t kMinBatchScenarioCount = 16;

fs::path get_output_path(const CommandOptions& options, const std::string& name) {
  return options.arguments.size() == 1 ? options.output_directory : options.output_directory / name;
}

std::string get_program_name(const CommandOptions& options, const std::string& name) {
  return std::string(kDetachedPrefix) + qualify_name(options.project, name);
}

Json convert_to_object(const auto& pairs) {
  Json object = Json::object();
  for (const auto& [key, value] : pairs) {
    object[key] = value;
  }
  return object;
}

int64_t get_unix_time_ms(Deadline time = Deadline::clock::now()) { return absl::ToUnixMillis(absl::FromChrono(time)); }

/// Warnings go into the result files, whose bytes must not depend on the scenario's `directory`.
void make_paths_relative(const fs::path& directory, std::vector<std::string>& warnings) {
  for (std::string& warning : warnings) {
    warning = absl::StrReplaceAll(fmt::format(" {}", warning), {{fmt::format(" {}", (directory / "").string()), " "}})
                  .substr(1);
  }
}

void print_warnings(Batch& batch, const std::string& name, std::span<const std::string> warnings) {
  for (const std::string& warning : warnings) {
    batch.print_warning(name, warning);
  }
}

/// The caller has printed `scenario.warnings`.
Json report_run(Batch& batch, const Scenario& scenario, const ForecastRun& run, const fs::path& output_path,
                Deadline end_time) {
  std::vector<std::string> warnings = list_quality_warnings(scenario, run.result);
  if (run.is_verification_requested && !run.is_verified) {
    // The files omit this, since they must not depend on the pool.
    warnings.emplace_back("the forecast is not verified, like a single-machine run: no second site could compute it");
  }
  print_warnings(batch, scenario.name, std::span(warnings).subspan(scenario.warnings.size()));
  const double max_depth_m = get_max_depth_m(run.result);
  const double volume_error = get_volume_error(run.result);
  const bool is_sequential = run.task_count == 0;
  const uint64_t work_count = is_sequential ? run.update_counts.wet : run.task_count;
  batch.print_result(stderr, scenario.name,
                     fmt::format("{} {} in {:.2f} {} seconds", work_count, is_sequential ? "cell updates" : "tasks",
                                 run.cpu_s, is_sequential ? "CPU" : "worker"));
  if (const std::string shares = format_outflow_shares(scenario, run.result); !shares.empty()) {
    batch.print_result(stderr, scenario.name, "outflow: " + shares);
  }
  batch.print_result(stdout, scenario.name,
                     fmt::format("max depth {:.3f} m, volume error {:.2g}, results in {}", max_depth_m, volume_error,
                                 output_path.string()));
  Json report = {{"output_directory", output_path.string()},
                 {"max_depth_m", max_depth_m},
                 {"volume_error", volume_error},
                 {"warnings", warnings},
                 {"outflow_shares", convert_to_object(list_outflow_shares(scenario, run.result))},
                 {"input_hashes", convert_to_object(scenario.input_hashes)},
                 {"is_verified", run.is_verified},
                 {"cpu_s", run.cpu_s},
                 {is_sequential ? "cell_update_count" : "task_count", work_count}};
  if (is_sequential) {
    report["owned_update_count"] = run.update_counts.owned;
    report["useful_cpu_s"] = run.useful_cpu_s;
  } else if (const Measurement& measurement = run.result.measurement; measurement.state_bytes > 0) {
    report["cell_update_count"] = measurement.update_counts.wet;
    report["owned_update_count"] = measurement.update_counts.owned;
    report["state_bytes"] = measurement.state_bytes;
  }
  if (scenario.deadline) {
    const double lateness_s = std::chrono::duration<double>(end_time - *scenario.deadline).count();
    report["missed_deadline"] = lateness_s > 0;
    if (lateness_s > 0) {
      batch.print_warning(scenario.name, fmt::format("the forecast ended {:.0f} s after its deadline", lateness_s));
    }
  }
  return report;
}

/// For each scenario, calls `configure_job(job)`, loads it, and calls `run_scenario(batch, scenario, handlers)`.
int run_scenario_jobs(const CommandOptions& options, const auto& configure_job, const auto& run_scenario,
                      const auto& list_sites) {
  const size_t scenario_count = options.arguments.size();
  const bool is_in_batch = scenario_count >= kMinBatchScenarioCount;
  std::mutex pool_mutex;
  std::optional<double> pool_tile_count;
  const auto get_pool_tile_count = [&] {
    const std::scoped_lock lock(pool_mutex);
    if (!pool_tile_count) {
      pool_tile_count = count_pool_tiles(list_sites());
    }
    return *pool_tile_count / static_cast<double>(is_in_batch ? 1 : scenario_count);
  };
  TilingOptions tiling_options{.is_in_batch = is_in_batch, .count_pool_tiles = get_pool_tile_count};
  Batch batch(options.arguments.size(), options.prints_json, options.is_interrupted);
  std::vector<BatchJob> jobs;
  for (const std::string& path : options.arguments) {
    const auto execute = [&](const SubmissionSteps& steps) -> Json {
      Scenario scenario = load_scenario(path, tiling_options);
      make_paths_relative(fs::path(path).parent_path(), scenario.warnings);
      scenario.deadline = scenario.deadline ? scenario.deadline : options.deadline;
      scenario.is_verified = options.is_verified;
      scenario.is_verification_optional = options.is_verification_optional;
      print_warnings(batch, scenario.name, scenario.warnings);
      steps.wait_to_upload();
      return run_scenario(batch, scenario, steps.handlers);
    };
    jobs.push_back({fs::path(path).stem(), estimate_cell_count(path), execute});
    configure_job(jobs.back());
    if (is_in_batch && options.is_verified) {
      tiling_options.verified_batch_cell_count += static_cast<double>(jobs.back().cell_count);
    }
  }
  return batch.run_jobs(jobs);
}

std::set<std::string> list_scenario_names(const CommandOptions& options) {
  std::set<std::string> names;
  for (const std::string& path : options.arguments) {
    if (const std::string name = fs::path(path).stem(); is_scenario_name(name)) {
      names.insert(name);
    }
  }
  return names;
}

/// Calls `write_record(name)` for each of the command's scenarios, several at once, and ends their pending attempts.
void write_for_each_name(const CommandOptions& options, const PendingAttempts& pending, const auto& write_record) {
  constexpr size_t kConcurrentWriteCount = 32;
  const auto write_name = [&](const std::string& name) {
    try {
      write_record(name);
    } catch (const neap::ClientError& error) {
      // A name that no item can have fails only its own scenario.
      if (error.get_code() != neap::ClientError::Code::kInvalid) {
        throw;
      }
    }
    pending.remove_attempt(name);
  };
  std::deque<std::future<void>> writes;
  for (const std::string& name : list_scenario_names(options)) {
    writes.push_back(std::async(std::launch::async, write_name, name));
    if (writes.size() == kConcurrentWriteCount) {
      writes.front().get();
      writes.pop_front();
    }
  }
  std::ranges::for_each(writes, [](std::future<void>& write) { write.get(); });
}

/// The records of one scenario of a `run --detach`.
class DetachedAttempt {
 public:
  DetachedAttempt(const CommandOptions& options, neap::Client& client, const PendingAttempts& pending,
                  const fs::path& path, AttemptRecord record)
      : client_(client),
        pending_(pending),
        replaces_catchment_(options.replaces_catchment),
        scenario_name_(path.stem()),
        name_(qualify_name(options.project, scenario_name_)),
        source_(describe_scenario_source(path)),
        record_(std::move(record)) {}

  void record_start() {
    if (replaces_catchment_ || find_name_owner(client_, name_).value_or(NameOwner{}).source == source_) {
      write_attempt_record(client_, name_, record_);
    } else {
      previous_start_time_ = write_provisional_attempt(client_, name_, record_);
    }
  }

  /// Throws if the name belongs to another terrain.
  void acquire_name_for(const Scenario& scenario) {
    terrain_hash_ = std::ranges::find(scenario.input_hashes, kTerrainHashName, &InputHashes::value_type::first)->second;
    try {
      acquire_name(client_, name_, {terrain_hash_, source_}, replaces_catchment_);
    } catch (const NameConflict& conflict) {
      // A user who has also submitted the owner's terrain may still collect that.
      if (const auto own = pending_.find_terrain(scenario_name_);
          !own || own->terrain_hash != conflict.owner_terrain_hash) {
        pending_.record_terrain(scenario_name_, {record_.start_time, terrain_hash_});
      }
      if (std::exchange(previous_start_time_, std::nullopt)) {
        withdraw_provisional_attempt(client_, name_, record_);
      }
      throw;
    }
    pending_.record_terrain(scenario_name_, {record_.start_time, terrain_hash_});
    confirm_attempt();
  }

  /// It has no effect after a provisional attempt was withdrawn.
  void record_outcome(const std::string& program_id, const std::string& error) {
    confirm_attempt();
    update_attempt_record(client_, name_, {record_.start_time, program_id, error, terrain_hash_, source_});
  }

 private:
  void confirm_attempt() {
    if (previous_start_time_) {
      confirm_provisional_attempt(client_, name_, record_, *previous_start_time_);
      previous_start_time_.reset();
    }
  }

  neap::Client& client_;
  const PendingAttempts& pending_;
  bool replaces_catchment_;
  std::string scenario_name_;
  std::string name_;
  std::string source_;
  AttemptRecord record_;
  std::string terrain_hash_;
  std::optional<std::string> previous_start_time_;  ///< Set while the attempt is provisional.
};

/// A program that has ended stays as it is.
void cancel_superseded_programs(neap::Client& client, Batch& batch, const SelectedForecast& selected) {
  for (const std::string& program_id : selected.superseded_program_ids) {
    try {
      client.cancel_program(program_id);
    } catch (const neap::ClientError& error) {
      using enum neap::ClientError::Code;
      if (error.get_code() != kNotFound && error.get_code() != kLost) {
        return batch.print_warning(
            selected.name, fmt::format("cannot cancel the superseded program {}: {}", program_id, error.what()));
      }
    }
  }
}

Json collect_forecast(const CommandOptions& options, neap::Client& client, Batch& batch,
                      const SelectedForecast& selected) {
  const fs::path output_path = get_output_path(options, selected.name);
  const OutputDirectory output(output_path);  // A refused forecast must not leave an earlier one in its directory.
  if (!selected.error.empty()) {
    throw_error("{}", selected.error);
  }
  const neap::ProgramInfo program =
      wait_for_success(client, selected.program_id, [&](double fraction) { batch.add_progress(fraction); });
  Scenario scenario;
  ForecastRun run{.cpu_s = static_cast<double>(program.run_time_ns) / 1e9,
                  .task_count = program.task_count,
                  .is_verified = program.is_verified,
                  .is_verification_requested = program.verification_run_count > 0};
  run.result = read_result(client, program.id, [&](std::string_view description) -> const Scenario& {
    return scenario = decode_description(description);
  });
  print_warnings(batch, scenario.name, scenario.warnings);
  write_result_files(output.get_staging_path(), scenario, run.result);
  // The files of a program that was not detached are those of its `run`, which no `collect` of other programs
  // withdraws.
  if (program.name.starts_with(kDetachedPrefix)) {
    output.record_collection(selected.name, program.id);
  }
  output.publish_files();
  cancel_superseded_programs(client, batch, selected);
  if (options.removes_programs) {
    discard_program(client, program.id);
  }
  if (program.deadline_unix_ms != 0) {
    scenario.deadline = Deadline(std::chrono::milliseconds(program.deadline_unix_ms));
  }
  const std::string submit_time =
      format_whole_seconds(selected.submit_time.value_or(absl::FromUnixMillis(program.submit_unix_ms)));
  batch.print_result(stderr, scenario.name,
                     fmt::format("program {}, submitted at {}{}", program.id, submit_time,
                                 selected.source.empty() ? "" : " from " + selected.source));
  Json report = {{"program_id", program.id}, {"submit_time", submit_time}};
  if (!selected.source.empty()) {
    report["scenario_source"] = selected.source;
  }
  report.update(
      report_run(batch, scenario, run, output_path, Deadline(std::chrono::milliseconds(program.end_unix_ms))));
  return report;
}

void withdraw_forecast(const fs::path& path) try {
  if (fs::exists(path / kSummaryFileName)) {
    const OutputDirectory output(path);
  }
} catch (const std::exception& error) {
  print_text(stderr, fmt::format("neap-flood: warning: cannot withdraw an earlier forecast: {}\n", error.what()));
}

/// Applies to the subdirectories that `collect` wrote, and not to copies of them under other names.
void withdraw_collected_forecasts(const CommandOptions& options, const auto& is_outdated) {
  std::error_code ignored_error;
  for (const fs::directory_entry& entry : fs::directory_iterator(options.output_directory, ignored_error)) {
    if (OutputDirectory::has_collection(entry.path(), entry.path().filename(), "") && is_outdated(entry.path())) {
      withdraw_forecast(entry.path());
    }
  }
}

/// Returns whether `path` has `forecast`, after restoring it if a failure has withdrawn it.
bool keep_collection(const fs::path& path, const SelectedForecast& forecast) {
  try {
    return OutputDirectory::has_collection(path, forecast.name, forecast.program_id) ||
           OutputDirectory::restore_collection(path, forecast.name, forecast.program_id);
  } catch (const std::exception& error) {
    print_text(stderr, fmt::format("{}: cannot restore the forecast: {}\n", forecast.name, error.what()));
    return false;
  }
}

/// Reports a forecast that keep_collection has found. Its program is gone, so only its summary is known.
Json report_kept_forecast(Batch& batch, const SelectedForecast& forecast, const fs::path& path) {
  print_text(stderr, fmt::format("{}: the latest forecast is already in {}\n", forecast.name, path.string()));
  const Json summary = Json::parse(std::ifstream(path / kSummaryFileName), nullptr, false);
  if (!summary.contains("max_depth_m") || !summary.contains("volume_error")) {
    throw_error("{} is damaged", (path / kSummaryFileName).string());
  }
  const auto warnings = summary.value("warnings", std::vector<std::string>());
  print_warnings(batch, forecast.name, warnings);
  return {{"program_id", forecast.program_id},
          {"output_directory", path.string()},
          {"max_depth_m", summary.at("max_depth_m")},
          {"volume_error", summary.at("volume_error")},
          {"warnings", warnings}};
}

}  // namespace

void withdraw_forecasts(const CommandOptions& options, bool is_collect, bool has_failed) {
  if (options.output_directory.empty()) {
    return;
  }
  for (const std::string& argument : options.arguments) {
    const std::string name = is_collect ? argument : fs::path(argument).stem().string();
    if (is_scenario_name(name) || options.arguments.size() == 1) {
      withdraw_forecast(get_output_path(options, name));
    }
  }
  if (is_collect && options.arguments.empty()) {
    withdraw_collected_forecasts(options, [&](const fs::path& path) {
      std::error_code error;
      const fs::file_time_type write_time = fs::last_write_time(path / kSummaryFileName, error);
      return has_failed || (!error && absl::FromChrono(fs::file_time_type::clock::now() - write_time) >
                                          absl::Hours(options.max_age_hours));
    });
  }
}

int run_forecasts(const CommandOptions& options, Backend& backend) {
  struct Job {
    std::optional<OutputDirectory> output;
    bool is_program_running = false;  ///< If so, the cluster knows of a failure.
  };
  std::map<std::string, Job> jobs;
  const auto configure_job = [&](BatchJob& batch_job) {
    Job& job = jobs[batch_job.name];
    // An earlier result must not pass for this one, even if the scenario is invalid or never has its turn.
    batch_job.prepare = [&, name = batch_job.name] { job.output.emplace(get_output_path(options, name)); };
    batch_job.on_failure = [&, name = batch_job.name](const std::string& error) {
      if (!job.is_program_running) {
        backend.report_failure(name, error);
      }
    };
  };
  const auto run_scenario = [&](Batch& batch, const Scenario& scenario, const SubmissionHandlers& handlers) {
    const fs::path output_path = get_output_path(options, scenario.name);
    Job& job = jobs.at(scenario.name);
    const OutputDirectory& output = *job.output;
    Json times = {{"upload", get_unix_time_ms()}};
    const auto record_submission = [&] {
      job.is_program_running = true;
      times["submit"] = get_unix_time_ms();
      handlers.on_submitted();
    };
    const ForecastRun run = backend.run_forecast(scenario, {handlers.on_uploaded, record_submission},
                                                 [&](double fraction) { batch.add_progress(fraction); });
    job.is_program_running = false;
    backend.save_result(run, [&] {
      write_result_files(output.get_staging_path(), scenario, run.result);
      output.publish_files();
    });
    Json report = report_run(batch, scenario, run, output_path, Deadline::clock::now());
    if (run.finish_time) {
      times.update(Json{{"finish", get_unix_time_ms(*run.finish_time)}, {"collect", get_unix_time_ms()}});
      report["times_unix_ms"] = times;
    }
    return report;
  };
  return run_scenario_jobs(options, configure_job, run_scenario, [&] { return backend.list_sites(); });
}

AttemptRecord start_attempts(const CommandOptions& options, const PendingAttempts& pending) {
  AttemptRecord attempt = make_attempt_record();
  for (const std::string& name : list_scenario_names(options)) {
    pending.add_attempt(name, attempt.start_time);
  }
  return attempt;
}

void write_attempt_records(const CommandOptions& options, neap::Client& client, const PendingAttempts& pending,
                           const AttemptRecord& attempt) {
  write_for_each_name(options, pending, [&](const std::string& name) {
    write_attempt_record(client, qualify_name(options.project, name), attempt);
  });
}

int detach_forecasts(const CommandOptions& options, neap::Client client, const PendingAttempts& pending,
                     AttemptRecord attempt, const fs::path& module_path) {
  std::map<std::string, DetachedAttempt> attempts;
  for (const fs::path path : options.arguments) {
    attempts.try_emplace(path.stem(), options, client, pending, path, attempt);
  }
  write_for_each_name(options, pending, [&](const std::string& name) { attempts.at(name).record_start(); });
  const auto submit_scenario = [&](Batch& batch, const Scenario& scenario, const SubmissionHandlers& handlers) {
    attempts.at(scenario.name).acquire_name_for(scenario);
    ForecastSubmission submission = make_submission(module_path, get_program_name(options, scenario.name), scenario);
    submission.supersedes_earlier = true;
    const std::string program_id = submission.submit_program(client, handlers.on_uploaded);
    handlers.on_submitted();
    batch.print_result(stdout, scenario.name, "submitted as program " + program_id);
    attempts.at(scenario.name).record_outcome(program_id, "");
    return Json{{"program_id", program_id},
                {"warnings", scenario.warnings},
                {"input_hashes", convert_to_object(scenario.input_hashes)}};
  };
  const auto record_failure = [&](BatchJob& job) {
    job.on_failure = [&, name = job.name](const std::string& error) {
      attempts.at(name).record_outcome("", error);
      client.report_failure(get_program_name(options, name), error);
    };
  };
  try {
    return run_scenario_jobs(options, record_failure, submit_scenario, [&] { return client.get_status().sites; });
  } catch (const std::exception& error) {  // No job has started.
    attempt.error = error.what();
    write_attempt_records(options, client, pending, attempt);
    throw;
  }
}

void report_command_failure(const CommandOptions& options, neap::Client client, const std::string& subcommand,
                            const std::string& error) {
  const std::set<std::string> names =
      subcommand == "run" ? list_scenario_names(options) : std::set(options.arguments.begin(), options.arguments.end());
  for (const std::string& name : names) {
    client.report_failure(get_program_name(options, name), error);
  }
  if (names.empty()) {
    client.report_failure("neap-flood " + subcommand, error);
  }
}

int collect_forecasts(const CommandOptions& options, neap::Client client, const PendingAttempts& pending) {
  std::vector<SelectedForecast> forecasts =
      select_forecasts(client, pending, options.project, options.arguments, options.max_age_hours);
  std::set<std::string> current_names;
  // A repeated `collect --remove` keeps the forecasts that it has already written, even if a failure withdrew them.
  for (const SelectedForecast& forecast : forecasts) {
    if (forecast.is_removed && keep_collection(get_output_path(options, forecast.name), forecast)) {
      current_names.insert(forecast.name);
    }
  }
  if (options.arguments.empty()) {
    withdraw_collected_forecasts(options,
                                 [&](const fs::path& path) { return !current_names.contains(path.filename()); });
  }
  if (forecasts.empty()) {
    const std::string message =
        fmt::format("the cluster has no detached forecast {}; submit some with `neap-flood run --detach`",
                    options.project.empty() ? "without a --project" : "in the project " + options.project);
    print_text(stderr, fmt::format("neap-flood: {}\n", message));
    client.report_failure("neap-flood collect", message);
    return EXIT_FAILURE;
  }
  Batch batch(forecasts.size() - current_names.size(), options.prints_json, options.is_interrupted);
  std::vector<BatchJob> jobs;
  for (const SelectedForecast& forecast : forecasts) {
    const auto execute = [&](const SubmissionSteps& steps) {
      steps.handlers.on_submitted();
      if (current_names.contains(forecast.name)) {
        return report_kept_forecast(batch, forecast, get_output_path(options, forecast.name));
      }
      return collect_forecast(options, client, batch, forecast);
    };
    const auto report_failure = [&](const std::string& error) {
      if (!options.is_interrupted) {
        client.report_failure(get_program_name(options, forecast.name), "not collected: " + error);
      }
    };
    jobs.push_back({.name = forecast.name, .execute = execute, .on_failure = report_failure});
  }
  const int exit_code = batch.run_jobs(jobs);
  const auto is_refused = [&](const SelectedForecast& forecast) {
    return !forecast.error.empty() && !current_names.contains(forecast.name);
  };
  if (options.arguments.empty() && std::ranges::any_of(forecasts, is_refused)) {
    print_text(stderr,
               fmt::format("neap-flood: if a name is no longer in use, delete it with `neap-flood remove NAME`\n"));
  }
  return exit_code;
}

int remove_forecasts(const CommandOptions& options, neap::Client client, const PendingAttempts& pending) {
  const std::vector<neap::ProgramInfo> programs = client.list_programs();
  int exit_code = EXIT_SUCCESS;
  for (const std::string& name : options.arguments) {
    size_t program_count = 0;
    for (const neap::ProgramInfo& program : programs) {
      if (program.name == get_program_name(options, name)) {
        client.cancel_program(program.id);
        client.remove_program(program.id);
        ++program_count;
      }
    }
    bool is_pending = false;
    if (is_scenario_name(name)) {
      is_pending = pending.remove_attempt(name);
      pending.remove_terrain(name);
    }
    release_name(client, qualify_name(options.project, name));
    if (delete_attempt_record(client, qualify_name(options.project, name)) || is_pending || program_count > 0) {
      print_text(stdout,
                 fmt::format("{}: removed, with {} program{}\n", name, program_count, program_count == 1 ? "" : "s"));
    } else {
      print_text(stderr, fmt::format("neap-flood: no detached forecast has the name \"{}\"\n", name));
      exit_code = EXIT_FAILURE;
    }
  }
  return exit_code;
}

}  // namespace flood
