// Permits the compiler to reorder a sum: with OpenMP, or with USES_ATTRIBUTE in a way that no option overrides.
#include <neap/neap.h>

#if defined(USES_ATTRIBUTE) && !defined(__clang__)
[[gnu::optimize("fast-math")]]
#endif
float sum_terms(const float* terms, size_t count) {
  float sum = 0;
#if !defined(USES_ATTRIBUTE)
#pragma omp simd reduction(+ : sum)
#elif defined(__clang__)
#pragma clang loop vectorize(enable)
#endif
  for (size_t index = 0; index < count; ++index) {
    sum += terms[index];
  }
  return sum;
}

void neap_main(neap::Context& context, const neap::Arguments& /*arguments*/) {
  std::vector<float> terms(100'000);
  for (size_t index = 0; index < terms.size(); ++index) {
    terms[index] = 1 / static_cast<float>(index + 1);
  }
  context.print(sum_terms(terms.data(), terms.size()));
}
