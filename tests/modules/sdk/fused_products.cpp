// Prints a digest of std::fma on operands whose results overflow, underflow, cancel or lie near a tie.
#include <neap/neap.h>

#include "fused_products.h"

void neap_main(neap::Context& context, const neap::Arguments& /*arguments*/) {
  context.print(digest_fused_products<float>(), " ", digest_fused_products<double>());
}
