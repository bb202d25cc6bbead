#include "tool/attempt_record.h"

#include <absl/time/clock.h>
#include <nlohmann/json.hpp>

#include "tool/error.h"

namespace flood {
namespace {

constexpr std::string_view kItemPrefix = "flood/attempt/";
constexpr std::string_view kOutcomePrefix = "flood/outcome/";

}  // namespace

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(AttemptRecord, start_time, program_id, error)

namespace {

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

}  // namespace

AttemptRecord make_attempt_record() { return {.start_time = absl::FormatTime(absl::Now(), absl::UTCTimeZone())}; }

void write_attempt_record(neap::Client& client, const std::string& name, const AttemptRecord& record) {
  write_record(client, std::string(kItemPrefix) + name, record);
}

void update_attempt_record(neap::Client& client, const std::string& name, const AttemptRecord& record) {
  if (const auto stored = read_record(client, std::string(kItemPrefix) + name);
      stored && stored->start_time == record.start_time) {
    write_record(client, std::string(kOutcomePrefix) + name, record);
  }
}

std::optional<AttemptRecord> read_attempt_record(neap::Client& client, const std::string& name) {
  std::optional<AttemptRecord> attempt = read_record(client, std::string(kItemPrefix) + name);
  // Releases up to 0.4.0 store the outcome in the attempt's item.
  if (!attempt || !attempt->program_id.empty() || !attempt->error.empty()) {
    return attempt;
  }
  const std::optional<AttemptRecord> outcome = read_record(client, std::string(kOutcomePrefix) + name);
  return outcome && outcome->start_time == attempt->start_time ? outcome : attempt;
}

void validate_attempt_name(neap::Client& client, const std::string& name) {
  read_record(client, std::string(kItemPrefix) + name);
}

bool delete_attempt_record(neap::Client& client, const std::string& name) {
  client.delete_item(std::string(kOutcomePrefix) + name);
  return client.delete_item(std::string(kItemPrefix) + name);
}

std::vector<std::string> list_attempted_names(neap::Client& client) {
  std::vector<std::string> names;
  for (const neap::NamedItemInfo& item : client.list_items()) {
    if (item.name.starts_with(kItemPrefix)) {
      names.push_back(item.name.substr(kItemPrefix.size()));
    }
  }
  return names;
}

}  // namespace flood
