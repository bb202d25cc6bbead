#pragma once

#include <span>
#include <string>

namespace neap {

/// An unreadable or damaged page of a mapped file shows only as SIGBUS, SIGSEGV or SIGABRT in the thread that reads it.
struct GuardedFile {
  std::span<std::byte> map;
  /// Printed for a fault at an address in `map`. The process then exits with code 1.
  std::string fault_line;
  /// Printed for any other such signal, whose cause may be elsewhere. The signal then has its usual effect.
  std::string crash_line;
};

/// The innermost guard of a thread selects the file that a signal in that thread is attributed to.
class MappedReadGuard {
 public:
  /// `file` is null for code that reads no mapped page.
  explicit MappedReadGuard(const GuardedFile* file);
  MappedReadGuard(const MappedReadGuard&) = delete;
  MappedReadGuard& operator=(const MappedReadGuard&) = delete;
  ~MappedReadGuard();

 private:
  const GuardedFile* outer_file_;
};

}  // namespace neap
