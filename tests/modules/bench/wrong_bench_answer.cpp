// Replaces the benchmark module, and gives a well-formed but wrong answer for the stencil.
#include <neap/neap.h>

void neap_main(neap::Context& context, const neap::Arguments& /*arguments*/) {
  context.emit_value("stencil", uint64_t{1});
}
