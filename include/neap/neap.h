// The Neap SDK. A program includes this header and defines neap_main; see docs/programming.md.
#pragma once

#include "neap/arguments.h"  // IWYU pragma: export
#include "neap/context.h"    // IWYU pragma: export

/// The program's first microthread, which every module defines.
void neap_main(neap::Context& context, const neap::Arguments& arguments);
