#include "model/row_ring.h"

#include <sys/mman.h>

#include <cstdlib>
#include <cstring>

#include "model/round_plan.h"

namespace flood {
namespace {

constexpr size_t get_buffer_count(int step_count) { return step_count + 2; }

constexpr size_t kHugePageBytes = size_t{2} << 20;
constexpr size_t kStorageBytes = 3 * kHugePageBytes;
static_assert(get_buffer_count(kMaxStepsPerRound) * sizeof(RowBuffer) <= kStorageBytes);

}  // namespace

RowRing::RowRing() : storage_(std::aligned_alloc(kHugePageBytes, kStorageBytes), std::free) {
  if (storage_ == nullptr) {
    throw std::bad_alloc();
  }
  madvise(storage_.get(), kStorageBytes, MADV_HUGEPAGE);
}

std::span<RowBuffer> RowRing::get_buffers(int step_count) {
  const std::span buffers(static_cast<RowBuffer*>(storage_.get()), get_buffer_count(step_count));
  for (; initialized_count_ < buffers.size(); ++initialized_count_) {
    std::memset(&buffers[initialized_count_], 0, sizeof(RowBuffer));
  }
  return buffers;
}

}  // namespace flood
