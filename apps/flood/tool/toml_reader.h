// Typed, range-checked access to a TOML table. Errors name the file, the line and the key.
#pragma once

#include <toml++/toml.h>

#include <algorithm>
#include <filesystem>
#include <initializer_list>
#include <optional>
#include <sstream>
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

  [[nodiscard]] const toml::table& get_table() const { return table_; }

  /// Returns a string, or the text of a TOML date or time.
  [[nodiscard]] std::optional<std::string> get_time_text(std::string_view key) const {
    if (!table_.contains(key) || table_[key].is_string()) {
      return get_string(key);
    }
    std::ostringstream text;
    text << table_[key];
    return text.str();
  }

  /// Returns one path or an array of them, resolved against the directory of the TOML file. The key must exist.
  [[nodiscard]] std::vector<std::filesystem::path> list_paths(std::string_view key) const {
    const toml::array* array = table_.get_as<toml::array>(key);
    if (array == nullptr) {
      return {get_path(key)};
    }
    if (!array->is_homogeneous(toml::node_type::string)) {
      reject_value(key, "a path in quotes, or an array of them");
    }
    std::vector<std::filesystem::path> paths;
    for (const toml::node& element : *array) {
      paths.push_back(resolve_path(*element.value<std::string>()));
    }
    return paths;
  }

  [[nodiscard]] std::filesystem::path get_path(std::string_view key) const { return resolve_path(*get_string(key)); }

  /// Returns the tables that are headed [[key]].
  [[nodiscard]] std::vector<const toml::table*> list_tables(std::string_view key, size_t max_count) const {
    std::vector<const toml::table*> tables;
    if (table_.contains(key)) {
      if (!table_[key].is_array_of_tables() || table_[key].as_array()->size() > max_count) {
        reject_value(key, fmt::format("at most {} tables, each headed [[{}]]", max_count, key));
      }
      for (const toml::node& element : *table_[key].as_array()) {
        tables.push_back(element.as_table());
      }
    }
    return tables;
  }

 private:
  [[nodiscard]] std::filesystem::path resolve_path(const std::string& path) const {
    return std::filesystem::path(*table_.source().path).parent_path() / path;
  }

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
