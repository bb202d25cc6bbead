// A module that must not build.
#include <neap/neap.h>

void neap_main(neap::Context& context, const neap::Arguments& /*arguments*/) { context.print(__builtin_ia32_rdtsc()); }
