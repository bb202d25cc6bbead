// Switches that break one safety rule each, to prove that the fault simulation's checks can fail.
//
// Only the test program simulate_defects has them: its build compiles the sources that use the macro a second time,
// with NEAP_WITH_DEFECTS defined. So use the macro in .cpp files only, and add each name to that program's tests.
#pragma once

#ifdef NEAP_WITH_DEFECTS

#include <cstdlib>
#include <functional>
#include <string_view>

#include "base/buffer.h"

namespace neap {

/// If set, it decides each use of a switch instead of the environment, so that a test can inject a single error.
inline std::function<bool(std::string_view name)> select_injected_defect;

inline bool is_defect_injected(std::string_view name) {
  if (select_injected_defect) {
    return select_injected_defect(name);
  }
  static const char* const injected_name = std::getenv("NEAP_INJECTED_DEFECT");
  return injected_name != nullptr && name == injected_name;
}

inline void falsify_if_injected(std::string_view name, Buffer& value) {
  if (!value.empty() && is_defect_injected(name)) {
    value = Buffer::copy_from(value.as_span());
    *value.get_mutable_data() ^= std::byte{1};
    value.add_checksums();
    value.update_checksums(0, 1, true);
  }
}

}  // namespace neap

#define NEAP_HAS_DEFECT(name) ::neap::is_defect_injected(name)
/// Replaces the Buffer `value` by a wrong one with valid checksums.
#define NEAP_DEFECT_FALSIFIES(name, value) ::neap::falsify_if_injected(name, value)

#else

#define NEAP_HAS_DEFECT(name) false
#define NEAP_DEFECT_FALSIFIES(name, value)

#endif
