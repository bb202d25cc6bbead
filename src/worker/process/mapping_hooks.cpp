// The worker's replacements of the functions that map memory. The anonymous mappings of a module's initializers at
// namespace scope come from the static heap, so that each call's changes to them are undone. Those of the initializers
// of static locals end with their call. All but the first kind count as the module's allocations.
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

std::span<std::byte> get_pages(void* address, size_t size) {
  return {static_cast<std::byte*>(address), (size + kPageBytes - 1) / kPageBytes * kPageBytes};
}

/// Returns `address`, which may be MAP_FAILED.
void* record_mapping(void* address, size_t size, bool ends_with_call) {
  if (address != MAP_FAILED && running_call.is_in_module) {
    allocation_policy.allocated_bytes += std::ssize(get_pages(address, size));
    if (ends_with_call) {
      ModuleState::get_instance()->add_mapping(get_pages(address, size));
    }
  }
  return address;
}

/// Precedes the system call, after which another thread can get `address`. Returns whether it was to end with the call.
bool record_unmapping(void* address, size_t size) {
  if (!running_call.is_in_module) {
    return false;
  }
  allocation_policy.allocated_bytes -= std::ssize(get_pages(address, size));
  return ModuleState::get_instance()->remove_mapping(get_pages(address, size));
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
      neap::ModuleState::get_instance()->is_loading_module()) {
    if (void* pages = neap::ModuleState::get_instance()->get_static_heap().allocate_pages(size)) {
      return pages;
    }
    errno = ENOMEM;
    return MAP_FAILED;
  }
  // A fixed mapping replaces memory that has another owner.
  return neap::record_mapping(
      reinterpret_cast<void*>(::syscall(SYS_mmap, address, size, protection, flags, descriptor, offset)),
      (flags & MAP_FIXED) == 0 ? size : 0, (flags & MAP_FIXED) == 0 && neap::allocation_policy.uses_static_heap);
}

void* mmap64(void* address, size_t size, int protection, int flags, int descriptor, off64_t offset) noexcept {
  return mmap(address, size, protection, flags, descriptor, offset);
}

int munmap(void* address, size_t size) noexcept {
  if (neap::is_static_mapping(address)) {
    return 0;
  }
  neap::record_unmapping(address, size);
  return ::syscall(SYS_munmap, address, size);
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
    const bool ends_with_call = neap::record_unmapping(address, old_size);
    void* result = reinterpret_cast<void*>(::syscall(SYS_mremap, address, old_size, new_size, flags, new_address));
    if (result == MAP_FAILED) {
      neap::record_mapping(address, old_size, ends_with_call);
    }
    return neap::record_mapping(result, new_size, ends_with_call);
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
