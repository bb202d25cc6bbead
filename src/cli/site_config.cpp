#include "cli/site_config.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <vector>

#include "cli/exit_code.h"
#include "cli/files.h"

namespace neap::cli {
namespace {

[[noreturn]] void throw_config_error(const toml::source_region& source, std::string_view message) {
  throw CommandError(ExitCode::kUsage, fmt::format("{}:{}: {}", *source.path, source.begin.line, message));
}

std::string format_value(const toml::node& node) {
  switch (node.type()) {
    case toml::node_type::string:
      return node.ref<std::string>();
    case toml::node_type::integer:
      return fmt::to_string(node.ref<int64_t>());
    case toml::node_type::floating_point:
      return fmt::to_string(node.ref<double>());
    case toml::node_type::boolean:
      return fmt::to_string(node.ref<bool>());
    case toml::node_type::array: {
      std::vector<std::string> elements;
      for (const toml::node& element : *node.as_array()) {
        elements.push_back(format_value(element));
      }
      return fmt::to_string(fmt::join(elements, ","));
    }
    default:
      throw_config_error(node.source(), "expected a string, a number, a boolean or an array");
  }
}

}  // namespace

OptionValues read_site_config(const std::filesystem::path& path) {
  toml::table table;
  try {
    table = toml::parse(read_file(path), path.string());
  } catch (const toml::parse_error& error) {
    throw_config_error(error.source(), error.description());
  } catch (const std::system_error& error) {
    throw CommandError(ExitCode::kUsage, error.what());
  }
  OptionValues values;
  for (const auto& [key, node] : table) {
    std::string name = fmt::format("--{}", key.str());
    std::ranges::replace(name, '_', '-');
    const bool is_path = name.ends_with("-dir") || name.ends_with("-file") || name.ends_with("-socket");
    values[name] = is_path ? (path.parent_path() / format_value(node)).string() : format_value(node);
  }
  return values;
}

}  // namespace neap::cli
