// Zeroes the bytes of item elements that hold no value, so that every run of a task writes the same bytes. These are
// padding, and the unused storage of a std::optional or std::variant. All of it compiles for any trivially copyable
// type.
#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <variant>

#include "neap/detail/value_traits.h"

namespace neap {
inline namespace sdk {
namespace internal {

/// Returns whether T is a std::optional or std::variant, or has one among fields that a structured binding names.
template <class T>
consteval bool has_alternatives();

template <class T>
consteval bool is_unnamed_struct() {
  const std::string_view name = __PRETTY_FUNCTION__;
  return name.find("unnamed struct") != name.npos || name.find("anonymous struct") != name.npos;
}

/// Initializes only a field that has alternatives.
struct FieldWithAlternatives {
  template <class T>
    requires(has_alternatives<T>())
  operator T() const {
    __builtin_trap();
  }
};

/// Initializes only a part of `Aggregate` that can make a structured binding ill-formed.
template <class Aggregate>
struct UnbindableField {
  template <class T>
    requires(std::is_base_of_v<T, Aggregate> || std::is_union_v<T> || is_unnamed_struct<T>())
  operator T() const {
    __builtin_trap();
  }
};

#define NEAP_TRY_INITIALIZERS(count, ...)             \
  if constexpr (kEmptyCount == count) {               \
    return requires { T{__VA_ARGS__, Probes()...}; }; \
  }

/// Returns whether `kEmptyCount` empty lists, followed by `Probes`, initialize the aggregate T. Unlike a probe, an
/// empty list initializes a whole built-in array. No pack expands to such lists.
template <class T, size_t kEmptyCount, class... Probes>
consteval bool accepts_initializers() {
  NEAP_TRY_INITIALIZERS(1, {})
  NEAP_TRY_INITIALIZERS(2, {}, {})
  NEAP_TRY_INITIALIZERS(3, {}, {}, {})
  NEAP_TRY_INITIALIZERS(4, {}, {}, {}, {})
  NEAP_TRY_INITIALIZERS(5, {}, {}, {}, {}, {})
  NEAP_TRY_INITIALIZERS(6, {}, {}, {}, {}, {}, {})
  NEAP_TRY_INITIALIZERS(7, {}, {}, {}, {}, {}, {}, {})
  NEAP_TRY_INITIALIZERS(8, {}, {}, {}, {}, {}, {}, {}, {})
  NEAP_TRY_INITIALIZERS(9, {}, {}, {}, {}, {}, {}, {}, {}, {})
  NEAP_TRY_INITIALIZERS(10, {}, {}, {}, {}, {}, {}, {}, {}, {}, {})
  NEAP_TRY_INITIALIZERS(11, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {})
  NEAP_TRY_INITIALIZERS(12, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {})
  NEAP_TRY_INITIALIZERS(13, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {})
  NEAP_TRY_INITIALIZERS(14, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {})
  NEAP_TRY_INITIALIZERS(15, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {})
  NEAP_TRY_INITIALIZERS(16, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {})
  NEAP_TRY_INITIALIZERS(17, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {})
  NEAP_TRY_INITIALIZERS(18, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {})
  NEAP_TRY_INITIALIZERS(19, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {})
  NEAP_TRY_INITIALIZERS(20, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {}, {})
  return kEmptyCount == 0 && requires { T{Probes()...}; };
}

#undef NEAP_TRY_INITIALIZERS

/// Returns the number of leading fields of T that an empty list initializes, up to kMaxFieldCount.
template <class T, size_t kCount = 0>
consteval size_t count_defaultable_fields() {
  if constexpr (accepts_initializers<T, kCount + 1>()) {
    return count_defaultable_fields<T, kCount + 1>();
  } else {
    return kCount;
  }
}

/// Returns whether T has exactly the fields `kIndexes`, a structured binding can name them, and one has alternatives.
template <class T, size_t... kIndexes>
consteval bool has_fields_with_alternatives(std::index_sequence<kIndexes...> /*indexes*/) {
  return !accepts_initializers<T, sizeof...(kIndexes), detail::AnyField>() &&
         !(accepts_initializers<T, kIndexes, UnbindableField<T>>() || ...) &&
         (accepts_initializers<T, kIndexes, FieldWithAlternatives>() || ...);
}

template <class T>
consteval bool has_alternatives() {
  if constexpr (kIsArray<T>) {
    return has_alternatives<typename T::value_type>();
  } else if constexpr (std::is_array_v<T>) {
    return has_alternatives<std::remove_extent_t<T>>();
  } else if constexpr (Struct<T> && !requires { std::tuple_size<T>::value; }) {
    return has_fields_with_alternatives<T>(std::make_index_sequence<count_defaultable_fields<T>()>());
  } else {
    return kIsInstance<T, std::optional> || kIsInstance<T, std::variant>;
  }
}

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

#if !__has_builtin(__builtin_clear_padding)
/// Finds the bytes of an object that belong to its fields, as the print function of Clang's __builtin_dump_struct.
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
    if constexpr (std::is_array_v<Field>) {
      for (const auto& element : field) {
        add_field(element);
      }
    } else if constexpr (std::is_class_v<Field> || std::is_union_v<Field>) {
      __builtin_dump_struct(std::addressof(field), *this);
    } else {
      constexpr size_t kValueBytes = std::is_same_v<Field, long double> ? 10 : sizeof(Field);
      const auto offset = reinterpret_cast<intptr_t>(std::addressof(field)) - reinterpret_cast<intptr_t>(object_);
      std::fill_n(mask_.begin() + offset, kValueBytes, std::byte{0xff});
    }
  }

  const void* object_;
  std::vector<std::byte> mask_;
  bool has_bit_field_ = false;
};
#endif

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
      detail::apply_to_counted_fields<count_defaultable_fields<T>()>(
          value, [](const auto&... fields) { (clear_unused_storage(fields), ...); });
    }
  }
}

template <class T>
void clear_padding(std::span<T> elements) {
  if constexpr (may_have_padding<T>()) {
    if (elements.empty()) {
      return;
    }
#if __has_builtin(__builtin_clear_padding)
    const auto clear_gaps = [](T* element) { __builtin_clear_padding(element); };
#else
    const auto clear_gaps = [mask = FieldMask(elements.front())](T* element) {
      for (size_t offset = 0; offset < sizeof(T); ++offset) {
        reinterpret_cast<std::byte*>(element)[offset] &= mask.get_byte(offset);
      }
    };
#endif
    for (T& element : elements) {
      clear_gaps(std::addressof(element));
      clear_unused_storage(element);
    }
  }
}

}  // namespace internal
}  // namespace sdk
}  // namespace neap
