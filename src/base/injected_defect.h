// Switches that break one safety rule each, to prove that the fault simulation's checks can fail.
//
// Only the test program simulate_defects has them: its build compiles the sources that use the macro a second time,
// with NEAP_WITH_DEFECTS defined. So use the macro in .cpp files only, and add each name to that program's tests.
#pragma once

#ifdef NEAP_WITH_DEFECTS

#include <cstdlib>
#include <string_view>

namespace neap {

inline bool is_defect_injected(std::string_view name) {
  static const char* const injected_name = std::getenv("NEAP_INJECTED_DEFECT");
  return injected_name != nullptr && name == injected_name;
}

}  // namespace neap

#define NEAP_HAS_DEFECT(name) ::neap::is_defect_injected(name)

#else

#define NEAP_HAS_DEFECT(name) false

#endif
