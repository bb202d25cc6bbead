// The values that clients and tasks write to named items.
#pragma once

#include <string>

namespace named_value {

/// Returns a value that consists of repetitions of the unique `label`, which has no spaces or semicolons. `random`
/// selects a size that travels in a grant, in one chunk or, rarely, in several.
inline std::string make_value(const std::string& label, uint64_t random) {
  const size_t min_bytes = random % 64 == 0 ? 270'000 : (random % 4 == 0 ? 5000 : 0);
  std::string value = label + ';';
  while (value.size() < min_bytes) {
    value += value;
  }
  return value;
}

/// Returns the label and the size of `value`. Different results of make_value(), and mixtures of them, differ in it.
inline std::string summarize_value(std::string_view value) {
  const size_t period = value.find(';') + 1;
  const bool is_intact = period > 0 && value.substr(period) == value.substr(0, value.size() - period);
  return std::string(value.substr(0, period)) + (is_intact ? std::to_string(value.size()) : "corrupt");
}

}  // namespace named_value
