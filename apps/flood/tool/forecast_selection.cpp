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
  return program.name.substr(program.name.starts_with(kDetachedPrefix) ? kDetachedPrefix.size() : 0);
}

/// Returns nothing if there is no attempt, or its program has been removed. Throws if it submitted no program.
std::optional<neap::ProgramInfo> find_latest_program(neap::Client& client, std::span<const neap::ProgramInfo> programs,
                                                     const std::string& name) {
  const std::optional<AttemptRecord> attempt = read_attempt_record(client, name);
  if (!attempt) {  // The first release recorded no attempts.
    const auto latest = std::ranges::find(programs.rbegin(), programs.rend(), std::string(kDetachedPrefix) + name,
                                          &neap::ProgramInfo::name);
    return latest == programs.rend() ? std::nullopt : std::optional(*latest);
  }
  if (attempt->program_id.empty()) {
    throw_error("the latest submission, at {}, {}",
                format_timestamp(parse_timestamp(attempt->start_time).value_or(Timestamp{})),
                attempt->error.empty() ? "has not finished: `neap-flood run --detach` is still running or was killed"
                                       : "failed: " + attempt->error);
  }
  try {
    return client.get_program(attempt->program_id);
  } catch (const neap::ClientError& error) {
    if (error.get_code() != neap::ClientError::Code::kNotFound) {
      throw;
    }
    return std::nullopt;
  }
}

void check_age(const neap::ProgramInfo& program, double max_age_hours) {
  const double age_hours = absl::ToDoubleHours(absl::Now() - absl::FromUnixMillis(program.submit_unix_ms));
  if (age_hours > max_age_hours) {
    throw_error(
        "the latest submission, at {}, is {:.1f} hours old, but --max-age-hours is {}; to collect it anyway, pass its "
        "program id {}",
        format_submit_time(program), age_hours, max_age_hours, program.id);
  }
}

std::vector<std::string> list_detached_names(neap::Client& client, std::span<const neap::ProgramInfo> programs) {
  const std::vector<std::string> attempted_names = list_attempted_names(client);
  std::set<std::string> names(attempted_names.begin(), attempted_names.end());
  for (const neap::ProgramInfo& program : programs) {
    if (program.name.starts_with(kDetachedPrefix)) {
      names.insert(get_scenario_name(program));
    }
  }
  return {names.begin(), names.end()};
}

}  // namespace

std::string format_submit_time(const neap::ProgramInfo& program) {
  return format_timestamp({absl::FromUnixSeconds(program.submit_unix_ms / 1000), true});
}

std::vector<SelectedForecast> select_forecasts(neap::Client& client, const std::vector<std::string>& arguments,
                                               double max_age_hours) {
  const std::vector<neap::ProgramInfo> programs = client.list_programs();
  std::vector<SelectedForecast> selected;
  for (const std::string& argument : arguments.empty() ? list_detached_names(client, programs) : arguments) {
    try {
      if (const auto listed = std::ranges::find(programs, argument, &neap::ProgramInfo::id); listed != programs.end()) {
        selected.push_back({get_scenario_name(*listed), listed->id});
      } else if (const auto latest = find_latest_program(client, programs, argument)) {
        check_age(*latest, max_age_hours);
        selected.push_back({argument, latest->id});
      } else if (!arguments.empty()) {
        throw_error(
            "no detached forecast has the name or program id \"{}\", or its latest submission has been removed; "
            "`neap programs` lists them",
            argument);
      }
    } catch (const std::runtime_error& error) {
      const auto* client_error = dynamic_cast<const neap::ClientError*>(&error);
      if (client_error != nullptr && client_error->get_code() == neap::ClientError::Code::kUnavailable) {
        throw;  // Each further name would wait for the timeout too.
      }
      selected.push_back({.name = argument, .error = error.what()});
    }
  }
  if (selected.empty()) {
    throw_error("the cluster has no detached forecast; submit some with `neap-flood run --detach`");
  }
  return selected;
}

}  // namespace flood
