#include <nlohmann/json.hpp>

#include <algorithm>
#include <array>

#include "history/history.h"

namespace neap::history {
namespace {

using Json = nlohmann::ordered_json;
using Names = std::array<std::string_view, 3>;

constexpr Names kKindNames{"read", "write", "delete"};
constexpr Names kOutcomeNames{"ok", "failed", "unknown"};

template <class Enum>
Enum parse_enumerator(const Json& object, const std::string& field, const Names& names) {
  const auto* name = std::ranges::find(names, object.at(field).get<std::string>());
  if (name == names.end()) {
    throw std::invalid_argument("invalid " + field + " " + object.at(field).dump());
  }
  return static_cast<Enum>(name - names.begin());
}

int64_t parse_time(const Json& object, const std::string& field) {
  if (!object.at(field).is_number_integer()) {
    throw std::invalid_argument(field + " is not an integer");
  }
  return object.at(field).get<int64_t>();
}

Value parse_value(const Json& value) { return value.is_null() ? Value() : Value(value.get<std::string>()); }

Json format_value(const Value& value) { return value ? Json(*value) : Json(); }

Operation parse_operation(const Json& object) {
  Operation operation{.key = object.at("key").get<std::string>(),
                      .kind = parse_enumerator<Operation::Kind>(object, "operation", kKindNames),
                      .start = parse_time(object, "start"),
                      .end = parse_time(object, "end"),
                      .outcome = parse_enumerator<Operation::Outcome>(object, "outcome", kOutcomeNames),
                      .client = object.value("client", "")};
  if (operation.kind == Operation::Kind::kWrite) {
    operation.value = object.at("value").get<std::string>();
  } else if (operation.kind == Operation::Kind::kRead && operation.outcome == Operation::Outcome::kOk) {
    operation.value = parse_value(object.at("value"));
  }
  if (object.contains("existed")) {
    operation.existed = object.at("existed").get<bool>();
  }
  if (object.contains("previous")) {
    operation.previous.emplace(parse_value(object.at("previous")));
  }
  return operation;
}

}  // namespace

std::string format_operation(const Operation& operation) {
  Json object{{"key", operation.key},
              {"operation", kKindNames.at(static_cast<size_t>(operation.kind))},
              {"value", format_value(operation.value)},
              {"start", operation.start},
              {"end", operation.end},
              {"outcome", kOutcomeNames.at(static_cast<size_t>(operation.outcome))},
              {"client", operation.client}};
  if (operation.existed) {
    object["existed"] = *operation.existed;
  }
  if (operation.previous) {
    object["previous"] = format_value(*operation.previous);
  }
  return object.dump(-1, ' ', false, Json::error_handler_t::replace);
}

std::vector<Operation> read_history(std::istream& input) {
  std::vector<Operation> operations;
  for (std::string line; std::getline(input, line);) {
    try {
      operations.push_back(parse_operation(Json::parse(line)));
    } catch (const std::exception& error) {
      throw std::invalid_argument("line " + std::to_string(operations.size() + 1) + ": " + error.what());
    }
  }
  return operations;
}

}  // namespace neap::history
