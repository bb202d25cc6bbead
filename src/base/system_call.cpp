#include "base/system_call.h"

#include <fcntl.h>
#include <sys/mman.h>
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
