#pragma once

#include <algorithm>
#include <limits>
#include <vector>

#include "neap/detail/text.h"

namespace neap {
inline namespace sdk {

/// A program's command-line arguments. Index 0 is the first one after `--`.
class Arguments {
 public:
  /// Borrows `text`, in which each argument ends with a NUL.
  explicit Arguments(std::string_view text) {
    while (!text.empty()) {
      values_.push_back(text.substr(0, text.find('\0')));
      text.remove_prefix(std::min(text.size(), values_.back().size() + 1));
    }
  }

  size_t size() const { return values_.size(); }
  auto begin() const { return values_.begin(); }
  auto end() const { return values_.end(); }

  /// Returns argument `index` as a string or a number. Throws if it is missing or malformed.
  template <class T = std::string>
  T get(size_t index) const {
    internal::check_index("program argument", index, values_.size());
    const std::string_view text = values_[index];
    if constexpr (std::is_arithmetic_v<T>) {
      T value{};
      const auto [parsed_end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
      if (error != std::errc() || parsed_end != text.data() + text.size()) {
        internal::throw_error<std::invalid_argument>("program argument ", index, " is \"", text, "\", but must be ",
                                                     describe_type<T>());
      }
      return value;
    } else {
      return T(text);
    }
  }

  /// As above, but returns `default_value` if the argument is missing.
  template <class T>
  T get(size_t index, T default_value) const {
    return index < values_.size() ? get<T>(index) : default_value;
  }
  std::string get(size_t index, const char* default_value) const { return get<std::string>(index, default_value); }

 private:
  template <class T>
  static std::string describe_type() {
    if constexpr (std::is_integral_v<T>) {
      using Limits = std::numeric_limits<T>;
      return internal::concatenate_text("an integer from ", +Limits::min(), " to ", +Limits::max());
    } else {
      return "a number";
    }
  }

  std::vector<std::string_view> values_;
};

}  // namespace sdk
}  // namespace neap
