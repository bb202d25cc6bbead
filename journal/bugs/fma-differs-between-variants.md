# std::fma gave other bits without AVX-512

**Found by.** The independent test of memory and workers at 7f9a980.

**Symptom.** Results that underflow differed between the x86-64-v4 variant and the others.

**Cause.** musl 1.2.3's `fma` loses the sign of a product that rounds to zero if the addend is 0, and its `fmaf` rounds
a subnormal result twice.

**Fix.** src/sdk/fma.cpp handles the first case before it calls musl, and computes `fmaf` in `double` with rounding to
odd. A module must be rebuilt to get it.

**Test.** `SdkArithmeticLevel.FusedProductsEqualThoseOfTheSystemLibrary` compares 800,000 results with glibc's at each
level, and fails without the fix.
