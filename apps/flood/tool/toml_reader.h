// Typed, range-checked access to a TOML table. Errors name the file, the line and the key.
#pragma once

#include <toml++/toml.h>

#include <algorithm>
#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "tool/error.h"

namespace flood {

class TomlReader {
 public:
  using Keys = std::initializer_list<std::string_view>;

  /// Throws if `table` has an unknown key or lacks a required one.
  TomlReader(const toml::table& table, Keys required_keys, Keys optional_keys) : table_(table) {
    std::vector<std::string_view> keys(required_keys);
    keys.insert(keys.end(), optional_keys);
    for (const auto& [key, value] : table) {
      if (std::ranges::count(keys, key.str()) == 0) {
        throw_error("{}: unknown key \"{}\"; the keys here are {}", describe_source(value.source()), key.str(),
                    fmt::join(keys, ", "));
      }
    }
    for (const std::string_view key : required_keys) {
      if (!table.contains(key)) {
        throw_error("{}: the key \"{}\" is missing", describe_source(table.source()), key);
      }
    }
  }

  static std::string describe_source(const toml::source_region& source) {
    return fmt::format("{}:{}", *source.path, source.begin.line);
  }

  [[noreturn]] void reject_value(std::string_view key, std::string_view expected) const {
    throw_error("{}: {} must be {}", describe_source(table_.at(key).source()), key, expected);
  }

  /// Leaves `value` unchanged if the key is absent, as read_numbers does.
  template <typename Number>
  void read_number(std::string_view key, std::type_identity_t<Number> minimum, std::type_identity_t<Number> maximum,
                   Number& value) const {
    if (const toml::node* node = table_.get(key)) {
      value = convert_number(key, *node, minimum, maximum);
    }
  }

  /// Sorts the numbers and removes duplicates.
  void read_numbers(std::string_view key, double minimum, double maximum, size_t max_count,
                    std::vector<double>& values) const {
    if (!table_.contains(key)) {
      return;
    }
    const toml::array* array = table_.get_as<toml::array>(key);
    if (array == nullptr || array->size() > max_count) {
      reject_value(key, fmt::format("an array of at most {} numbers", max_count));
    }
    values.clear();
    for (const toml::node& element : *array) {
      values.push_back(convert_number(key, element, minimum, maximum));
    }
    std::ranges::sort(values);
    values.erase(std::unique(values.begin(), values.end()), values.end());
  }

  [[nodiscard]] std::optional<std::string> get_string(std::string_view key) const {
    if (table_.contains(key) && !table_[key].is_string()) {
      reject_value(key, "a string in quotes");
    }
    return table_[key].value<std::string>();
  }

 private:
  template <typename Number>
  Number convert_number(std::string_view key, const toml::node& node, Number minimum, Number maximum) const {
    const std::optional<Number> value = node.is_number() ? node.value<Number>() : std::nullopt;
    if (!value || !(*value >= minimum && *value <= maximum)) {
      const std::optional<double> actual = node.value<double>();
      reject_value(key, fmt::format("{} between {} and {}{}", std::is_integral_v<Number> ? "an integer" : "a number",
                                    minimum, maximum, actual ? fmt::format(", but is {}", *actual) : ""));
    }
    return *value;
  }

  const toml::table& table_;
};

}  // namespace flood
