// The worker's replacements of the functions that map memory. The anonymous mappings of a module's initializers come
// from the static heap, so that each call's changes to them are undone. Its other mappings count as its allocations.
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdarg>
#include <cstring>

#include "worker/process/address_range.h"
#include "worker/process/module_allocator.h"
#include "worker/process/module_state.h"

#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)

namespace neap {
namespace {

/// Whether a module asks to change a mapping that TrackedMemory controls. The kernel refuses an unaligned `address`.
bool is_static_mapping(const void* address) {
  return running_call.is_in_module && reinterpret_cast<uintptr_t>(address) % kPageBytes == 0 &&
         contains_address(ModuleState::get_instance()->get_static_heap().get_bytes(), address);
}

/// Copies `size` bytes of `source`, or zeros if it is null, to the pages at `destination`. A page that already has its
/// contents is not written, so that memory that is only reserved stays so.
void* assign_pages(void* destination, const void* source, size_t size) {
  for (size_t offset = 0; offset < size; offset += kPageBytes) {
    void* page = static_cast<std::byte*>(destination) + offset;
    const void* contents = source != nullptr ? static_cast<const std::byte*>(source) + offset : kZeroPage.data();
    if (std::memcmp(page, contents, kPageBytes) != 0) {
      std::memcpy(page, contents, kPageBytes);
    }
  }
  return destination;
}

/// Returns `result`, which is that of a system call that resizes a mapping from `old_size` to `new_size` bytes.
intptr_t count_mapped_bytes(intptr_t result, size_t old_size, size_t new_size) {
  const auto count_pages = [](size_t size) { return (size + kPageBytes - 1) / kPageBytes; };
  if (result != -1 && running_call.is_in_module) {
    allocation_policy.allocated_bytes +=
        static_cast<int64_t>((count_pages(new_size) - count_pages(old_size)) * kPageBytes);
  }
  return result;
}

}  // namespace
}  // namespace neap

// NOLINTBEGIN: the names and signatures are those of POSIX and Linux.
extern "C" {

void* mmap(void* address, size_t size, int protection, int flags, int descriptor, off_t offset) noexcept {
  const bool is_plain_memory = size > 0 && (protection & PROT_EXEC) == 0 && (flags & MAP_ANONYMOUS) != 0;
  if (is_plain_memory && (flags & MAP_FIXED) != 0 && neap::is_static_mapping(address)) {
    return neap::assign_pages(address, nullptr, size);
  }
  if (is_plain_memory && (flags & (MAP_FIXED | MAP_FIXED_NOREPLACE)) == 0 && neap::running_call.is_in_module &&
      neap::allocation_policy.uses_static_heap) {
    if (void* pages = neap::ModuleState::get_instance()->get_static_heap().allocate_pages(size)) {
      return pages;
    }
    errno = ENOMEM;
    return MAP_FAILED;
  }
  return reinterpret_cast<void*>(
      neap::count_mapped_bytes(::syscall(SYS_mmap, address, size, protection, flags, descriptor, offset), 0, size));
}

void* mmap64(void* address, size_t size, int protection, int flags, int descriptor, off64_t offset) noexcept {
  return mmap(address, size, protection, flags, descriptor, offset);
}

int munmap(void* address, size_t size) noexcept {
  return neap::is_static_mapping(address) ? 0 : neap::count_mapped_bytes(::syscall(SYS_munmap, address, size), size, 0);
}

int mprotect(void* address, size_t size, int protection) noexcept {
  if (!neap::is_static_mapping(address)) {
    return ::syscall(SYS_mprotect, address, size, protection);
  }
  if ((protection & PROT_EXEC) != 0) {
    errno = EACCES;
    return -1;
  }
  return 0;
}

int madvise(void* address, size_t size, int advice) noexcept {
  if (!neap::is_static_mapping(address)) {
    return ::syscall(SYS_madvise, address, size, advice);
  }
  if (advice == MADV_DONTNEED) {
    neap::assign_pages(address, nullptr, size);
  }
  return 0;
}

void* mremap(void* address, size_t old_size, size_t new_size, int flags, ...) noexcept {
  if (!neap::is_static_mapping(address)) {
    va_list arguments;
    va_start(arguments, flags);
    void* new_address = (flags & MREMAP_FIXED) != 0 ? va_arg(arguments, void*) : nullptr;
    va_end(arguments);
    return reinterpret_cast<void*>(neap::count_mapped_bytes(
        ::syscall(SYS_mremap, address, old_size, new_size, flags, new_address), old_size, new_size));
  }
  if (new_size <= old_size && (flags & MREMAP_FIXED) == 0) {
    return address;
  }
  if (flags != MREMAP_MAYMOVE) {
    errno = ENOMEM;
    return MAP_FAILED;
  }
  void* copy = mmap(nullptr, new_size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  return copy == MAP_FAILED ? copy : neap::assign_pages(copy, address, old_size);
}
}
// NOLINTEND

#endif
