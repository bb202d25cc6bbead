// Finds a command's executable and its shared libraries on this machine.
#pragma once

#include "command/client/job_builder.h"

namespace neap::command {

struct ResolvedExecutable {
  /// What starts it on a site. For a script, its interpreter comes first, since the path in its #! line is not there.
  std::vector<std::string> arguments;
  std::filesystem::path binary;         ///< The executable or its interpreter, on this machine.
  std::vector<TreeSource> added_files;  ///< What the image and the inputs lack.
};

ResolvedExecutable resolve_executable(const CommandOptions& options);

/// Returns the paths of the direct and indirect libraries of `executable` and `plugins` by name, except kSiteLibraries.
/// It omits a library that this machine lacks too.
std::map<std::string, std::filesystem::path> list_linked_libraries(const std::filesystem::path& executable,
                                                                   const std::vector<std::filesystem::path>& plugins);

}  // namespace neap::command
