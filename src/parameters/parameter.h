// The declaration of a tuning parameter. The headers of this directory are the sections of one table (table.h).
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/duration.h"

/// Declares the variable `name`, of type Duration, double, int, uint32_t or size_t. Its value affects only speed, and
/// sites may differ in it. It is set before a site starts, to a value from `minimum` to `maximum`; the fault simulation
/// draws from the same range. table.cpp defines this macro so that it also registers the name.
#ifndef NEAP_PARAMETER
#define NEAP_PARAMETER(type, name, default_value, minimum, maximum) inline type name = default_value
#endif

namespace neap::parameters {

using namespace std::chrono_literals;

inline constexpr size_t kKibibyte = size_t{1} << 10U;
inline constexpr size_t kMebibyte = size_t{1} << 20U;
inline constexpr size_t kGibibyte = size_t{1} << 30U;

}  // namespace neap::parameters
