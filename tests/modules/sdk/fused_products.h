#pragma once

#include <cmath>
#include <random>

#include "digest.h"

template <class T>
uint64_t digest_fused_products() {
  using Limits = std::numeric_limits<T>;
  std::mt19937 random(1);
  const auto draw_integer = [&](int count) { return static_cast<int>(random() % count); };
  // With few significant bits, many sums lie near a tie.
  const auto draw_number = [&](int exponent) {
    const T low_bit = std::ldexp(T{1}, -draw_integer(Limits::digits));
    const T significand = 1 + static_cast<T>(draw_integer(3) - 1) * low_bit;
    return std::ldexp(draw_integer(2) == 0 ? significand : -significand, exponent);
  };
  std::vector<T> results;
  for (const int exponent : {Limits::min_exponent - Limits::digits, Limits::min_exponent, 0, Limits::max_exponent}) {
    for (int count = 0; count < 100'000; ++count) {
      const T x = draw_number(exponent / 2);
      const T y = draw_number(exponent / 2 + draw_integer(8) - 4);
      const T z = draw_number(exponent + draw_integer(3 * Limits::digits) - 3 * Limits::digits / 2);
      const T result = std::fma(x, y, z);
      results.push_back(std::isnan(result) ? 0 : result);
    }
  }
  return compute_digest(results);
}
