#include "tool/pending_attempts.h"

#include <fmt/format.h>
#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <cstdlib>
#include <fstream>
#include <sstream>

namespace flood {
namespace {

namespace fs = std::filesystem;

fs::path get_path_variable(const char* name) {
  const char* value = secure_getenv(name);
  return value == nullptr ? "" : value;
}

std::optional<std::string> read_regular_file(const fs::path& path) {
  std::error_code ignored_error;
  // A pipe can be read only once, and the client needs its key.
  if (!fs::is_regular_file(path, ignored_error)) {
    return std::nullopt;
  }
  std::ifstream file(path, std::ios::binary);
  return file ? std::optional(std::string(std::istreambuf_iterator<char>(file), {})) : std::nullopt;
}

fs::path get_terrain_directory(fs::path directory) { return directory += ".terrains"; }

}  // namespace

PendingAttempts::PendingAttempts(const neap::ConnectOptions& connection, const std::string& project) {
  fs::path state_directory = get_path_variable("XDG_STATE_HOME");
  if (!state_directory.is_absolute()) {
    state_directory = get_path_variable("HOME") / ".local/state";
  }
  const fs::path key_path = connection.key_file.empty() ? get_path_variable("NEAP_KEY_FILE") : connection.key_file;
  std::error_code ignored_error;
  for (const std::string& identity :
       {read_regular_file(key_path).value_or(""), fs::absolute(key_path, ignored_error).lexically_normal().string()}) {
    if (!identity.empty() && state_directory.is_absolute()) {
      const std::string text = project.empty() ? identity : fmt::format("{}\n{}", identity, project);
      directories_.push_back(state_directory / "neap-flood" /
                             fmt::format("{:016x}", XXH3_64bits(text.data(), text.size())));
    }
  }
}

void PendingAttempts::add_attempt(const std::string& name, const std::string& start_time) const {
  for (const fs::path& directory : directories_) {
    std::error_code ignored_error;
    fs::create_directories(directory, ignored_error);
    std::ofstream(directory / name) << start_time;
  }
}

bool PendingAttempts::remove_attempt(const std::string& name) const {
  std::error_code ignored_error;
  return std::ranges::count_if(
             directories_, [&](const fs::path& directory) { return fs::remove(directory / name, ignored_error); }) > 0;
}

std::optional<std::string> PendingAttempts::find_start_time(const std::string& name) const {
  std::optional<std::string> start_time;
  for (const fs::path& directory : directories_) {
    start_time = std::max(start_time, read_regular_file(directory / name));
  }
  return start_time;
}

std::vector<std::string> PendingAttempts::list_names() const {
  std::vector<std::string> names;
  std::error_code ignored_error;
  for (const fs::path& directory : directories_) {
    for (const fs::directory_entry& entry : fs::directory_iterator(directory, ignored_error)) {
      names.push_back(entry.path().filename());
    }
  }
  return names;
}

void PendingAttempts::record_terrain(const std::string& name, const SubmittedTerrain& terrain) const {
  for (const fs::path& directory : directories_) {
    std::error_code ignored_error;
    fs::create_directories(get_terrain_directory(directory), ignored_error);
    std::ofstream(get_terrain_directory(directory) / name) << terrain.start_time << ' ' << terrain.terrain_hash;
  }
}

void PendingAttempts::remove_terrain(const std::string& name) const {
  for (const fs::path& directory : directories_) {
    std::error_code ignored_error;
    fs::remove(get_terrain_directory(directory) / name, ignored_error);
  }
}

std::optional<SubmittedTerrain> PendingAttempts::find_terrain(const std::string& name) const {
  std::optional<SubmittedTerrain> latest;
  for (const fs::path& directory : directories_) {
    SubmittedTerrain terrain;
    std::istringstream text(read_regular_file(get_terrain_directory(directory) / name).value_or(""));
    if (text >> terrain.start_time >> terrain.terrain_hash && (!latest || terrain.start_time > latest->start_time)) {
      latest = terrain;
    }
  }
  return latest;
}

}  // namespace flood
