#pragma once

#include <cstdint>

namespace neap::faults {

/// While it exists, about a third of the parameters of parameters/table.h have random values within their ranges, and
/// most pools count as large. The scenario draws those that are per site.
class RandomParameters {
 public:
  explicit RandomParameters(uint64_t seed);
  RandomParameters(const RandomParameters&) = delete;
  RandomParameters& operator=(const RandomParameters&) = delete;
  ~RandomParameters();
};

}  // namespace neap::faults
