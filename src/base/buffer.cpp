#include "base/buffer.h"

#include <algorithm>

#include "base/assert.h"
#include "base/shared_arena.h"

namespace neap {

Buffer Buffer::allocate(size_t size) {
  if (size == 0) {
    return {};
  }
  if (SharedArena* arena = get_process_arena(); arena != nullptr && size >= kMinArenaBufferBytes) {
    if (std::optional<Buffer> buffer = arena->allocate_buffer(size)) {
      return std::move(*buffer);
    }
  }
  auto storage = std::make_shared_for_overwrite<std::byte[]>(size);
  std::byte* data = storage.get();
  return {std::shared_ptr<std::byte>(std::move(storage), data), size};
}

Buffer Buffer::copy_from(std::span<const std::byte> bytes) {
  Buffer buffer = allocate(bytes.size());
  // In libstdc++ 12, std::ranges::copy is a loop here, and std::copy is memmove.
  std::copy(bytes.begin(), bytes.end(), buffer.get_mutable_data());
  return buffer;
}

Buffer Buffer::get_slice(size_t offset, size_t length) const {
  NEAP_ASSERT(offset <= size() && length <= size() - offset);
  return {std::shared_ptr<std::byte>(data_, data_.get() + offset), length};
}

}  // namespace neap
