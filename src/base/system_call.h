// Owners of kernel resources. A failure throws std::system_error unless a contract says otherwise.
#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <cstddef>
#include <filesystem>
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
class FileDescriptor {
 public:
  FileDescriptor() = default;
  /// Takes ownership of `number`. If it is negative, as after a failed system call, is_open() is false.
  explicit FileDescriptor(int number) : number_(number) {}
  /// Opens `path` with O_CLOEXEC, and with mode 0600 if it creates it. On failure, is_open() is false and errno is set.
  FileDescriptor(const std::filesystem::path& path, int flags);
  /// Takes the result of the system call `call_name`.
  FileDescriptor(long result, const char* call_name)
      : number_(static_cast<int>(check_system_call(result, call_name))) {}
  FileDescriptor(FileDescriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~FileDescriptor();

  bool is_open() const { return number_ >= 0; }
  int get_number() const { return number_; }
  /// Returns a path by which this process can open the file again.
  std::string get_path() const { return "/proc/self/fd/" + std::to_string(number_); }
  /// Returns a descriptor with its own file offset, through which the file can be neither written nor mapped writable.
  FileDescriptor reopen_read_only() const;

 private:
  int number_ = -1;
};

/// Returns an anonymous in-memory file of a fixed `size`. It reads as zeros, and only touched pages use memory.
FileDescriptor create_memory_file(const char* name, size_t size);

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
