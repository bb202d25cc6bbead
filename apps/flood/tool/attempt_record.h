// The latest attempt to submit each detached forecast, as the named item "flood/attempt/<name>".
//
// The item is written before the scenario is read. Without it, `collect` could not tell that a later submission has
// failed, and would publish an earlier forecast of that name. The outcome is the item "flood/outcome/<name>", so a
// submitter that has paused cannot replace a later attempt with its own.
//
// A scenario of unknown terrain may turn out to be another catchment's (name_owner.h), and must then leave the name's
// attempt as it is. So a submitter other than the name's latest first writes the *provisional* attempt
// "flood/pending/<name>", which `collect` treats as unfinished. It confirms or withdraws that once it has the terrain.
//
// Each `name` here is a result of qualify_name.
#pragma once

#include <neap/client.h>

#include <optional>
#include <string>
#include <vector>

namespace flood {

/// Starts the program name of a detached forecast.
inline constexpr std::string_view kDetachedPrefix = "flood/";

/// With neither `program_id` nor `error`, the submitter is still running or was killed.
struct AttemptRecord {
  std::string start_time;  ///< RFC 3339 with nanoseconds. It identifies the attempt.
  std::string program_id;
  std::string error;
  std::string terrain_hash;  ///< This and the next are set with `program_id`, from release 0.8.0 on.
  std::string source;
  /// The latest programs of earlier attempts with this terrain. update_attempt_record sets them.
  std::vector<std::string> superseded_program_ids;
};

/// Returns "<project>/<scenario name>", or the scenario name if `project` is empty.
std::string qualify_name(const std::string& project, const std::string& scenario_name);
/// Returns the scenario name in `qualified_name`, or nothing if that is of another project.
std::optional<std::string> strip_project(const std::string& project, const std::string& qualified_name);

AttemptRecord make_attempt_record();
void write_attempt_record(neap::Client& client, const std::string& name, const AttemptRecord& record);
/// Returns the start time of the name's current attempt, or an empty string.
std::string write_provisional_attempt(neap::Client& client, const std::string& name, const AttemptRecord& record);
/// Writes `record` unless a later attempt has replaced the one that had `previous_start_time`.
void confirm_provisional_attempt(neap::Client& client, const std::string& name, const AttemptRecord& record,
                                 const std::string& previous_start_time);
void withdraw_provisional_attempt(neap::Client& client, const std::string& name, const AttemptRecord& record);
/// Adds the outcome. It has no effect if another attempt has replaced the record.
void update_attempt_record(neap::Client& client, const std::string& name, AttemptRecord record);
std::optional<neap::ProgramInfo> find_latest_program(neap::Client& client, const std::string& name);
/// Throws, with the id of the latest program, if a recovery has lost the attempt.
std::optional<AttemptRecord> read_attempt_record(neap::Client& client, const std::string& name);
/// Returns whether there was one.
bool delete_attempt_record(neap::Client& client, const std::string& name);
std::vector<std::string> list_attempted_names(neap::Client& client);

}  // namespace flood
