#include "worker/process/static_heap.h"

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "worker/running_call.h"

namespace neap {
namespace {

/// Address space, not memory.
constexpr size_t kHeapBytes = size_t{64} << 30U;
constexpr size_t kClassesPerDoubling = 4;
/// One system call opens a chunk of this size, instead of a fault for each page.
constexpr size_t kMinOpenedChunkBytes = 16U << 10U;

/// Precedes each block. A chunk is a block with its header and the gap that aligns it.
struct BlockHeader {
  uint64_t capacity;
  uint64_t chunk_offset : 56;
  uint64_t size_class : 8;
};

const BlockHeader& get_header(const void* block) { return static_cast<const BlockHeader*>(block)[-1]; }

}  // namespace

/// Starts the heap, and is followed by the chunks. All zeros is an empty heap.
struct alignas(std::max_align_t) StaticHeap::State {
  /// A free chunk starts with the address of the next.
  std::array<std::byte*, kClassesPerDoubling * std::bit_width(kHeapBytes)> free_chunks;
  size_t used_bytes;
};

StaticHeap::StaticHeap(TrackedMemory& memory)
    : memory_(memory), mapping_(kHeapBytes, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE) {
  memory.add_protected_region(get_bytes());
}

StaticHeap::State& StaticHeap::get_state() const { return *reinterpret_cast<State*>(get_bytes().data()); }

void* StaticHeap::allocate_block(size_t size, size_t alignment) {
  if (std::max(size, alignment) >= kHeapBytes / 2) {
    return nullptr;
  }
  alignment = std::max(alignment, sizeof(BlockHeader));
  // A chunk's size is a multiple of 16 with three significant bits.
  const size_t required_bytes = std::max<size_t>(size, 1) + alignment;
  const size_t exponent = std::max<size_t>(std::bit_width(required_bytes), 7) - 3;
  const size_t mantissa = ((required_bytes - 1) >> exponent) + 1;
  const size_t chunk_bytes = mantissa << exponent;
  const size_t size_class = (exponent - 4) * kClassesPerDoubling + mantissa;

  State& state = get_state();
  std::byte* chunk = state.free_chunks[size_class];
  if (chunk != nullptr) {
    state.free_chunks[size_class] = *reinterpret_cast<std::byte**>(chunk);
  } else {
    const std::span<std::byte> unused = get_bytes().subspan(sizeof(State) + state.used_bytes);
    const ModuleCodeScope host_code(false);
    if (chunk_bytes > unused.size() ||
        (chunk_bytes >= kMinOpenedChunkBytes && !memory_.open_pages(unused.first(chunk_bytes)))) {
      return nullptr;
    }
    chunk = unused.data();
    state.used_bytes += chunk_bytes;
  }
  std::memset(chunk, 0, chunk_bytes);
  const size_t offset = alignment - reinterpret_cast<uintptr_t>(chunk) % alignment;
  const BlockHeader header{chunk_bytes - offset, offset, size_class};
  std::memcpy(chunk + offset - sizeof header, &header, sizeof header);
  return chunk + offset;
}

void* StaticHeap::allocate_pages(size_t size) {
  const auto round_up = [](size_t byte_count) { return (byte_count + kPageBytes - 1) / kPageBytes * kPageBytes; };
  State& state = get_state();
  const size_t offset = round_up(sizeof(State) + state.used_bytes);
  if (size > kHeapBytes - offset) {
    return nullptr;
  }
  state.used_bytes = offset + round_up(size) - sizeof(State);
  return get_bytes().data() + offset;
}

void StaticHeap::free_block(void* block) {
  const BlockHeader header = get_header(block);
  std::byte* chunk = static_cast<std::byte*>(block) - header.chunk_offset;
  const std::byte* next_chunk = std::exchange(get_state().free_chunks[header.size_class], chunk);
  std::memcpy(chunk, &next_chunk, sizeof next_chunk);
}

size_t StaticHeap::get_capacity(const void* block) { return get_header(block).capacity; }

}  // namespace neap
