// A loop that GCC 12.2 vectorizes with fused multiply-add instructions despite -ffp-contract=off.
#include <neap/neap.h>

#include "digest.h"

[[gnu::noinline]] void multiply_complex(double* __restrict product, const double* a, const double* b, size_t count) {
  for (size_t i = 0; i < count; ++i) {
    product[2 * i] = a[2 * i] * b[2 * i] - a[2 * i + 1] * b[2 * i + 1];
    product[2 * i + 1] = a[2 * i] * b[2 * i + 1] + a[2 * i + 1] * b[2 * i];
  }
}

void neap_main(neap::Context& context, const neap::Arguments& /*arguments*/) {
  std::vector<double> factors(2000);
  for (size_t index = 0; index < factors.size(); ++index) {
    factors[index] = std::sqrt(index);
  }
  std::vector<double> products(1000);
  multiply_complex(products.data(), factors.data(), factors.data() + 1000, 500);
  context.print(compute_digest(products));
}
