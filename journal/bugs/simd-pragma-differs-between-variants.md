# Vectorization pragmas made the variants compute different sums

**Found by.** The independent test of memory and workers at 7f9a980.

**Symptom.** A sum under `#pragma omp simd reduction` or `[[gnu::optimize("fast-math")]]` depended on the vector width.

**Cause.** `neap_add_module` did not override the OpenMP options, and no option overrides the other pragmas and
attributes.

**Fix.** OpenMP is turned off. The build searches the preprocessed sources for the others, so it also finds those in
headers and macros, and then keeps only the x86-64 variant. A refusal would have broken such builds. It costs one more
preprocessor run for each source. A module must be rebuilt to get it.

**Test.** `SdkArithmeticLevel.SumsThatMayBeReorderedEqualTheBaseline` fails without the fix.
