// Locale-independent formatting, for text output and error messages.
#pragma once

#include <array>
#include <charconv>
#include <cmath>
#include <stdexcept>
#include <string>
#include <string_view>
#include <type_traits>

namespace neap {
inline namespace sdk {
namespace internal {

template <class...>
inline constexpr bool kAlwaysFalse = false;

template <class T>
[[gnu::noinline]] void append_text(std::string& text, const T& value) {
  if constexpr (std::is_convertible_v<const T&, std::string_view> || std::is_same_v<T, char>) {
    text += value;
  } else if constexpr (std::is_same_v<T, bool>) {
    text += value ? "true" : "false";
  } else if constexpr (std::is_arithmetic_v<T>) {
    if (std::isnan(value)) {
      text += "nan";  // The sign of a NaN depends on the order of operands that the compiler chose.
      return;
    }
    std::array<char, 48> digits{};
    text.append(digits.data(), std::to_chars(digits.data(), digits.data() + digits.size(), value).ptr);
  } else {
    static_assert(kAlwaysFalse<T>, "neap: text output takes only strings and numbers");
  }
}

template <class... Parts>
std::string concatenate_text(const Parts&... parts) {
  std::string text;
  (append_text(text, parts), ...);
  return text;
}

template <class Error, class... Parts>
[[noreturn, gnu::cold, gnu::noinline]] void throw_error(Parts... parts) {
  throw Error(concatenate_text(parts...));
}

inline void check_index(const char* name, size_t index, size_t count) {
  if (index >= count) {
    throw_error<std::out_of_range>(name, " ", index, " is out of range: the count is ", count);
  }
}

inline void check_limit(const char* name, size_t value, size_t limit) {
  if (value > limit) {
    throw_error<std::length_error>(name, " ", value, " exceeds the limit of ", limit);
  }
}

}  // namespace internal
}  // namespace sdk
}  // namespace neap
