#include "base/system_call.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

namespace neap {

FileDescriptor::FileDescriptor(const std::filesystem::path& path, int flags)
    : number_(::open(path.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR)) {}

FileDescriptor::~FileDescriptor() {
  if (is_open()) {
    ::close(number_);
  }
}

FileDescriptor FileDescriptor::reopen_read_only() const {
  return {::open(get_path().c_str(), O_RDONLY | O_CLOEXEC), "open"};
}

FileDescriptor create_memory_file(const char* name, size_t size) {
  FileDescriptor file(::memfd_create(name, MFD_CLOEXEC | MFD_ALLOW_SEALING), "memfd_create");
  check_system_call(::ftruncate(file.get_number(), static_cast<off_t>(size)), "ftruncate");
  check_system_call(::fcntl(file.get_number(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW), "fcntl");
  return file;
}

MemoryMapping::MemoryMapping(size_t size, int protection, int flags, int descriptor) {
  void* address = ::mmap(nullptr, size, protection, flags, descriptor, 0);
  if (rlimit limit{}; address == MAP_FAILED && errno == ENOMEM && ::getrlimit(RLIMIT_AS, &limit) == 0 &&
                      limit.rlim_cur != RLIM_INFINITY) {
    throw std::system_error(ENOMEM, std::generic_category(),
                            fmt::format("cannot reserve {} MiB of address space under its limit of {} MiB (RLIMIT_AS); "
                                        "remove the limit with `ulimit -v unlimited`, and use --memory to limit memory",
                                        size >> 20U, limit.rlim_cur >> 20U));
  }
  check_system_call(address == MAP_FAILED ? -1 : 0, "mmap");
  bytes_ = {static_cast<std::byte*>(address), size};
  if ((flags & MAP_SHARED) != 0) {
    // A core dump would allocate every untouched page of a sparse in-memory file.
    ::madvise(address, size, MADV_DONTDUMP);
  }
}

MemoryMapping::~MemoryMapping() {
  if (!bytes_.empty()) {
    ::munmap(bytes_.data(), bytes_.size());
  }
}

}  // namespace neap
