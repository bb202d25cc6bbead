// The latest attempt to submit each detached forecast, as the named item "flood/attempt/<name>".
//
// The item is written before the scenario is read. Without it, `collect` could not tell that a later submission has
// failed, and would publish an earlier forecast of that name. The outcome is the item "flood/outcome/<name>", so a
// submitter that has paused cannot replace a later attempt with its own.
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
};

AttemptRecord make_attempt_record();
void write_attempt_record(neap::Client& client, const std::string& name, const AttemptRecord& record);
/// Adds the outcome. It has no effect if another attempt has replaced the record.
void update_attempt_record(neap::Client& client, const std::string& name, const AttemptRecord& record);
std::optional<neap::ProgramInfo> find_latest_program(neap::Client& client, const std::string& name);
/// Throws, with the id of the latest program, if a recovery has lost the attempt.
std::optional<AttemptRecord> read_attempt_record(neap::Client& client, const std::string& name);
/// Throws if `name` cannot have a record. It does not read the last outcome, which a recovery may have lost.
void validate_attempt_name(neap::Client& client, const std::string& name);
/// Returns whether there was one.
bool delete_attempt_record(neap::Client& client, const std::string& name);
std::vector<std::string> list_attempted_names(neap::Client& client);

}  // namespace flood
