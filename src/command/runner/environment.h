// What a command finds besides its files: its variables, and the few files of the site that it may read.
#pragma once

#include "command/runner/launcher.h"

namespace neap::command {

/// `run_directory` has the working directory `work`. Creates the other files that the command needs there.
Launch prepare_launch(const RunRequest& request, const std::filesystem::path& image_directory,
                      const std::filesystem::path& run_directory);

}  // namespace neap::command
