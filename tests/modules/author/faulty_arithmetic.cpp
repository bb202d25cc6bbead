// A library for LD_PRELOAD that changes floating-point results: it sets the MXCSR bits in the variable MXCSR_BITS.
#include <xmmintrin.h>

#include <cstdlib>

namespace {

[[gnu::constructor]] void set_mxcsr_bits() {
  if (const char* bits = ::secure_getenv("MXCSR_BITS")) {
    _mm_setcsr(_mm_getcsr() | static_cast<unsigned>(std::strtoul(bits, nullptr, 0)));
  }
}

}  // namespace
