// Errors that are reported to the user.
#pragma once

#include <fmt/format.h>

#include <stdexcept>
#include <utility>

namespace flood {

template <typename... Arguments>
[[noreturn]] void throw_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  throw std::runtime_error(fmt::format(format, std::forward<Arguments>(arguments)...));
}

}  // namespace flood
