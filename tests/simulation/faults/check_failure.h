#pragma once

#include <fmt/format.h>

#include <cstdlib>

namespace neap::faults {

/// Prints "check failed: `check`: `detail`" and ends the process. Checks run inside the simulator's callbacks, through
/// which an exception could not unwind safely.
[[noreturn]] inline void fail_check(std::string_view check, std::string_view detail) {
  fmt::print(stderr, "check failed: {}: {}\n", check, detail);
  std::_Exit(EXIT_FAILURE);
}

}  // namespace neap::faults
