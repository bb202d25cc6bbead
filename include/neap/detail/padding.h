// Zeroes the bytes of item elements that hold no value, so that every run of a task writes the same bytes. These are
// padding, and the unused storage of a std::optional or std::variant. All of it compiles for any trivially copyable
// type.
#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <functional>
#include <memory>
#include <variant>

#include "neap/detail/field_inspection.h"

namespace neap {
inline namespace sdk {
namespace internal {

/// A constant expression only if every byte of T belongs to a field, and T has no pointer or union.
template <class T>
constexpr bool read_all_bytes() {
  using Bytes = std::array<signed char, sizeof(T)>;
  return __builtin_bit_cast(Bytes, __builtin_bit_cast(T, Bytes{})) == Bytes{};
}

/// Returns false only if every byte of T holds a value.
template <class T>
consteval bool may_have_padding() {
  constexpr size_t kMaxInspectedBytes = 4096;
  if constexpr (!std::is_trivially_copyable_v<T> || std::is_const_v<T>) {
    return false;  // An access reports the error.
  } else if constexpr (std::is_scalar_v<T>) {
    return std::is_same_v<T, long double>;
  } else if constexpr (kIsArray<T>) {
    return may_have_padding<typename T::value_type>();
  } else if constexpr (std::has_unique_object_representations_v<T>) {
    return has_alternatives<T>();
  } else if constexpr (sizeof(T) <= kMaxInspectedBytes) {
    // A long double field has unused bytes of its own.
    return std::alignment_of_v<T> >= alignof(long double) ||
           !requires { typename std::bool_constant<read_all_bytes<T>()>; };
  } else {
    return true;
  }
}

#if __has_builtin(__builtin_clear_padding)
/// The code of clear_gaps() grows with the size of its type, so a larger one is split into its fields if possible.
inline constexpr size_t kMaxUnrolledBytes = 16 << 10;

/// A bit-field has no address, and binds to no mutable reference.
template <class T>
consteval bool is_split_into_fields() {
  if constexpr (constexpr size_t kCount = inspect_fields<T>().count; sizeof(T) > kMaxUnrolledBytes && kCount > 0) {
    const auto bind_fields = [](auto&... /*fields*/) {};
    return decltype(detail::apply_to_counted_fields<kCount, true>(std::declval<T&>(), bind_fields))::value;
  }
  return false;
}

/// Outside a union, GCC 12 clears an array of over 64 bytes in a loop, and then zeroes fields instead of the later
/// padding. Optimizing the unrolled stores would take minutes for a large T.
template <class T>
[[gnu::optimize("O0")]] void clear_gaps(void* object) {
  union Unrolled {
    T value;
  };
  __builtin_clear_padding(static_cast<Unrolled*>(object));
}
#endif

/// Finds the bytes of an object that belong to its fields. With Clang, it is the print function of
/// __builtin_dump_struct.
class FieldMask {
 public:
  template <class T>
  explicit FieldMask(const T& object) : object_(std::addressof(object)), mask_(sizeof(T)) {
    add_field(object);
  }

  /// Bit-fields have no address, so an object with one keeps all its bytes.
  std::byte get_byte(size_t offset) const { return has_bit_field_ ? std::byte{0xff} : mask_[offset]; }

  void operator()(const char* /*format*/, const char* /*indent*/ = "", const char* /*type*/ = "",
                  const char* /*name*/ = "") {}

  /// An array, or a class that is not an aggregate, arrives as a temporary pointer.
  template <class Field>
  void operator()(const char* /*format*/, const char* /*indent*/, const char* /*type*/, const char* /*name*/,
                  Field&& field) {
    if constexpr (std::is_pointer_v<Field>) {
      add_field(*field);
    } else {
      add_field(field);
    }
  }

  void operator()(const char* /*format*/, const char* /*indent*/, const char* /*type*/, const char* /*name*/,
                  size_t /*bit_count*/, auto /*value*/) {
    has_bit_field_ = true;
  }

 private:
  template <class Field>
  void add_field(const Field& field) {
    const size_t offset = reinterpret_cast<uintptr_t>(std::addressof(field)) - reinterpret_cast<uintptr_t>(object_);
    if (offset >= mask_.size()) {
      has_bit_field_ = true;  // `field` is a temporary copy.
      return;
    }
    if constexpr (std::is_array_v<Field> || kIsArray<Field>) {
      for (const auto& element : field) {
        add_field(element);
      }
    } else if constexpr (std::is_class_v<Field> || std::is_union_v<Field>) {
      add_class(field, offset);
    } else {
      std::fill_n(mask_.data() + offset, std::is_same_v<Field, long double> ? 10 : sizeof(Field), std::byte{0xff});
    }
  }

  template <class Field>
  void add_class(const Field& field, [[maybe_unused]] size_t offset) {
#if __has_builtin(__builtin_clear_padding)
    if constexpr (is_split_into_fields<Field>()) {
      detail::apply_to_counted_fields<inspect_fields<Field>().count>(
          field, [this](const auto&... fields) { (add_field(fields), ...); });
    } else {
      struct alignas(Field) Bytes : std::array<std::byte, sizeof(Field)> {};
      const auto bytes = std::make_unique<Bytes>();
      bytes->fill(std::byte{0xff});
      clear_gaps<Field>(bytes.get());
      // Another field can be in this one's tail padding.
      std::ranges::transform(*bytes, std::span(mask_).subspan(offset), mask_.data() + offset, std::bit_or());
    }
#else
    __builtin_dump_struct(std::addressof(field), *this);
#endif
  }

  const void* object_;
  std::vector<std::byte> mask_;
  bool has_bit_field_ = false;
};

template <class T>
void clear_all_gaps(std::span<T> elements) {
#if __has_builtin(__builtin_clear_padding)
  if constexpr (sizeof(T) <= kMaxUnrolledBytes) {
    for (T& element : elements) {
      clear_gaps<T>(std::addressof(element));
    }
    return;
  }
#endif
  if (!elements.empty()) {
    const FieldMask mask(elements.front());
    for (T& element : elements) {
      for (size_t offset = 0; offset < sizeof(T); ++offset) {
        reinterpret_cast<std::byte*>(std::addressof(element))[offset] &= mask.get_byte(offset);
      }
    }
  }
}

template <class T>
void clear_padding(std::span<T> elements);

template <class... Alternatives>
constexpr size_t get_storage_bytes(const std::variant<Alternatives...>& /*variant*/) {
  return std::max({sizeof(Alternatives)...});
}

/// In libstdc++, the storage of an optional or a variant is at its start.
template <class T>
void clear_unused_storage(const T& constant_value) {
  if constexpr (has_alternatives<T>()) {
    T& value = const_cast<T&>(constant_value);  // A bit-field binds only to a constant reference.
    [[maybe_unused]] auto* storage = reinterpret_cast<std::byte*>(std::addressof(value));
    if constexpr (kIsInstance<T, std::optional>) {
      if (value) {
        clear_padding(std::span(std::addressof(*value), 1));
      } else {
        std::memset(storage, 0, sizeof(*value));
      }
    } else if constexpr (kIsInstance<T, std::variant>) {
      const auto clear_storage = [&](auto& alternative) {
        clear_padding(std::span(std::addressof(alternative), 1));
        std::fill(storage + sizeof(alternative), storage + get_storage_bytes(value), std::byte{0});
      };
      std::visit(clear_storage, value);
    } else if constexpr (kIsArray<T> || std::is_array_v<T>) {
      for (const auto& element : value) {
        clear_unused_storage(element);
      }
    } else {
      detail::apply_to_counted_fields<inspect_fields<T>().count>(
          value, [](const auto&... fields) { (clear_unused_storage(fields), ...); });
    }
  }
}

template <class T>
void clear_padding(std::span<T> elements) {
  if constexpr (may_have_padding<T>()) {
    clear_all_gaps(elements);
    std::ranges::for_each(elements, clear_unused_storage<T>);
  }
}

}  // namespace internal
}  // namespace sdk
}  // namespace neap
