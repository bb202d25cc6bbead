#include "worker/process/arithmetic_check.h"

#include <fmt/core.h>

#include <array>
#include <bit>
#include <cmath>
#include <limits>

#include "worker/module_loader.h"

namespace neap {
namespace {

constexpr size_t kLaneCount = 64;
constexpr int kRoundCount = 256;
/// Computed independently, with NumPy. IEEE 754 defines the result of every operation below.
constexpr uint64_t kExpectedDigest = 0x8f4c3c251d1b57c;

/// Exercises the five basic operations and subnormal numbers. The caller's target sets the vector width.
template <class Real, class Bits>
[[gnu::always_inline]] inline uint64_t compute_digest() {
  const volatile Real seed = 3;  // Keeps the compiler from evaluating the test.
  std::array<Real, kLaneCount> values{};
  for (size_t lane = 0; lane < kLaneCount; ++lane) {
    values[lane] = static_cast<Real>(lane + 1) / seed;
  }
  uint64_t digest = 0;
  for (int round = 0; round < kRoundCount; ++round) {
    for (Real& value : values) {
      constexpr Real kMinNormal = std::numeric_limits<Real>::min();
      const Real subnormal = kMinNormal / (value + 2);
      value = std::sqrt(value * value + 5) - subnormal / kMinNormal;
    }
    for (const Real value : values) {
      digest = digest * 1000003 + std::bit_cast<Bits>(value);
    }
  }
  return digest;
}

[[gnu::always_inline]] inline uint64_t compute_combined_digest() {
  return compute_digest<float, uint32_t>() ^ compute_digest<double, uint64_t>();
}

[[gnu::target("avx2")]] uint64_t compute_v3_digest() { return compute_combined_digest(); }
[[gnu::target("avx512f,avx512vl,avx512dq")]] uint64_t compute_v4_digest() { return compute_combined_digest(); }

void check_digest(const char* level_name, uint64_t digest) {
  if (digest != kExpectedDigest) {
    throw std::runtime_error(
        fmt::format("{} arithmetic failed the known-answer test (digest {:016x}, expected {:016x}), so this machine "
                    "runs no frames; it can still store data as a site with --workers 0",
                    level_name, digest, kExpectedDigest));
  }
}

}  // namespace

void check_arithmetic() {
  check_digest("x86-64", compute_combined_digest());
  if (get_cpu_level() >= 3) {
    check_digest("x86-64-v3", compute_v3_digest());
  }
  if (get_cpu_level() >= 4) {
    check_digest("x86-64-v4", compute_v4_digest());
  }
}

}  // namespace neap
