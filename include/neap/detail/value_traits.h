// The classification of types that the value codec supports.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <tuple>
#include <type_traits>
#include <utility>
#include <vector>

#include "neap/detail/reflection.h"

namespace neap {
inline namespace sdk {
namespace internal {

template <class T, template <class...> class Template>
inline constexpr bool kIsInstance = false;
template <template <class...> class Template, class... Parameters>
inline constexpr bool kIsInstance<Template<Parameters...>, Template> = true;

template <class T>
inline constexpr bool kIsArray = false;
template <class T, size_t kSize>
inline constexpr bool kIsArray<std::array<T, kSize>> = true;

/// A reference to an item or a slot. Its bytes differ between runs.
template <class T>
concept Handle = requires { typename T::IsNeapHandle; };

template <class T>
concept BorrowedSequence =
    std::is_same_v<T, std::string_view> || std::is_same_v<T, std::span<const typename T::value_type>>;

template <class T>
concept Sequence = BorrowedSequence<T> || kIsInstance<T, std::vector> || std::is_same_v<T, std::string>;

template <class T>
concept Tuple = kIsInstance<T, std::tuple> || kIsInstance<T, std::pair>;

template <class T>
concept Struct = std::is_class_v<T> && std::is_aggregate_v<T> && !kIsArray<T>;

template <class Range, class Element>
concept ContiguousRangeOf =
    std::ranges::contiguous_range<const Range> && std::is_same_v<std::ranges::range_value_t<const Range>, Element>;

template <class T>
consteval bool is_plain();

template <size_t kStructSize>
struct PlainFieldsPredicate {
  template <class... Fields>
  auto operator()(const Fields&... /*fields*/) const {
    return std::bool_constant < (is_plain<Fields>() && ...) && (sizeof(Fields) + ... + 0) == kStructSize > ();
  }
};

/// Returns whether T's bytes are its encoding: it has no padding, pointer or handle.
template <class T>
consteval bool is_plain() {
  if constexpr (kIsArray<T>) {
    return std::tuple_size_v<T> != 0 && is_plain<typename T::value_type>();
  } else if constexpr (Struct<T> && std::is_trivially_copyable_v<T>) {
    return decltype(detail::apply_to_fields(std::declval<T&>(), PlainFieldsPredicate<sizeof(T)>()))::value;
  } else {
    return std::is_enum_v<T> || (std::is_arithmetic_v<T> && !std::is_same_v<T, long double>);
  }
}

template <class T>
concept PlainSequence =
    Sequence<T> && !std::is_same_v<typename T::value_type, bool> && is_plain<typename T::value_type>();

template <class T>
struct Owner {
  using Type = T;
};
template <class T>
struct Owner<std::span<const T>> {
  using Type = std::vector<T>;
};
template <>
struct Owner<std::string_view> {
  using Type = std::string;
};

/// The owning type that has the same encoding as T.
template <class T>
using Owned = typename Owner<T>::Type;

}  // namespace internal
}  // namespace sdk
}  // namespace neap
