#pragma once

#include <filesystem>
#include <string>

namespace neap {

/// Returns why this machine cannot run commands in their sandbox under the existing `directory`, or an empty string.
std::string find_command_obstacle(const std::filesystem::path& directory);

}  // namespace neap
