#include "cli/submission_options.h"

#include <fmt/format.h>
#include <neap/abi.h>

#include "cli/exit_code.h"
#include "cli/files.h"

namespace neap::cli {
namespace {

std::optional<absl::Time> parse_time(const std::string& text, absl::Time now, absl::TimeZone time_zone) {
  if (absl::Duration duration; absl::ParseDuration(text, &duration) || absl::ParseDuration(text + "s", &duration)) {
    return now + duration;
  }
  for (const char* format : {absl::RFC3339_full, "%Y-%m-%dT%H:%M:%S", "%Y-%m-%dT%H:%M"}) {
    if (absl::Time time; absl::ParseTime(format, text, time_zone, &time, nullptr)) {
      return time;
    }
  }
  return std::nullopt;
}

}  // namespace

absl::Time parse_deadline(const std::string& text, absl::Time now, absl::TimeZone time_zone) {
  const std::optional<absl::Time> time = parse_time(text, now, time_zone);
  if (!time || *time <= absl::UnixEpoch() || *time >= absl::FromChrono(std::chrono::system_clock::time_point::max())) {
    throw CommandError(
        ExitCode::kUsage,
        fmt::format("--deadline: expected a duration (1h30m) or a time (2027-01-31T06:00), got '{}'", text));
  }
  return *time;
}

SubmissionInput parse_input(const std::string& text) {
  const size_t separator = text.find('=');
  if (separator == 0 || separator == std::string::npos) {
    throw CommandError(ExitCode::kUsage, fmt::format("--input: expected KEY=FILE, got '{}'", text));
  }
  const std::string path = text.substr(separator + 1);
  if (!std::filesystem::exists(path)) {
    throw CommandError(ExitCode::kUsage, fmt::format("--input: file '{}' does not exist", path));
  }
  return {.key = text.substr(0, separator), .produce_value = [path] { return read_file(path, abi::kMaxItemBytes); }};
}

DataSetBinding parse_data_set(const std::string& text) {
  const size_t separator = text.find('=');
  if (text.empty() || separator == 0 || separator == text.size() - 1) {
    throw CommandError(ExitCode::kUsage, fmt::format("--data-set: expected NAME or NAME=DIR, got '{}'", text));
  }
  if (separator == std::string::npos) {
    return {text};
  }
  const std::string directory = text.substr(separator + 1);
  if (std::error_code ignored; !std::filesystem::is_directory(directory, ignored)) {
    throw CommandError(ExitCode::kUsage, fmt::format("--data-set: '{}' is not a directory", directory));
  }
  return {text.substr(0, separator), directory};
}

}  // namespace neap::cli
