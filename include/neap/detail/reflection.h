// Access to the fields of an aggregate, so that serialization needs no code for each type.
#pragma once

#include <cstddef>
#include <type_traits>

namespace neap::detail {

inline constexpr size_t kMaxFieldCount = 20;

struct AnyField {
  template <class T>
  operator T() const {
    __builtin_trap();  // Never called, but clang needs a definition when T has internal linkage.
  }
};

/// Returns the number of fields of T, which has no base class and no built-in array field.
template <class T, class... Fields>
consteval size_t count_fields() {
  if constexpr (sizeof...(Fields) <= kMaxFieldCount && requires { T{Fields{}..., AnyField{}}; }) {
    return count_fields<T, Fields..., AnyField>();
  } else {
    return sizeof...(Fields);
  }
}

#define NEAP_APPLY_FIELDS(count, ...)                                     \
  if constexpr (kFieldCount == count) {                                   \
    [[maybe_unused]] auto& [__VA_ARGS__] = value;                         \
    if constexpr (kIsProbe) {                                             \
      return std::bool_constant<(requires { function(__VA_ARGS__); })>(); \
    } else {                                                              \
      return function(__VA_ARGS__);                                       \
    }                                                                     \
  }

/// Returns `function(fields of value...)`, for a T that has `kFieldCount` fields. With `kIsProbe`, returns whether that
/// call compiles, as a std::bool_constant.
template <size_t kFieldCount, bool kIsProbe = false, class T, class Function>
constexpr auto apply_to_counted_fields(T& value, Function&& function) {
  static_assert(kFieldCount <= kMaxFieldCount, "a serialized struct has at most 20 fields: group some in a struct");
  if constexpr (kFieldCount == 0) {
    static_assert(std::is_empty_v<T>,
                  "neap: a field of a serialized struct cannot be a reference, and must be initializable from {}");
    return function();
  }
  NEAP_APPLY_FIELDS(1, a)
  NEAP_APPLY_FIELDS(2, a, b)
  NEAP_APPLY_FIELDS(3, a, b, c)
  NEAP_APPLY_FIELDS(4, a, b, c, d)
  NEAP_APPLY_FIELDS(5, a, b, c, d, e)
  NEAP_APPLY_FIELDS(6, a, b, c, d, e, f)
  NEAP_APPLY_FIELDS(7, a, b, c, d, e, f, g)
  NEAP_APPLY_FIELDS(8, a, b, c, d, e, f, g, h)
  NEAP_APPLY_FIELDS(9, a, b, c, d, e, f, g, h, i)
  NEAP_APPLY_FIELDS(10, a, b, c, d, e, f, g, h, i, j)
  NEAP_APPLY_FIELDS(11, a, b, c, d, e, f, g, h, i, j, k)
  NEAP_APPLY_FIELDS(12, a, b, c, d, e, f, g, h, i, j, k, l)
  NEAP_APPLY_FIELDS(13, a, b, c, d, e, f, g, h, i, j, k, l, m)
  NEAP_APPLY_FIELDS(14, a, b, c, d, e, f, g, h, i, j, k, l, m, n)
  NEAP_APPLY_FIELDS(15, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o)
  NEAP_APPLY_FIELDS(16, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p)
  NEAP_APPLY_FIELDS(17, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q)
  NEAP_APPLY_FIELDS(18, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r)
  NEAP_APPLY_FIELDS(19, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r, s)
  NEAP_APPLY_FIELDS(20, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r, s, t)
}

#undef NEAP_APPLY_FIELDS

/// Returns `function(fields of value...)`.
template <class T, class Function>
constexpr auto apply_to_fields(T& value, Function&& function) {
  return apply_to_counted_fields<count_fields<std::remove_const_t<T>>()>(value, function);
}

}  // namespace neap::detail
