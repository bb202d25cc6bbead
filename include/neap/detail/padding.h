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

/// Returns whether T is a std::optional or std::variant, or has one among the fields that apply_to_fields can visit.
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

template <size_t kIndex>
using AnyFieldAt = std::enable_if_t<kIndex != SIZE_MAX, detail::AnyField>;

struct FieldProperties {
  bool is_bindable = false;
  bool has_alternatives = false;
};

/// Inspects the field of the aggregate T that has the given numbers of fields before and after it.
template <class T, size_t... kBefore, size_t... kAfter>
consteval FieldProperties inspect_field(std::index_sequence<kBefore...> /*before*/,
                                        std::index_sequence<kAfter...> /*after*/) {
  // Each element of a built-in array counts as a field, but one pair of braces initializes them all.
  constexpr bool kIsSingle = requires { T{AnyFieldAt<kBefore>()..., {}, AnyFieldAt<kAfter>()...}; };
  constexpr bool kIsUnbindable = requires {
    T{AnyFieldAt<kBefore>()..., UnbindableField<T>(), AnyFieldAt<kAfter>()...};
  };
  constexpr bool kHasAlternatives = requires {
    T{AnyFieldAt<kBefore>()..., FieldWithAlternatives(), AnyFieldAt<kAfter>()...};
  };
  return {kIsSingle && !kIsUnbindable, kHasAlternatives};
}

template <class T, size_t... kIndexes>
consteval bool has_fields_with_alternatives(std::index_sequence<kIndexes...> /*indexes*/) {
  const std::array<FieldProperties, sizeof...(kIndexes)> fields{inspect_field<T>(
      std::make_index_sequence<kIndexes>(), std::make_index_sequence<sizeof...(kIndexes) - kIndexes - 1>())...};
  return std::ranges::all_of(fields, &FieldProperties::is_bindable) &&
         std::ranges::any_of(fields, &FieldProperties::has_alternatives);
}

template <class T>
consteval bool has_alternatives() {
  if constexpr (kIsArray<T>) {
    return has_alternatives<typename T::value_type>();
  } else if constexpr (Struct<T> && !requires { std::tuple_size<T>::value; }) {
    constexpr size_t kCount = detail::count_fields<T>();
    return kCount <= detail::kMaxFieldCount && has_fields_with_alternatives<T>(std::make_index_sequence<kCount>());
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
    } else if constexpr (kIsArray<T>) {
      std::ranges::for_each(value, clear_unused_storage<typename T::value_type>);
    } else {
      detail::apply_to_fields(value, [](const auto&... fields) { (clear_unused_storage(fields), ...); });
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
