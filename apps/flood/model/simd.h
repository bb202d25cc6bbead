// The widest vectors of the translation unit's instruction set. The functions have internal linkage, because the linker
// could otherwise select their AVX-512 copies for callers on every CPU.
#pragma once

#include <immintrin.h>

#include <cstdint>

namespace flood::simd {

#if defined(__AVX512F__)
using Floats = float __attribute__((vector_size(64)));
static inline Floats sqrt(Floats values) { return _mm512_maskz_sqrt_ps(0xffff, values); }
#elif defined(__AVX2__)
using Floats = float __attribute__((vector_size(32)));
static inline Floats sqrt(Floats values) { return _mm256_sqrt_ps(values); }
#else
using Floats = float __attribute__((vector_size(16)));
static inline Floats sqrt(Floats values) { return _mm_sqrt_ps(values); }
#endif

using Integers = int32_t __attribute__((vector_size(sizeof(Floats))));
using Words = uint32_t __attribute__((vector_size(sizeof(Floats))));
using HalfWords = uint16_t __attribute__((vector_size(sizeof(Floats) / 2)));
constexpr int kLaneCount = sizeof(Floats) / sizeof(float);

template <typename Vector>
static inline Vector cast_bits(auto values) {
  return __builtin_bit_cast(Vector, values);
}

template <typename Vector = Floats>
static inline Vector load(const void* source) {
  Vector values;
  __builtin_memcpy(&values, source, sizeof(values));
  return values;
}

static inline void store(void* destination, auto values) { __builtin_memcpy(destination, &values, sizeof(values)); }

static inline Floats to_floats(Integers values) { return __builtin_convertvector(values, Floats); }
static inline Integers truncate(Floats values) { return __builtin_convertvector(values, Integers); }

template <typename Vector>
static inline Vector min(Vector first, Vector second) {
  return first < second ? first : second;
}

template <typename Vector>
static inline Vector max(Vector first, Vector second) {
  return first > second ? first : second;
}

/// Require that one of the two is positive or +0. They compare the bits as integers, for which AMD cores have twice as
/// many execution units.
static inline Floats min_positive(Floats first, Floats second = Floats{}) {
  return cast_bits<Floats>(min(cast_bits<Integers>(first), cast_bits<Integers>(second)));
}
static inline Floats max_positive(Floats first, Floats second = Floats{}) {
  return cast_bits<Floats>(max(cast_bits<Integers>(first), cast_bits<Integers>(second)));
}

/// Clamps `values` to the range from min(lower, 0) to max(upper, 0).
static inline Floats clamp_around_zero(Floats values, Floats lower, Floats upper) {
  const Words negative_limit = max(cast_bits<Words>(lower), Words{} + 0x8000'0000);
  return cast_bits<Floats>(min(cast_bits<Words>(min_positive(values, max_positive(upper))), negative_limit));
}

static inline uint32_t reduce_max(Words values) {
  uint32_t result = 0;
#pragma GCC unroll 1  // A fully unrolled loop is not vectorized.
  for (int lane = 0; lane < kLaneCount; ++lane) {
    result = max(result, values[lane]);
  }
  return result;
}

static inline Words extend(HalfWords values) {
  // g++ 12 splits __builtin_convertvector in two.
#if defined(__AVX512F__)
  return cast_bits<Words>(_mm512_maskz_cvtepu16_epi32(0xffff, cast_bits<__m256i>(values)));
#elif defined(__AVX2__)
  return cast_bits<Words>(_mm256_cvtepu16_epi32(cast_bits<__m128i>(values)));
#else
  return __builtin_convertvector(values, Words);
#endif
}

/// Returns a bit for each lane in which `first` is greater than `second`.
static inline unsigned find_greater_lanes(Integers first, Integers second) {
#if defined(__AVX512F__)
  return _mm512_cmpgt_epi32_mask(cast_bits<__m512i>(first), cast_bits<__m512i>(second));
#elif defined(__AVX2__)
  return _mm256_movemask_ps(cast_bits<Floats>(first > second));
#else
  return _mm_movemask_ps(cast_bits<Floats>(first > second));
#endif
}

static inline bool is_any_set(Integers flags) { return find_greater_lanes(Integers{}, flags) != 0; }

/// Returns `values * factor + term`. `factor` is a power of two, so a fused operation rounds like the two separate
/// ones.
static inline Floats add_exact_product(Floats values, float factor, Floats term) {
#if defined(__AVX512F__)
  return _mm512_fmadd_ps(values, Floats{} + factor, term);
#else
  return values * factor + term;
#endif
}

}  // namespace flood::simd
