#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

namespace neap {

/// An immutable, reference-counted byte string. Copies and slices share storage and may cross threads.
class Buffer {
 public:
  Buffer() = default;
  /// Wraps `size` bytes at `data`, whose control block keeps the storage alive.
  Buffer(std::shared_ptr<std::byte> data, size_t size) : data_(std::move(data)), size_(size) {}

  /// Returns `size` uninitialized bytes, to be filled through get_mutable_data() before the buffer is shared.
  static Buffer allocate(size_t size);
  static Buffer copy_from(std::span<const std::byte> bytes);
  static Buffer copy_from(std::string_view text) { return copy_from(std::as_bytes(std::span(text))); }
  /// Returns the concatenation of `parts`, which is not empty. It copies nothing if they are adjacent in one storage.
  static Buffer join_parts(std::span<const Buffer> parts);
  /// Returns a buffer that does not keep `bytes` alive.
  static Buffer borrow_from(std::span<const std::byte> bytes) {
    return {{std::shared_ptr<void>(), const_cast<std::byte*>(bytes.data())}, bytes.size()};
  }

  const std::byte* data() const { return data_.get(); }
  size_t size() const { return data_ ? size_ : 0; }
  bool empty() const { return size() == 0; }
  std::byte* get_mutable_data() { return data_.get(); }
  std::span<const std::byte> as_span() const { return {data(), size()}; }
  std::string_view as_string_view() const { return {reinterpret_cast<const char*>(data()), size()}; }

  /// Returns `length` bytes from `offset` without copying. The slice keeps the whole storage alive.
  Buffer get_slice(size_t offset, size_t length) const;

  /// A label that copies of this object keep, and that slices and encodings drop. It is 0 unless set.
  uint64_t get_tag() const { return tag_; }
  void set_tag(uint64_t tag) { tag_ = tag; }

  friend bool operator==(const Buffer& left, const Buffer& right) {
    return left.as_string_view() == right.as_string_view();
  }

 private:
  std::shared_ptr<std::byte> data_;
  size_t size_ = 0;
  uint64_t tag_ = 0;
};

}  // namespace neap
