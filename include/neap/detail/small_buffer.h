#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstring>
#include <memory>

namespace neap {
inline namespace sdk {
namespace internal {

/// Growable bytes that are on the heap only beyond kInlineBytes.
template <size_t kInlineBytes>
class SmallBuffer {
 public:
  SmallBuffer() {}  // NOLINT(modernize-use-equals-default): value-initialization would zero inline_bytes_
  SmallBuffer(const SmallBuffer& other) { append(other.data_, other.size_); }
  SmallBuffer& operator=(const SmallBuffer& other) {
    if (this != &other) {
      size_ = 0;
      append(other.data_, other.size_);
    }
    return *this;
  }
  ~SmallBuffer() = default;

  void append(const void* source, size_t byte_count) {
    if (byte_count > capacity_ - size_) {
      // The slack keeps small fields that follow a large vector from copying it again.
      reserve(std::max(2 * capacity_, size_ + byte_count + kInlineBytes));
    }
    if (byte_count != 0) {
      std::memcpy(data_ + size_, source, byte_count);
      size_ += byte_count;
    }
  }

  const std::byte* data() const { return data_; }
  size_t size() const { return size_; }

 private:
  [[gnu::noinline]] void reserve(size_t capacity) {
    auto bytes = std::make_unique_for_overwrite<std::byte[]>(capacity);  // NOLINT(*-avoid-c-arrays)
    std::memcpy(bytes.get(), data_, size_);
    heap_bytes_ = std::move(bytes);
    data_ = heap_bytes_.get();
    capacity_ = capacity;
  }

  alignas(std::max_align_t) std::array<std::byte, kInlineBytes> inline_bytes_;
  std::unique_ptr<std::byte[]> heap_bytes_;  // NOLINT(*-avoid-c-arrays)
  std::byte* data_ = inline_bytes_.data();
  size_t size_ = 0;
  size_t capacity_ = kInlineBytes;
};

}  // namespace internal
}  // namespace sdk
}  // namespace neap
