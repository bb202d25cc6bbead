#include "tool/attempt_record.h"

#include <absl/time/clock.h>
#include <nlohmann/json.hpp>

#include "tool/error.h"
#include "tool/time_axis.h"

namespace flood {
namespace {

constexpr std::string_view kItemPrefix = "flood/attempt/";
constexpr std::string_view kOutcomePrefix = "flood/outcome/";
constexpr std::string_view kProvisionalPrefix = "flood/pending/";

}  // namespace

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(AttemptRecord, start_time, program_id, error, terrain_hash, source,
                                                superseded_program_ids)

namespace {

absl::Time parse_start_time(const AttemptRecord& record) {
  return parse_timestamp(record.start_time).value_or(Timestamp{}).time;
}

void write_record(neap::Client& client, const std::string& item_name, const AttemptRecord& record) {
  client.put_item(item_name, nlohmann::json(record).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
}

std::optional<AttemptRecord> read_record(neap::Client& client, const std::string& item_name) {
  try {
    return nlohmann::json::parse(client.get_item(item_name)).get<AttemptRecord>();
  } catch (const neap::ClientError& error) {
    if (error.get_code() != neap::ClientError::Code::kNotFound) {
      throw;
    }
    return std::nullopt;
  } catch (const nlohmann::json::exception& error) {
    throw_error("the item {} is not the record of a submission: {}", item_name, error.what());
  }
}

/// After a recovery, every item of a lost shard counts as lost, whether or not it existed.
std::optional<AttemptRecord> read_surviving_record(neap::Client& client, const std::string& item_name) try {
  return read_record(client, item_name);
} catch (const neap::ClientError& error) {
  if (error.get_code() != neap::ClientError::Code::kLost) {
    throw;
  }
  return std::nullopt;
}

/// Programs have more copies than items, so a program that is later than `attempt` replaces a lost outcome.
std::optional<AttemptRecord> read_outcome(neap::Client& client, const std::string& name, AttemptRecord attempt) try {
  return read_record(client, std::string(kOutcomePrefix) + name);
} catch (const neap::ClientError& error) {
  if (error.get_code() != neap::ClientError::Code::kLost) {
    throw;
  }
  const std::optional<neap::ProgramInfo> program = find_latest_program(client, name);
  if (const std::optional<Timestamp> start = parse_timestamp(attempt.start_time);
      program && start && program->submit_unix_ms >= absl::ToUnixMillis(start->time)) {
    attempt.program_id = program->id;
  } else {
    attempt.error = "it has no program, and a recovery has lost its outcome";
  }
  return attempt;
}

}  // namespace

std::string qualify_name(const std::string& project, const std::string& scenario_name) {
  return project.empty() ? scenario_name : project + "/" + scenario_name;
}

std::optional<std::string> strip_project(const std::string& project, const std::string& qualified_name) {
  std::string scenario_name = qualified_name.substr(qualified_name.rfind('/') + 1);
  return qualify_name(project, scenario_name) == qualified_name ? std::optional(scenario_name) : std::nullopt;
}

AttemptRecord make_attempt_record() { return {.start_time = absl::FormatTime(absl::Now(), absl::UTCTimeZone())}; }

void write_attempt_record(neap::Client& client, const std::string& name, const AttemptRecord& record) {
  write_record(client, std::string(kItemPrefix) + name, record);
  client.delete_item(std::string(kProvisionalPrefix) + name);  // Its submitter may have been killed.
}

std::string write_provisional_attempt(neap::Client& client, const std::string& name, const AttemptRecord& record) {
  write_record(client, std::string(kProvisionalPrefix) + name, record);
  return read_surviving_record(client, std::string(kItemPrefix) + name).value_or(AttemptRecord{}).start_time;
}

void confirm_provisional_attempt(neap::Client& client, const std::string& name, const AttemptRecord& record,
                                 const std::string& previous_start_time) {
  // The submitters' clocks decide only between attempts that overlap.
  if (const auto stored = read_surviving_record(client, std::string(kItemPrefix) + name);
      !stored || stored->start_time == previous_start_time || parse_start_time(*stored) < parse_start_time(record)) {
    write_record(client, std::string(kItemPrefix) + name, record);
  }
  withdraw_provisional_attempt(client, name, record);
}

void withdraw_provisional_attempt(neap::Client& client, const std::string& name, const AttemptRecord& record) {
  const std::string item_name = std::string(kProvisionalPrefix) + name;
  if (const auto stored = read_surviving_record(client, item_name); stored && stored->start_time == record.start_time) {
    client.delete_item(item_name);
  }
}

void update_attempt_record(neap::Client& client, const std::string& name, AttemptRecord record) {
  constexpr size_t kMaxSupersededCount = 4;
  if (const auto stored = read_record(client, std::string(kItemPrefix) + name);
      !stored || stored->start_time != record.start_time) {
    return;
  }
  const std::string item_name = std::string(kOutcomePrefix) + name;
  if (const std::optional<AttemptRecord> previous = read_surviving_record(client, item_name)) {
    if (record.terrain_hash.empty()) {  // The scenario is invalid.
      record.terrain_hash = previous->terrain_hash;
    }
    if (record.terrain_hash == previous->terrain_hash) {
      std::vector<std::string>& ids = record.superseded_program_ids = previous->superseded_program_ids;
      ids.insert(ids.begin(), previous->program_id);
      std::erase(ids, "");
      ids.resize(std::min(ids.size(), kMaxSupersededCount));
    }
  }
  write_record(client, item_name, record);
}

std::optional<neap::ProgramInfo> find_latest_program(neap::Client& client, const std::string& name) {
  const std::vector<neap::ProgramInfo> programs = client.list_programs();
  const auto latest = std::ranges::find(programs.rbegin(), programs.rend(), std::string(kDetachedPrefix) + name,
                                        &neap::ProgramInfo::name);
  return latest == programs.rend() ? std::nullopt : std::optional(*latest);
}

std::optional<AttemptRecord> read_attempt_record(neap::Client& client, const std::string& name) try {
  if (auto provisional = read_surviving_record(client, std::string(kProvisionalPrefix) + name)) {
    return provisional;
  }
  std::optional<AttemptRecord> attempt = read_record(client, std::string(kItemPrefix) + name);
  // Releases up to 0.4.0 store the outcome in the attempt's item.
  if (!attempt || !attempt->program_id.empty() || !attempt->error.empty()) {
    return attempt;
  }
  const std::optional<AttemptRecord> outcome = read_outcome(client, name, *attempt);
  return outcome && outcome->start_time == attempt->start_time ? outcome : attempt;
} catch (const neap::ClientError& error) {
  const auto program =
      error.get_code() == neap::ClientError::Code::kLost ? find_latest_program(client, name) : std::nullopt;
  if (!program) {
    throw;
  }
  throw_error(
      "a recovery has lost the record of the latest submission, which may have failed; to collect the forecast that "
      "was submitted at {}, pass its program id {}",
      format_timestamp({absl::FromUnixSeconds(program->submit_unix_ms / 1000), true}), program->id);
}

bool delete_attempt_record(neap::Client& client, const std::string& name) {
  client.delete_item(std::string(kOutcomePrefix) + name);
  const bool was_provisional = client.delete_item(std::string(kProvisionalPrefix) + name);
  return client.delete_item(std::string(kItemPrefix) + name) || was_provisional;
}

std::vector<std::string> list_attempted_names(neap::Client& client) {
  std::vector<std::string> names;
  for (const neap::NamedItemInfo& item : client.list_items()) {
    for (const std::string_view prefix : {kItemPrefix, kProvisionalPrefix}) {
      if (item.name.starts_with(prefix)) {
        names.push_back(item.name.substr(prefix.size()));
      }
    }
  }
  return names;
}

}  // namespace flood
