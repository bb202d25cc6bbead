// Seeded numbers that are the same everywhere. The standard specifies its engines, but not its distributions.
#pragma once

#include <bit>
#include <cstdint>
#include <random>

namespace flood {

/// Returns a value in [0, 1) to add before truncating an amount of the round that starts at `start_s`. With a constant,
/// equal rounds would have equal rounding errors, which add up.
inline double compute_rounding_offset(double start_s) {
  constexpr uint64_t kGoldenRatio = 0x9E3779B97F4A7C15;
  auto bits = std::bit_cast<uint64_t>(start_s);
  for (int iteration = 0; iteration < 3; ++iteration) {
    bits = (bits ^ bits >> 32) * kGoldenRatio;
  }
  return static_cast<double>(bits >> 44) * 0x1p-20;
}

class RandomStream {
 public:
  enum class Purpose : uint8_t { kTerrain, kStormTracks, kMember };

  RandomStream(uint64_t seed, Purpose purpose, uint64_t index = 0) {
    std::seed_seq sequence{seed, seed >> 32, static_cast<uint64_t>(purpose), index};
    engine_.seed(sequence);
  }

  /// Returns a value in [0, 1).
  double draw_uniform() { return static_cast<double>(engine_() >> 11) * 0x1p-53; }

  /// Returns a value in (-1, 1) with a triangular distribution.
  double draw_triangular() {
    const double first = draw_uniform();
    return first - draw_uniform();
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace flood
