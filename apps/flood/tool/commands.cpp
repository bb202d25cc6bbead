#include "tool/commands.h"

#include <map>

#include "tool/batch.h"
#include "tool/description.h"
#include "tool/error.h"
#include "tool/forecast_program.h"
#include "tool/output_directory.h"
#include "tool/result_files.h"

namespace flood {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::ordered_json;

/// From this many scenarios on, their members supply most of the parallelism.
constexpr size_t kMinBatchScenarioCount = 16;
/// Starts the program name of a detached forecast.
constexpr std::string_view kDetachedPrefix = "flood/";

fs::path get_output_path(const CommandOptions& options, const std::string& name) {
  return options.arguments.size() == 1 ? options.output_directory : options.output_directory / name;
}

int64_t get_unix_time_ms(Deadline time = Deadline::clock::now()) { return absl::ToUnixMillis(absl::FromChrono(time)); }

void print_warnings(Batch& batch, const std::string& name, std::span<const std::string> warnings) {
  for (const std::string& warning : warnings) {
    batch.print_warning(name, warning);
  }
}

/// The caller has printed `scenario.warnings`.
Json report_run(Batch& batch, const Scenario& scenario, const ForecastRun& run, const fs::path& output_path,
                Deadline end_time) {
  const std::vector<std::string> warnings = list_quality_warnings(scenario, run.result);
  print_warnings(batch, scenario.name, std::span(warnings).subspan(scenario.warnings.size()));
  const double max_depth_m = get_max_depth_m(run.result);
  const double volume_error = get_volume_error(run.result);
  const bool is_sequential = run.task_count == 0;
  const uint64_t work_count = is_sequential ? run.update_counts.wet : run.task_count;
  batch.print_result(stderr, scenario.name,
                     fmt::format("{} {} in {:.2f} {} seconds", work_count, is_sequential ? "cell updates" : "tasks",
                                 run.cpu_s, is_sequential ? "CPU" : "worker"));
  batch.print_result(stdout, scenario.name,
                     fmt::format("max depth {:.3f} m, volume error {:.2g}, results in {}", max_depth_m, volume_error,
                                 output_path.string()));
  Json report = {{"output_directory", output_path.string()},
                 {"max_depth_m", max_depth_m},
                 {"volume_error", volume_error},
                 {"warnings", warnings},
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

/// For each scenario, calls `prepare_output(name)`, loads it, and calls `run_scenario(batch, scenario, on_submitted)`.
int run_scenario_jobs(const CommandOptions& options, const auto& prepare_output, const auto& run_scenario) {
  Batch batch(options.arguments.size(), options.prints_json, options.is_interrupted);
  std::vector<BatchJob> jobs;
  for (const std::string& path : options.arguments) {
    const auto execute = [&](const SubmissionSteps& steps) -> Json {
      Scenario scenario = load_scenario(path, options.arguments.size() >= kMinBatchScenarioCount);
      scenario.deadline = scenario.deadline ? scenario.deadline : options.deadline;
      print_warnings(batch, scenario.name, scenario.warnings);
      steps.wait_to_upload();
      return run_scenario(batch, scenario, steps.on_submitted);
    };
    const std::string name = fs::path(path).stem();
    jobs.push_back({name, estimate_cell_count(path), execute, [&, name] { prepare_output(name); }});
  }
  return batch.run_jobs(jobs);
}

std::string get_scenario_name(const neap::ProgramInfo& program) {
  return program.name.substr(program.name.starts_with(kDetachedPrefix) ? kDetachedPrefix.size() : 0);
}

std::vector<neap::ProgramInfo> select_programs(neap::Client& client, const std::vector<std::string>& arguments) {
  const std::vector<neap::ProgramInfo> programs = client.list_programs();
  std::map<std::string, neap::ProgramInfo> latest_by_name;
  for (const neap::ProgramInfo& program : programs) {
    if (program.name.starts_with(kDetachedPrefix)) {
      latest_by_name[get_scenario_name(program)] = program;
    }
  }
  std::vector<neap::ProgramInfo> selected;
  for (const std::string& argument : arguments) {
    const auto program = std::ranges::find(programs, argument, &neap::ProgramInfo::id);
    if (program == programs.end() && !latest_by_name.contains(argument)) {
      throw_error("no detached forecast has the name or program id \"{}\"; `neap programs` lists them", argument);
    }
    selected.push_back(program == programs.end() ? latest_by_name[argument] : *program);
  }
  if (arguments.empty()) {
    std::ranges::transform(latest_by_name, std::back_inserter(selected),
                           [](const auto& entry) { return entry.second; });
  }
  if (selected.empty()) {
    throw_error("the cluster has no detached forecast; submit some with `neap-flood run --detach`");
  }
  return selected;
}

Json collect_forecast(const CommandOptions& options, neap::Client& client, Batch& batch,
                      const neap::ProgramInfo& listed) {
  const fs::path output_path = get_output_path(options, get_scenario_name(listed));
  const OutputDirectory output(output_path);
  const neap::ProgramInfo program =
      wait_for_success(client, listed.id, [&](double fraction) { batch.add_progress(fraction); });
  Scenario scenario;
  ForecastRun run{.cpu_s = static_cast<double>(program.run_time_ns) / 1e9, .task_count = program.task_count};
  run.result = read_result(
      client, program.id,
      [&](std::string_view description) -> const Scenario& { return scenario = decode_description(description); },
      [] {});
  print_warnings(batch, scenario.name, scenario.warnings);
  write_result_files(output.get_staging_path(), scenario, run.result);
  output.publish_files();
  if (options.removes_programs) {
    discard_program(client, program.id);
  }
  if (program.deadline_unix_ms != 0) {
    scenario.deadline = Deadline(std::chrono::milliseconds(program.deadline_unix_ms));
  }
  const std::string submit_time = format_timestamp({absl::FromUnixSeconds(program.submit_unix_ms / 1000), true});
  batch.print_result(stderr, scenario.name, fmt::format("program {}, submitted at {}", program.id, submit_time));
  Json report = {{"program_id", program.id}, {"submit_time", submit_time}};
  report.update(
      report_run(batch, scenario, run, output_path, Deadline(std::chrono::milliseconds(program.end_unix_ms))));
  return report;
}

}  // namespace

int run_forecasts(const CommandOptions& options, Backend& backend) {
  std::map<std::string, std::optional<OutputDirectory>> outputs;
  for (const std::string& path : options.arguments) {
    outputs.try_emplace(fs::path(path).stem());
  }
  // An earlier result must not pass for this one, even if the scenario is invalid or the command ends before its turn.
  const auto open_output = [&](const std::string& name) { outputs.at(name).emplace(get_output_path(options, name)); };
  const auto run_scenario = [&](Batch& batch, const Scenario& scenario, const auto& on_submitted) {
    const fs::path output_path = get_output_path(options, scenario.name);
    const OutputDirectory& output = *outputs.at(scenario.name);
    Json times = {{"upload", get_unix_time_ms()}};
    const auto record_submission = [&] {
      times["submit"] = get_unix_time_ms();
      on_submitted();
    };
    const ForecastRun run =
        backend.run_forecast(scenario, record_submission, [&](double fraction) { batch.add_progress(fraction); });
    write_result_files(output.get_staging_path(), scenario, run.result);
    output.publish_files();
    Json report = report_run(batch, scenario, run, output_path, Deadline::clock::now());
    if (run.finish_time) {
      times.update(Json{{"finish", get_unix_time_ms(*run.finish_time)}, {"collect", get_unix_time_ms()}});
      report["times_unix_ms"] = times;
    }
    return report;
  };
  return run_scenario_jobs(options, open_output, run_scenario);
}

int detach_forecasts(const CommandOptions& options, neap::Client client, const fs::path& module_path) {
  const auto submit_scenario = [&](Batch& batch, const Scenario& scenario, const auto& /*on_submitted*/) {
    const std::string program_id =
        client.submit_program(make_submission(module_path, std::string(kDetachedPrefix) + scenario.name, scenario));
    batch.print_result(stdout, scenario.name, "submitted as program " + program_id);
    return Json{{"program_id", program_id}, {"warnings", scenario.warnings}};
  };
  const auto skip_output = [](const std::string&) {};
  return run_scenario_jobs(options, skip_output, submit_scenario);
}

int collect_forecasts(const CommandOptions& options, neap::Client client) {
  const std::vector<neap::ProgramInfo> programs = select_programs(client, options.arguments);
  Batch batch(programs.size(), options.prints_json, options.is_interrupted);
  std::vector<BatchJob> jobs;
  for (const neap::ProgramInfo& program : programs) {
    const auto execute = [&](const SubmissionSteps& steps) {
      steps.on_submitted();
      return collect_forecast(options, client, batch, program);
    };
    jobs.push_back({.name = get_scenario_name(program), .execute = execute});
  }
  return batch.run_jobs(jobs);
}

}  // namespace flood
