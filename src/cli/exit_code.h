#pragma once

#include <cstdint>
#include <stdexcept>
#include <string>

namespace neap::cli {

enum class ExitCode : uint8_t {
  kSuccess = 0,
  kFailure = 1,
  kUsage = 2,
  kNotFound = 3,
  kOutcomeUnknown = 4,
  kInterrupted = 130,
};

/// A failure with its own exit code. Any other exception but a ClientError gives kFailure.
class CommandError : public std::runtime_error {
 public:
  CommandError(ExitCode exit_code, const std::string& message) : std::runtime_error(message), exit_code_(exit_code) {}

  ExitCode get_exit_code() const { return exit_code_; }

 private:
  ExitCode exit_code_;
};

}  // namespace neap::cli
