// Finds out whether a structured binding can name the fields of any type, and whether one is a std::optional or
// std::variant.
#pragma once

#include <cstdint>
#include <variant>

#include "neap/detail/value_traits.h"

namespace neap {
inline namespace sdk {
namespace internal {

/// Returns whether T is a std::optional or std::variant, or has one among fields that a structured binding names.
template <class T>
consteval bool has_alternatives();

/// Returns whether T is the type of a member with no name. GCC prints an unnamed type in the same way, but declares
/// its assignment operator.
template <class T>
consteval bool is_anonymous_struct() {
  const std::string_view name = __PRETTY_FUNCTION__;
  return name.find("anonymous struct") != name.npos ||
         (name.find("unnamed struct") != name.npos && !requires(T value) { value.operator=(value); });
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
    requires(std::is_base_of_v<T, Aggregate> || std::is_union_v<T> || is_anonymous_struct<T>())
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

/// Initializes only a field that an empty list does not.
struct FieldWithoutDefault {
  template <class T>
    requires(!std::is_default_constructible_v<T>)
  operator T() const {
    __builtin_trap();
  }
};

template <size_t kIndex>
using AnyFieldAt = std::enable_if_t<kIndex != SIZE_MAX, detail::AnyField>;

struct FieldList {
  size_t count = 0;  ///< 0 unless a structured binding can name the fields.
  bool has_alternatives = false;
};

/// For a T whose first fields, `kIndexes`, an empty list initializes.
template <class T, size_t... kIndexes>
consteval FieldList inspect_defaultable_fields(std::index_sequence<kIndexes...> /*indexes*/) {
  if (accepts_initializers<T, sizeof...(kIndexes), detail::AnyField>() ||
      (accepts_initializers<T, kIndexes, UnbindableField<T>>() || ...)) {
    return {};
  }
  return {sizeof...(kIndexes), (accepts_initializers<T, kIndexes, FieldWithAlternatives>() || ...)};
}

/// Inspects the fields after `kBefore` of a T that takes one initializer more than `kBefore` and `kAfter` have.
template <class T, size_t... kBefore, size_t... kAfter>
consteval FieldList inspect_later_fields(std::index_sequence<kBefore...> /*before*/,
                                         std::index_sequence<kAfter...> /*after*/) {
  // Each element of a built-in array takes an initializer, but one pair of braces initializes them all.
  constexpr bool kIsSingle = requires {
    T{AnyFieldAt<kBefore>()..., {}, AnyFieldAt<kAfter>()...};
  } || requires {
    T{AnyFieldAt<kBefore>()..., {FieldWithoutDefault()}, AnyFieldAt<kAfter>()...};
  };
  constexpr bool kIsUnbindable = requires {
    T{AnyFieldAt<kBefore>()..., UnbindableField<T>(), AnyFieldAt<kAfter>()...};
  };
  constexpr bool kHasAlternatives = requires {
    T{AnyFieldAt<kBefore>()..., FieldWithAlternatives(), AnyFieldAt<kAfter>()...};
  };
  // A field with a constructor template can refuse an AnyField, and so be missing from the count.
  constexpr bool kHasFurtherField = requires {
    T{AnyFieldAt<kBefore>()..., detail::AnyField(), AnyFieldAt<kAfter>()..., {}};
  };
  FieldList fields{kHasFurtherField ? 0 : sizeof...(kBefore) + 1};
  if constexpr (sizeof...(kAfter) > 0) {
    fields = inspect_later_fields<T>(std::make_index_sequence<sizeof...(kBefore) + 1>(),
                                     std::make_index_sequence<sizeof...(kAfter) - 1>());
  }
  return fields.count > 0 && kIsSingle && !kIsUnbindable
             ? FieldList{fields.count, fields.has_alternatives || kHasAlternatives}
             : FieldList{};
}

/// For a T that has a field with no default. It must have no built-in array.
template <class T, size_t kCount = detail::kMaxFieldCount + 1>
consteval FieldList inspect_required_fields() {
  constexpr auto kAcceptsCount = []<size_t... kIndexes>(std::index_sequence<kIndexes...> /*indexes*/) {
    return requires { T{AnyFieldAt<kIndexes>()...}; };
  };
  if constexpr (kCount > 0 && !kAcceptsCount(std::make_index_sequence<kCount>())) {
    return inspect_required_fields<T, kCount - 1>();
  } else if constexpr (kCount == 0 || kCount > detail::kMaxFieldCount) {
    return {};
  } else {
    return inspect_later_fields<T>(std::index_sequence<>(), std::make_index_sequence<kCount - 1>());
  }
}

template <class T>
consteval FieldList inspect_fields() {
  if constexpr (!Struct<T> || requires { std::tuple_size<T>::value; }) {
    return {};
  } else if constexpr (count_defaultable_fields<T>() > 0) {
    return inspect_defaultable_fields<T>(std::make_index_sequence<count_defaultable_fields<T>()>());
  } else {
    return inspect_required_fields<T>();
  }
}

template <class T>
consteval bool has_alternatives() {
  if constexpr (kIsArray<T>) {
    return has_alternatives<typename T::value_type>();
  } else if constexpr (std::is_array_v<T>) {
    return has_alternatives<std::remove_extent_t<T>>();
  } else {
    return kIsInstance<T, std::optional> || kIsInstance<T, std::variant> || inspect_fields<T>().has_alternatives;
  }
}

}  // namespace internal
}  // namespace sdk
}  // namespace neap
