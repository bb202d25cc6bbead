#pragma once

#include <string_view>

namespace neap {

/// Prints the violated invariant with its source location and aborts the process.
[[noreturn]] void fail_assertion(std::string_view condition, std::string_view file, int line);

}  // namespace neap

/// States an invariant. It stays on in release builds: a crashed site costs time, a corrupt one gives wrong answers.
#define NEAP_ASSERT(condition) \
  (__builtin_expect(static_cast<bool>(condition), 1) ? void() : ::neap::fail_assertion(#condition, __FILE__, __LINE__))
