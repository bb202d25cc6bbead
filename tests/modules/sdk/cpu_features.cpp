#include <neap/neap.h>

void neap_main(neap::Context& context, const neap::Arguments& /*arguments*/) {
  context.print(__builtin_cpu_supports("avx2"));
}
