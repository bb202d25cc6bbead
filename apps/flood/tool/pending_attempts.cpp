#include "tool/pending_attempts.h"

#include <fmt/format.h>
#define XXH_INLINE_ALL
#include <xxhash.h>

#include <cstdlib>
#include <fstream>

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

}  // namespace

PendingAttempts::PendingAttempts(const neap::ConnectOptions& connection) {
  fs::path state_directory = get_path_variable("XDG_STATE_HOME");
  if (!state_directory.is_absolute()) {
    state_directory = get_path_variable("HOME") / ".local/state";
  }
  const std::optional<std::string> key =
      read_regular_file(connection.key_file.empty() ? get_path_variable("NEAP_KEY_FILE") : connection.key_file);
  if (key && state_directory.is_absolute()) {
    directory_ = state_directory / "neap-flood" / fmt::format("{:016x}", XXH3_64bits(key->data(), key->size()));
  }
}

void PendingAttempts::add_attempt(const std::string& name, const std::string& start_time) const {
  if (!directory_.empty()) {
    std::error_code ignored_error;
    fs::create_directories(directory_, ignored_error);
    std::ofstream(directory_ / name) << start_time;
  }
}

bool PendingAttempts::remove_attempt(const std::string& name) const {
  std::error_code ignored_error;
  return !directory_.empty() && fs::remove(directory_ / name, ignored_error);
}

std::optional<std::string> PendingAttempts::find_start_time(const std::string& name) const {
  return directory_.empty() ? std::nullopt : read_regular_file(directory_ / name);
}

}  // namespace flood
