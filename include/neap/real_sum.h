// A sum of real numbers that does not depend on their order. A client can include this header alone.
#pragma once

#include <array>
#include <cmath>
#include <cstdint>

#include "neap/detail/text.h"

namespace neap {
inline namespace sdk {

/// A 256-bit two's complement fixed-point number with 128 fraction bits. A term is truncated to a multiple of 2^-128,
/// and addition is exact. Terms are below 2^63 in magnitude, so 2^64 of them cannot overflow in any order.
struct RealSum {
  static constexpr int kFractionBits = 128;

  std::array<uint64_t, 4> limbs{};  ///< Little-endian.

  /// Throws std::domain_error if `term` is NaN or its magnitude is at least 2^63.
  static RealSum from_double(double term) {
    if (std::isnan(term) || std::abs(term) >= 0x1p63) {
      internal::throw_error<std::domain_error>("a RealSum term must be below 2^63 in magnitude, but is ", term);
    }
    RealSum sum;
    double remainder = std::abs(term);
    for (size_t limb = 3; limb-- > 0;) {  // Every operation is exact.
      sum.limbs[limb] = static_cast<uint64_t>(remainder);
      remainder = (remainder - static_cast<double>(sum.limbs[limb])) * 0x1p64;
    }
    return term < 0 ? sum.get_negation() : sum;
  }

  /// Returns the nearest double, with ties to even.
  double to_double() const {
    const auto magnitude = is_negative() ? get_negation().limbs : limbs;
    size_t top = 3;
    while (top > 1 && magnitude[top] == 0) {
      --top;
    }
    Uint128 leading_bits = Uint128{magnitude[top]} << 64 | magnitude[top - 1];
    for (size_t limb = 0; limb + 1 < top; ++limb) {
      leading_bits |= magnitude[limb] != 0 ? 1U : 0U;  // The sticky bit breaks ties.
    }
    const double value = std::ldexp(static_cast<double>(leading_bits), 64 * static_cast<int>(top - 1) - kFractionBits);
    return is_negative() ? -value : value;
  }

  /// Throws std::overflow_error, and keeps the old value, if the result does not fit.
  RealSum& operator+=(const RealSum& other) {
    RealSum sum;
    Uint128 carry = 0;
    for (size_t limb = 0; limb < limbs.size(); ++limb) {
      carry = (carry >> 64) + limbs[limb] + other.limbs[limb];
      sum.limbs[limb] = static_cast<uint64_t>(carry);
    }
    if (is_negative() == other.is_negative() && is_negative() != sum.is_negative()) {
      internal::throw_error<std::overflow_error>("a RealSum must stay below 2^127 in magnitude");
    }
    return *this = sum;
  }
  RealSum& operator+=(double term) { return *this += from_double(term); }

  bool operator==(const RealSum&) const = default;

 private:
  using Uint128 = __uint128_t;

  bool is_negative() const { return limbs[3] >> 63 != 0; }

  RealSum get_negation() const {
    RealSum negation;
    bool has_borrow = false;
    for (size_t limb = 0; limb < limbs.size(); ++limb) {
      negation.limbs[limb] = has_borrow ? ~limbs[limb] : -limbs[limb];
      has_borrow = has_borrow || limbs[limb] != 0;
    }
    return negation;
  }
};

}  // namespace sdk
}  // namespace neap
