#pragma once

#include <string>

namespace neap {

/// While the innermost guard of a thread has an `error_line`, SIGBUS, SIGSEGV or SIGABRT in that thread prints it and
/// ends the process with exit code 1. An unreadable or damaged page of a mapped file shows only as such a signal.
class MappedReadGuard {
 public:
  explicit MappedReadGuard(const std::string* error_line);
  MappedReadGuard(const MappedReadGuard&) = delete;
  MappedReadGuard& operator=(const MappedReadGuard&) = delete;
  ~MappedReadGuard();

 private:
  const std::string* outer_error_line_;
};

}  // namespace neap
