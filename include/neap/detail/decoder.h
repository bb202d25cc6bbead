// Reads the format that neap/value.h describes.
#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <forward_list>

#include "neap/abi.h"
#include "neap/detail/text.h"
#include "neap/detail/value_traits.h"

namespace neap {
inline namespace sdk {
namespace internal {

/// Owns the elements of decoded spans whose encoding was misaligned in memory.
using AlignedCopies = std::forward_list<std::vector<std::byte>>;

class Decoder {
 public:
  /// If `copies` is null, decoding a misaligned span throws.
  Decoder(abi::Bytes bytes, AlignedCopies* copies)
      : bytes_(static_cast<const std::byte*>(bytes.data), bytes.size), copies_(copies) {}

  /// Reads a value that occupies all of the bytes.
  template <class T>
  T read_whole_value() {
    T value = [this] {
      if constexpr (PlainSequence<T>) {
        return read_plain_sequence<T>(bytes_.size() / sizeof(typename T::value_type));
      } else {
        return read_value<T>();
      }
    }();
    if (offset_ != bytes_.size()) {
      throw_error<std::invalid_argument>("the encoded value has ", bytes_.size(), " bytes, but its type uses ",
                                         offset_);
    }
    return value;
  }

  template <class T>
  T read_value() {
    T value{};
    read_into(value);
    return value;
  }

 private:
  template <class T>
  void read_into(T& value) {
    [[maybe_unused]] const auto read_fields = [this](auto&... fields) { (this->read_into(fields), ...); };
    if constexpr (Handle<T> || is_plain<T>()) {
      std::memcpy(static_cast<void*>(&value), take_bytes(sizeof(T)), sizeof(T));
    } else if constexpr (PlainSequence<T>) {
      value = read_plain_sequence<T>(read_value<uint32_t>());
    } else if constexpr (Sequence<T>) {
      static_assert(!BorrowedSequence<T>, "neap: a span needs plain elements other than bool; use std::vector");
      const auto count = read_value<uint32_t>();
      check_limit("sequence length", count, abi::kMaxValueBytes);
      value.clear();
      for (uint32_t index = 0; index < count; ++index) {
        value.push_back(read_value<typename T::value_type>());
      }
    } else if constexpr (kIsArray<T>) {
      for (auto& element : value) {
        read_into(element);
      }
    } else if constexpr (kIsInstance<T, std::optional>) {
      value.reset();
      if (read_value<uint8_t>() != 0) {
        read_into(value.emplace());
      }
    } else if constexpr (Tuple<T>) {
      std::apply(read_fields, value);
    } else if constexpr (Struct<T>) {
      detail::apply_to_fields(value, read_fields);
    } else {
      static_assert(kAlwaysFalse<T>, "neap: this type is not a value; neap/value.h lists the supported types");
    }
  }

  template <class T>
  T read_plain_sequence(size_t count) {
    using Element = typename T::value_type;
    const size_t byte_count = count * sizeof(Element);
    take_bytes(-offset_ % alignof(Element));
    const std::byte* source = take_bytes(byte_count);
    if (count == 0) {
      return T();
    }
    if (reinterpret_cast<uintptr_t>(source) % alignof(Element) != 0) {
      if constexpr (BorrowedSequence<T>) {
        static_assert(alignof(Element) <= alignof(std::max_align_t), "neap: a span's alignment is at most 16");
        if (copies_ == nullptr) {
          throw_error<std::invalid_argument>("cannot decode a span from bytes not aligned to ", alignof(Element));
        }
        source = copies_->emplace_front(source, source + byte_count).data();
      } else {
        T sequence(count, Element());
        std::memcpy(sequence.data(), source, byte_count);
        return sequence;
      }
    }
    const auto* elements = reinterpret_cast<const Element*>(source);
    return T(elements, elements + count);
  }

  const std::byte* take_bytes(size_t byte_count) {
    if (byte_count > bytes_.size() - offset_) {
      throw_error<std::invalid_argument>("the encoded value has ", bytes_.size(),
                                         " bytes, but its type needs at least ", offset_ + byte_count);
    }
    return bytes_.data() + std::exchange(offset_, offset_ + byte_count);
  }

  std::span<const std::byte> bytes_;
  size_t offset_ = 0;
  AlignedCopies* copies_;
};

}  // namespace internal
}  // namespace sdk
}  // namespace neap
