#pragma once

#include <cmath>
#include <initializer_list>
#include <random>

#include "platform/event_loop.h"

namespace neap::faults {

/// Draws the choices of a scenario. It is apart from the simulator's generator, so that a change in the product's use
/// of randomness leaves a seed its cluster and its workloads.
class RandomSource {
 public:
  explicit RandomSource(uint64_t seed) : generator_(seed) {}

  uint64_t draw_bits() { return generator_(); }
  size_t draw_index(size_t count) { return draw_bits() % count; }
  /// The range is closed.
  uint32_t draw_count(uint32_t minimum, uint32_t maximum) { return minimum + draw_index(maximum - minimum + 1); }
  bool draw_chance(double probability) { return draw_fraction() < probability; }

  /// Each order of magnitude in the range is equally likely.
  Duration draw_duration(Duration minimum, Duration maximum) {
    return std::chrono::round<Duration>(minimum * std::pow(1.0 * maximum / minimum, draw_fraction()));
  }

  template <class Value>
  Value draw_value(std::initializer_list<Value> values) {
    return values.begin()[draw_index(values.size())];
  }

 private:
  double draw_fraction() { return std::ldexp(static_cast<double>(draw_bits() >> 11U), -53); }

  std::mt19937_64 generator_;
};

}  // namespace neap::faults
