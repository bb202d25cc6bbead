// The keys that order a program's output. A client can include this header alone.
#pragma once

#include <cstdint>

#include "neap/detail/text.h"

namespace neap {
inline namespace sdk {

/// Strings and integers joined by '/', such as `{"depth", member, tile}`. Keys are compared bytewise; integers are
/// padded to 20 digits so that they sort numerically.
class OutputKey {
 public:
  template <class First, class... Rest>
  OutputKey(const First& first, const Rest&... rest) {  // NOLINT(google-explicit-constructor)
    append_part(first);
    ((text_ += '/', append_part(rest)), ...);
  }

  /// Returns the key as a client receives it.
  const std::string& to_string() const { return text_; }

 private:
  static constexpr size_t kDigitCount = 20;

  template <class T>
  void append_part(const T& part) {
    if constexpr (std::is_integral_v<T>) {
      // '-' sorts before the digits, and two's complement keeps negative numbers in order.
      if (part < T()) {
        text_ += '-';
      }
      const std::string digits = std::to_string(static_cast<uint64_t>(part));
      text_.append(kDigitCount - digits.size(), '0').append(digits);
    } else {
      static_assert(std::is_convertible_v<const T&, std::string_view>,
                    "neap: an output key consists of strings and integers");
      text_ += part;
    }
  }

  std::string text_;
};

}  // namespace sdk
}  // namespace neap
