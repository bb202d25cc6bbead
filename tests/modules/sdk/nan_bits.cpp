// Prints a digest of the bits of results whose operands are two different NaNs. Argument: the element count.
#include <neap/neap.h>

#include <cmath>

#include "digest.h"

[[gnu::noinline]] void combine_values(float* results, const float* left, const float* right, size_t count) {
  for (size_t index = 0; index < count; ++index) {
    results[index] = left[index] * right[index] + left[index];
  }
}

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  std::vector<float> results(arguments.get(0, 37U));
  const std::vector<float> left(results.size(), NAN);
  const std::vector<float> right(results.size(), -NAN);
  combine_values(results.data(), left.data(), right.data(), results.size());
  context.print(compute_digest(results));
}
