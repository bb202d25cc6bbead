// Correctly rounded fma and fmaf, which equal the instruction of x86-64-v4. Those of musl 1.2.3 err on underflow.
#include <bit>
#include <cstdint>

extern "C" double neap_musl_fma(double x, double y, double z);

extern "C" double neap_fma(double x, double y, double z) {
  // musl would add `z` to the rounded product, which loses the sign of one that underflows to zero.
  return z == 0 && x != 0 && y != 0 ? x * y : neap_musl_fma(x, y, z);
}

// The product is exact as a double. The sum is rounded to odd, so that the second rounding is correct.
extern "C" float neap_fmaf(float x, float y, float z) {
  const double product = double{x} * y;
  const double sum = product + z;
  const double rounded_z = sum - product;
  const double error = (product - (sum - rounded_z)) + (z - rounded_z);
  auto bits = std::bit_cast<uint64_t>(sum);
  if (__builtin_islessgreater(error, 0) != 0 && bits % 2 == 0) {
    bits = (error > 0) == (sum > 0) ? bits + 1 : bits - 1;
  }
  return static_cast<float>(std::bit_cast<double>(bits));
}
