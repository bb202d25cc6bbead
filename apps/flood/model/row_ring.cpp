#include "model/row_ring.h"

#include <sys/mman.h>

#include "model/round_plan.h"

namespace flood {
namespace {

constexpr size_t get_buffer_count(int step_count) { return step_count + 2; }

constexpr size_t kHugePageBytes = size_t{2} << 20;
/// One page of it is lost to the alignment.
constexpr size_t kMappingBytes = 3 * kHugePageBytes;
static_assert(get_buffer_count(kMaxStepsPerRound) * sizeof(RowBuffer) <= kMappingBytes - kHugePageBytes);

void* map_huge_pages() {
  void* address = mmap(nullptr, kMappingBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) {
    throw std::bad_alloc();
  }
  madvise(address, kMappingBytes, MADV_HUGEPAGE);
  return address;
}

}  // namespace

RowRing::RowRing() : mapping_(map_huge_pages(), [](void* address) { munmap(address, kMappingBytes); }) {}

std::span<RowBuffer> RowRing::get_buffers(int step_count) const {
  void* address = mapping_.get();
  size_t byte_count = kMappingBytes;
  return {static_cast<RowBuffer*>(std::align(kHugePageBytes, 1, address, byte_count)), get_buffer_count(step_count)};
}

}  // namespace flood
