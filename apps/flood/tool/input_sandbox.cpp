#include "tool/input_sandbox.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <hdf5.h>
#include <seccomp.h>

#include <algorithm>
#include <cstring>
#include <future>
#include <mutex>

#include "tool/error.h"
#include "tool/gdal_support.h"

namespace flood {
namespace {

constexpr size_t kMaxReportedWarningCount = 10;

struct GdalMessages {
  std::string first_error;
  std::vector<std::string> warnings;  ///< Without duplicates.
};

thread_local GdalMessages thread_messages;

std::string join_lines(std::string text) {
  std::ranges::replace(text, '\n', ' ');
  absl::RemoveExtraAsciiWhitespace(&text);
  return text;
}

void record_message(CPLErr severity, CPLErrorNum /*number*/, const char* message) {
  const std::string text = join_lines(message);
  if (severity >= CE_Failure && thread_messages.first_error.empty()) {
    thread_messages.first_error = text;
  } else if (severity == CE_Warning && std::ranges::count(thread_messages.warnings, text) == 0) {
    thread_messages.warnings.push_back(text);
  }
}

/// Applies to this thread and to those that it starts. GDAL, libnetcdf, PROJ and the database clients each have their
/// own network code, so no setting of GDAL covers them all.
void deny_sockets() {
  // libseccomp has unsynchronized global state.
  static std::mutex mutex;
  const std::scoped_lock lock(mutex);
  const std::unique_ptr<void, void (*)(void*)> filter(seccomp_init(SCMP_ACT_ALLOW), seccomp_release);
  int result = seccomp_rule_add_array(filter.get(), SCMP_ACT_ERRNO(EACCES), SCMP_SYS(socket), 0, nullptr);
  result = result < 0 ? result : seccomp_load(filter.get());
  if (result < 0) {
    throw_error("cannot install the seccomp filter that denies network access: {}", std::strerror(-result));
  }
}

bool is_network_error(const std::string& message) {
  return std::ranges::any_of(std::array{"://", "curl", "connect", "resolve host"}, [&](const char* keyword) {
    return absl::StrContains(absl::AsciiStrToLower(message), keyword);
  });
}

/// Returns GDAL's warnings.
std::vector<std::string> run_on_this_thread(const std::function<void()>& read_file) try {
  deny_sockets();
  // HDF5 prints each failed probe for an optional attribute. libnetcdf disables that only on its first thread.
  H5Eset_auto2(H5E_DEFAULT, nullptr, nullptr);
  const CPLErrorHandlerPusher handler(record_message);
  read_file();
  if (!thread_messages.first_error.empty()) {
    throw_error("the file cannot be read completely");
  }
  return thread_messages.warnings;
} catch (const std::runtime_error& error) {
  std::string message = join_lines(error.what());
  const auto& [first_error, warnings] = thread_messages;
  if (const std::string& cause = first_error.empty() && !warnings.empty() ? warnings.back() : first_error;
      !absl::StrContains(message, cause)) {
    message += fmt::format(" (GDAL: {})", cause);
  }
  throw_error("{}{}", message,
              is_network_error(first_error) ? "; input files have no network access, so use a local copy" : "");
}

}  // namespace

void run_input_reader(const std::string& description, std::vector<std::string>& warnings,
                      const std::function<void()>& read_file) try {
  initialize_gdal();
  const std::vector<std::string> messages = std::async(std::launch::async, run_on_this_thread, read_file).get();
  for (size_t index = 0; index < std::min(messages.size(), kMaxReportedWarningCount); ++index) {
    warnings.push_back(fmt::format("{}: GDAL: {}", description, messages[index]));
  }
  if (messages.size() > kMaxReportedWarningCount) {
    warnings.push_back(fmt::format("{}: GDAL reported {} more warnings; gdalinfo -checksum lists them", description,
                                   messages.size() - kMaxReportedWarningCount));
  }
} catch (const std::runtime_error& error) {
  throw_error("{}: {}", description, error.what());
}

void check_decoding(const std::function<bool()>& decode_values) {
  const size_t warning_count = thread_messages.warnings.size();
  if (!decode_values() || thread_messages.warnings.size() > warning_count) {
    throw_error("the values cannot be read; the file or one that it refers to is missing, truncated or damaged");
  }
}

}  // namespace flood
