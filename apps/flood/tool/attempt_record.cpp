#include "tool/attempt_record.h"

#include <absl/time/clock.h>
#include <nlohmann/json.hpp>

#include "tool/error.h"

namespace flood {
namespace {

constexpr std::string_view kItemPrefix = "flood/attempt/";

std::string get_item_name(const std::string& name) { return std::string(kItemPrefix) + name; }

}  // namespace

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(AttemptRecord, start_time, program_id, error)

AttemptRecord make_attempt_record() { return {.start_time = absl::FormatTime(absl::Now(), absl::UTCTimeZone())}; }

void write_attempt_record(neap::Client& client, const std::string& name, const AttemptRecord& record) {
  client.put_item(get_item_name(name),
                  nlohmann::json(record).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
}

void update_attempt_record(neap::Client& client, const std::string& name, const AttemptRecord& record) {
  if (const auto stored = read_attempt_record(client, name); !stored || stored->start_time == record.start_time) {
    write_attempt_record(client, name, record);
  }
}

std::optional<AttemptRecord> read_attempt_record(neap::Client& client, const std::string& name) {
  try {
    return nlohmann::json::parse(client.get_item(get_item_name(name))).get<AttemptRecord>();
  } catch (const neap::ClientError& error) {
    if (error.get_code() != neap::ClientError::Code::kNotFound) {
      throw;
    }
    return std::nullopt;
  } catch (const nlohmann::json::exception& error) {
    throw_error("the item {} is not the record of a submission: {}", get_item_name(name), error.what());
  }
}

bool delete_attempt_record(neap::Client& client, const std::string& name) {
  return client.delete_item(get_item_name(name));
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
