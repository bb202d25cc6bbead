#include "tool/forecast_selection.h"

#include <absl/time/clock.h>

#include <algorithm>
#include <set>

#include "tool/attempt_record.h"
#include "tool/error.h"
#include "tool/time_axis.h"

namespace flood {
namespace {

std::string get_scenario_name(const neap::ProgramInfo& program) {
  return program.name.substr(program.name.starts_with(kDetachedPrefix) ? program.name.rfind('/') + 1 : 0);
}

std::optional<neap::ProgramInfo> find_program(neap::Client& client, const std::string& program_id) try {
  return client.get_program(program_id);
} catch (const neap::ClientError& error) {
  using enum neap::ClientError::Code;
  if (error.get_code() != kNotFound && error.get_code() != kInvalid) {
    throw;
  }
  return std::nullopt;
}

void check_age(absl::Time submit_time, double max_age_hours, const std::string& remedy) {
  const double age_hours = absl::ToDoubleHours(absl::Now() - submit_time);
  if (age_hours > max_age_hours) {
    throw_error("the latest submission, at {}, is {:.1f} hours old, but --max-age-hours is {}{}",
                format_whole_seconds(submit_time), age_hours, max_age_hours, remedy);
  }
  constexpr double kMaxClockDifferenceHours = 1;
  if (age_hours < -kMaxClockDifferenceHours) {
    throw_error(
        "the latest submission, at {}, is {:.1f} hours in the future, so its age is unknown; correct the clock of "
        "this machine or of the submitter{}",
        format_whole_seconds(submit_time), -age_hours, remedy);
  }
}

SelectedForecast select_recent_program(const std::string& name, const std::string& program_id, absl::Time submit_time,
                                       double max_age_hours) {
  check_age(submit_time, max_age_hours, "; to collect it anyway, pass its program id " + program_id);
  return {.name = name, .program_id = program_id, .submit_time = submit_time};
}

absl::Time parse_time(const std::string& text) { return parse_timestamp(text).value_or(Timestamp{}).time; }

/// Throws if this user has started a later attempt than `attempt`, which did not reach the cluster.
void check_pending_attempt(const PendingAttempts& pending, const std::string& name,
                           const std::optional<AttemptRecord>& attempt) {
  if (const std::optional<std::string> start_time = pending.find_start_time(name);
      start_time && (!attempt || parse_time(*start_time) > parse_time(attempt->start_time))) {
    throw_error("the latest submission, at {}, has not reached the cluster",
                format_whole_seconds(parse_time(*start_time)));
  }
}

/// Throws if this user has recently submitted another terrain than that of `attempt`.
void check_submitted_terrain(const PendingAttempts& pending, const std::string& name, const AttemptRecord& attempt,
                             double max_age_hours) {
  const std::optional<SubmittedTerrain> own = pending.find_terrain(name);
  if (own && !attempt.terrain_hash.empty() && own->terrain_hash != attempt.terrain_hash &&
      absl::ToDoubleHours(absl::Now() - parse_time(own->start_time)) <= max_age_hours) {
    throw_error(
        "the name has a forecast from {}, of another terrain than this user submitted at {}; give each team its own "
        "--project; to collect it anyway, pass its program id {}",
        attempt.source, format_whole_seconds(parse_time(own->start_time)), attempt.program_id);
  }
}

/// Throws if the name's latest attempt submitted no program, or is too old.
SelectedForecast select_latest_attempt(neap::Client& client, const PendingAttempts& pending, const std::string& project,
                                       const std::string& name, double max_age_hours) {
  const std::optional<AttemptRecord> attempt = read_attempt_record(client, qualify_name(project, name));
  check_pending_attempt(pending, name, attempt);
  if (!attempt) {  // The first release recorded no attempts.
    const std::optional<neap::ProgramInfo> latest = find_latest_program(client, qualify_name(project, name));
    if (!latest) {
      throw_error("no detached forecast has the name or program id \"{}\"; `neap programs` lists them",
                  qualify_name(project, name));
    }
    return select_recent_program(name, latest->id, absl::FromUnixMillis(latest->submit_unix_ms), max_age_hours);
  }
  const Timestamp start = parse_timestamp(attempt->start_time).value_or(Timestamp{});
  if (attempt->program_id.empty()) {
    throw_error("the latest submission, at {}, {}", format_timestamp(start),
                attempt->error.empty() ? "has not finished: `neap-flood run --detach` is still running or was killed"
                                       : "failed: " + attempt->error);
  }
  check_submitted_terrain(pending, name, *attempt, max_age_hours);
  // A site's clock may be wrong without any other effect, so the age does not depend on the program's submit time.
  if (find_program(client, attempt->program_id)) {
    SelectedForecast forecast = select_recent_program(name, attempt->program_id, start.time, max_age_hours);
    forecast.source = attempt->source;
    forecast.superseded_program_ids = attempt->superseded_program_ids;
    return forecast;
  }
  check_age(start.time, max_age_hours, "");
  return {name, attempt->program_id,
          fmt::format("the latest submission, program {}, has been removed", attempt->program_id), true};
}

std::vector<std::string> list_detached_names(neap::Client& client, const PendingAttempts& pending,
                                             const std::string& project) {
  std::vector<std::string> qualified_names = list_attempted_names(client);
  for (const neap::ProgramInfo& program : client.list_programs()) {
    if (program.name.starts_with(kDetachedPrefix)) {
      qualified_names.push_back(program.name.substr(kDetachedPrefix.size()));
    }
  }
  std::set<std::string> names;
  std::ranges::copy(pending.list_names(), std::inserter(names, names.end()));
  for (const std::string& qualified_name : qualified_names) {
    if (const std::optional<std::string> name = strip_project(project, qualified_name)) {
      names.insert(*name);
    }
  }
  return {names.begin(), names.end()};
}

}  // namespace

std::string format_whole_seconds(absl::Time time) {
  return format_timestamp({absl::FromUnixSeconds(absl::ToUnixSeconds(time)), true});
}

std::vector<SelectedForecast> select_forecasts(neap::Client& client, const PendingAttempts& pending,
                                               const std::string& project, const std::vector<std::string>& arguments,
                                               double max_age_hours) {
  std::vector<SelectedForecast> selected;
  // A list needs every shard of the catalog, so an argument is looked up without one.
  for (const std::string& argument : arguments.empty() ? list_detached_names(client, pending, project) : arguments) {
    try {
      const std::optional<neap::ProgramInfo> program =
          arguments.empty() ? std::nullopt : find_program(client, argument);
      selected.push_back(program ? SelectedForecast{get_scenario_name(*program), program->id}
                                 : select_latest_attempt(client, pending, project, argument, max_age_hours));
    } catch (const std::runtime_error& error) {
      const auto* client_error = dynamic_cast<const neap::ClientError*>(&error);
      if (client_error != nullptr && client_error->get_code() == neap::ClientError::Code::kUnavailable) {
        throw;  // Each further name would wait for the timeout too.
      }
      selected.push_back({.name = argument, .error = error.what()});
    }
  }
  return selected;
}

}  // namespace flood
