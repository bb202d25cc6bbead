#pragma once

#include <chrono>

namespace neap {

using Duration = std::chrono::nanoseconds;

}  // namespace neap
