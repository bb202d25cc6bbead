// Seeded numbers that are the same everywhere. The standard specifies its engines, but not its distributions.
#pragma once

#include <cstdint>
#include <random>

namespace flood {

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
