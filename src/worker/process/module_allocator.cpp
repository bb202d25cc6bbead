#include "worker/process/module_allocator.h"

#include <malloc.h>

#include <bit>
#include <cerrno>
#include <cstring>
#include <random>

#include "worker/process/address_range.h"
#include "worker/running_call.h"

namespace neap {
namespace {

StaticHeap* static_heap = nullptr;

}  // namespace

void set_static_heap(StaticHeap& heap) { static_heap = &heap; }

}  // namespace neap

#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)

// NOLINTBEGIN: the names are glibc's.
extern "C" {
void* __libc_malloc(size_t size);
void* __libc_calloc(size_t count, size_t size);
void* __libc_memalign(size_t alignment, size_t size);
void* __libc_realloc(void* block, size_t size);
void __libc_free(void* block);
}
// NOLINTEND

namespace neap {
namespace {

/// Filling all of a larger block would commit memory that the module may only have reserved.
constexpr size_t kMaxFilledBytes = 64U << 20U;
constexpr size_t kHugePageBytes = 2U << 20U;
constexpr size_t kMaxSpareBlockBytes = 4 * kHugePageBytes;
/// The scratch copy of an item has up to the second size. The first leaves room for glibc's header.
constexpr size_t kMinMappedBytes = 31U << 20U;
constexpr size_t kMaxKeptBytes = 64U << 20U;
constexpr size_t kDefaultAlignment = alignof(std::max_align_t);

bool is_static_block(const void* block) {
  return static_heap != nullptr && contains_address(static_heap->get_bytes(), block);
}

/// The last freed block that starts a huge page. glibc would split it for small blocks, and fault in another one for
/// the next task.
thread_local constinit void* spare_huge_block = nullptr;

/// glibc maps a block of 32 MiB or more anew for each task, and M_MMAP_THRESHOLD cannot be higher. This takes it from
/// the heap, which keeps its pages.
void* allocate_from_heap(size_t size) {
  constexpr int kDefaultMaxMappingCount = 65536;
  ::mallopt(M_MMAP_MAX, 0);
  void* block = __libc_malloc(size);
  ::mallopt(M_MMAP_MAX, kDefaultMaxMappingCount);
  return block;
}

void* allocate_from_glibc(size_t size, size_t alignment) {
  if (size >= kMinMappedBytes && size <= kMaxKeptBytes && alignment <= kDefaultAlignment) {
    return allocate_from_heap(size);
  }
  if (alignment == kHugePageBytes && ::malloc_usable_size(spare_huge_block) >= std::max<size_t>(size, 1)) {
    return std::exchange(spare_huge_block, nullptr);
  }
  return alignment <= kDefaultAlignment ? __libc_malloc(size) : __libc_memalign(alignment, size);
}

/// Counts and fills the bytes that the module has gained, of a block that had `old_capacity`.
void record_allocation(void* block, size_t old_capacity, std::optional<uint8_t> fill_byte) {
  const size_t capacity = ::malloc_usable_size(block);
  allocation_policy.allocated_bytes += static_cast<int64_t>(capacity - old_capacity);
  if (fill_byte && capacity > old_capacity) {
    std::memset(static_cast<std::byte*>(block) + old_capacity, *fill_byte,
                std::min(capacity - old_capacity, kMaxFilledBytes));
  }
}

void* allocate_module_block(size_t size, size_t alignment) {
  AllocationPolicy& policy = allocation_policy;
  if (policy.uses_static_heap) {
    return static_heap->allocate_block(size, alignment);
  }
  void* block = allocate_from_glibc(size, alignment);
  if (policy.shuffle_state != 0) {
    policy.shuffle_state = std::minstd_rand(policy.shuffle_state)();
    if (policy.shuffle_state % 2 != 0) {
      __libc_free(std::exchange(block, allocate_from_glibc(size, alignment)));
    }
  }
  record_allocation(block, 0, policy.fill_byte);
  return block;
}

void* allocate_block(size_t size, size_t alignment = kDefaultAlignment) {
  return running_call.is_in_module ? allocate_module_block(size, alignment) : allocate_from_glibc(size, alignment);
}

void* allocate_zeroed_block(size_t count, size_t element_size) {
  if (size_t size = 0; running_call.is_in_module && allocation_policy.uses_static_heap) {
    return __builtin_mul_overflow(count, element_size, &size) ? nullptr : allocate_block(size);
  }
  void* block = __libc_calloc(count, element_size);
  if (running_call.is_in_module) {
    record_allocation(block, 0, std::nullopt);
  }
  return block;
}

void free_block(void* block) {
  if (!is_static_block(block)) {
    if (running_call.is_in_module) {
      allocation_policy.allocated_bytes -= static_cast<int64_t>(::malloc_usable_size(block));
    }
    if (block != nullptr && reinterpret_cast<uintptr_t>(block) % kHugePageBytes == 0 &&
        ::malloc_usable_size(block) <= kMaxSpareBlockBytes) {
      std::swap(block, spare_huge_block);
    }
    __libc_free(block);
  } else if (running_call.is_in_module && allocation_policy.uses_static_heap) {
    static_heap->free_block(block);
  }
}

void* resize_block(void* block, size_t size) {
  if (block == nullptr) {
    return allocate_block(size);
  }
  if (is_static_block(block)) {
    void* copy = allocate_block(size);
    if (copy != nullptr) {
      std::memcpy(copy, block, std::min(size, StaticHeap::get_capacity(block)));
      free_block(block);
    }
    return copy;
  }
  const size_t old_capacity = ::malloc_usable_size(block);
  void* resized = __libc_realloc(block, size);
  if (running_call.is_in_module && (resized != nullptr || size == 0)) {
    record_allocation(resized, old_capacity, allocation_policy.fill_byte);
  }
  return resized;
}

}  // namespace
}  // namespace neap

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" {

void* malloc(size_t size) noexcept { return neap::allocate_block(size); }
void* calloc(size_t count, size_t size) noexcept { return neap::allocate_zeroed_block(count, size); }
void* realloc(void* block, size_t size) noexcept { return neap::resize_block(block, size); }
void free(void* block) noexcept { neap::free_block(block); }
void* memalign(size_t alignment, size_t size) noexcept { return neap::allocate_block(size, std::bit_ceil(alignment)); }
void* aligned_alloc(size_t alignment, size_t size) noexcept { return memalign(alignment, size); }

int posix_memalign(void** result, size_t alignment, size_t size) noexcept {
  if (!std::has_single_bit(alignment) || alignment < sizeof(void*)) {
    return EINVAL;
  }
  void* block = memalign(alignment, size);
  if (block == nullptr) {
    return ENOMEM;
  }
  *result = block;
  return 0;
}
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

#endif
