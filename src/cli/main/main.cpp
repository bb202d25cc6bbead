#include <cstdlib>
#include <iostream>

#include "cli/run_command.h"

/// The options of jemalloc. The memory cap needs freed pages to return to the system sooner than by default.
const char* malloc_conf = "narenas:1,background_thread:true,dirty_decay_ms:500,thp:never";

int main(int argc, char** argv) {
  using neap::cli::ExitCode;
  const ExitCode exit_code = neap::cli::run_command({argv + 1, argv + argc});
  if (exit_code == ExitCode::kOutcomeUnknown || exit_code == ExitCode::kInterrupted) {
    // A task of --in-process may still run, so its module's static objects must not be destroyed.
    std::cout.flush();
    std::fflush(nullptr);
    std::_Exit(static_cast<int>(exit_code));
  }
  return static_cast<int>(exit_code);
}
