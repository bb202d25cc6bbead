#include "invalid_command.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <filesystem>
#include <regex>

namespace flood {
namespace {

bool may_be_scenario_file(const std::string& word) {
  std::error_code ignored_error;
  return word.ends_with(".toml") || std::filesystem::is_regular_file(word, ignored_error);
}

/// `words` has the arguments and the unknown options, in their order.
void assign_arguments(const std::vector<std::string>& words, bool is_collect, InvalidCommand& command) {
  static const std::regex kOutputOptionPattern("--?(o|dir|result)[-\\w]{0,30}");
  std::vector<std::string> uncertain_arguments;
  std::string option;
  for (std::string word : words) {
    if (word.starts_with('-')) {
      const size_t separator_offset = word.find('=');
      option = word.substr(0, separator_offset);
      command.is_detached = command.is_detached || option.starts_with("--det");
      if (separator_offset == std::string::npos) {
        continue;
      }
      word.erase(0, separator_offset + 1);
    }
    if (command.output_directory.empty() && std::regex_match(option, kOutputOptionPattern) &&
        !may_be_scenario_file(word)) {
      command.output_directory = word;
    } else if (is_collect || may_be_scenario_file(word)) {
      (option.empty() ? command.arguments : uncertain_arguments).push_back(word);
    }
    option.clear();
  }
  command.certain_argument_count = command.arguments.size();
  std::ranges::move(uncertain_arguments, std::back_inserter(command.arguments));
}

}  // namespace

InvalidCommand parse_invalid_command(int argc, char** argv, const CLI::App& subcommand) {
  CLI::App app;
  app.set_help_flag();
  app.allow_extras();
  for (const CLI::Option* option : subcommand.get_options(&CLI::Option::nonpositional)) {
    if (option->get_expected_max() == 0) {
      app.add_flag(option->get_name());
    } else {
      app.add_option(option->get_name())->expected(0, 1)->take_all();
    }
  }
  app.parse(argc, argv);
  const auto list_values = [&](const char* name) {
    const CLI::Option* option = app.get_option_no_throw(name);
    return option == nullptr ? std::vector<std::string>() : option->results();
  };
  const auto get_value = [&](const char* name) { return list_values(name).empty() ? "" : list_values(name).back(); };
  InvalidCommand command{.output_directory = get_value("--output-dir"),
                         .project = get_value("--project"),
                         .connection = {list_values("--connect"), get_value("--key-file")},
                         .is_detached = !list_values("--detach").empty(),
                         .uses_cluster = list_values("--local").empty() && list_values("--sequential").empty()};
  std::erase(command.connection.addresses, "");
  if (double timeout_s = 0; absl::SimpleAtod(get_value("--timeout"), &timeout_s) && timeout_s > 0 && timeout_s <= 1e9) {
    command.timeout_s = timeout_s;
  }
  std::vector<std::string> words = app.remaining();
  if (const auto name = std::ranges::find(words, subcommand.get_name()); name != words.end()) {
    words.erase(name);
  }
  const bool is_collect = subcommand.get_name() == "collect";
  // An option that lacks its value takes the next argument instead.
  for (const CLI::Option* option : app.get_options()) {
    for (const std::string& value : option->results()) {
      if (is_collect ? option->get_name() == "--timeout" && !command.timeout_s : value.ends_with(".toml")) {
        words.push_back(option->get_name() + "=" + value);
      }
    }
  }
  assign_arguments(words, is_collect, command);
  command.is_detached = command.is_detached && !is_collect;
  return command;
}

}  // namespace flood
