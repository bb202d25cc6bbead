// Owners of kernel resources. Every failure throws std::system_error.
#pragma once

#include <cerrno>
#include <cstddef>
#include <span>
#include <string>
#include <system_error>
#include <utility>

namespace neap {

/// Returns `result`, or throws errno with `call_name` if it is negative.
template <class Result>
Result check_system_call(Result result, const char* call_name) {
  if (result < 0) {
    throw std::system_error(errno, std::generic_category(), call_name);
  }
  return result;
}

/// Owns a file descriptor.
class Descriptor {
 public:
  Descriptor() = default;
  /// Takes the result of the system call `call_name`.
  Descriptor(long result, const char* call_name) : number_(static_cast<int>(check_system_call(result, call_name))) {}
  Descriptor(Descriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~Descriptor();

  int get_number() const { return number_; }
  /// Returns a path by which this process can open the file again.
  std::string get_path() const { return "/proc/self/fd/" + std::to_string(number_); }
  /// Returns a descriptor with its own file offset, through which the file can be neither written nor mapped writable.
  Descriptor reopen_read_only() const;

 private:
  int number_ = -1;
};

/// Returns an anonymous in-memory file of a fixed `size`. It reads as zeros, and only touched pages use memory.
Descriptor create_memory_file(const char* name, size_t size);

/// Owns a memory mapping.
class MemoryMapping {
 public:
  /// The arguments are those of mmap.
  MemoryMapping(size_t size, int protection, int flags, int descriptor = -1);
  MemoryMapping(MemoryMapping&& other) noexcept : bytes_(std::exchange(other.bytes_, {})) {}
  ~MemoryMapping();

  std::span<std::byte> get_bytes() const { return bytes_; }

 private:
  std::span<std::byte> bytes_;
};

}  // namespace neap
