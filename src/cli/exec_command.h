// `neap exec`. See docs/commands.md.
#pragma once

#include <CLI/App.hpp>

#include "cli/client_options.h"
#include "cli/exit_code.h"

namespace neap::cli {

struct ExecOptions {
  std::vector<std::string> command;  ///< What follows "--".
  std::filesystem::path image_directory;
  std::vector<std::filesystem::path> input_directories;
  std::filesystem::path table_file;
  std::vector<std::string> output_patterns;
  std::vector<std::string> environment;
  std::filesystem::path output_directory;
  std::string task_timeout;
  std::string resumed_program_id;
  bool is_local = false;
  uint32_t worker_count = 0;
  bool is_checked = false;
  bool skips_verification = false;
  bool is_detached = false;
};

void add_exec_options(CLI::App& command, ExecOptions& options);
/// Returns kSuccess only if every run has exit code 0.
ExitCode execute_commands(const ClientOptions& client_options, const ExecOptions& options);

}  // namespace neap::cli
