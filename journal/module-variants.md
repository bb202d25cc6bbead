# Three instruction set variants with the same bits

## Problem

One shared object must run at full speed on x86-64, v3 and v4 CPUs, never execute code above the CPU's level, and
compute the same bits on all of them. Measurements are from one AVX-512 host with g++ 12.2 and binutils 2.40; no second
CPU model was tested.

## Keeping variants apart

Each variant is partially linked with `--force-group-allocation`, and all its symbols but one are made local. A linker
script moves its `.init_array` to a section that `neap_get_module` runs on demand.

- With inline functions left global, the final link merged them: the test module printed 311 and 411 instead of 333 and
  444. The link order decides which copy survives.
- objcopy does not localize GNU unique symbols. `-fno-gnu-unique` worked, but clang-tidy rejects that option in the
  compile commands. Weakening and localizing in one objcopy pass silently left them global, which `SdkModuleLevel`
  caught. It now takes two passes, and the build checks the result.
- Microthread indexes follow the order of static initialization. `#ifdef __AVX2__` can change it, so the dispatcher
  compares a variant's names with the baseline's and uses the baseline if they differ.

## Math library

Debian 12 packages SLEEF only as a shared library, and has no `libopenlibm-dev`. musl's `libc.a` is packaged, links into
a shared object, and its float and double functions contain no FMA, CPUID, approximate reciprocal or x87 arithmetic
instruction. Modules link those objects and not libm, so any other math function is a link error.

Hashes of 10 million double results, with glibc's FMA code enabled and disabled through `GLIBC_TUNABLES`. Times are the
range of three alternating runs on a loaded host, so they show only that musl is not much slower.

| Function | glibc's bits | musl's bits | glibc, ns | musl, ns |
|---|---|---|---|---|
| exp | differ | equal | 9.7-11.5 | 4.2-6.8 |
| log | differ | equal | 8.7-10.1 | 5.4-8.2 |
| pow | differ | equal | 23.7-25.8 | 17.5-24.9 |
| sin | differ | equal | 16.8-19.3 | 7.6-12.8 |
| cbrt | equal | equal | 22.9-25.9 | 10.3-13.3 |

The digest of 18 expressions in float and double, at 20,000 arguments each, is equal in all three variants, with g++
12.2 and with clang 16, also when the user's flags are `-Ofast -march=native`.

## Wrong guess: `-ffp-contract=off` prevents fusion

g++ 12.2 still emits `vfmaddsub` for alternating additions and subtractions of products, and a loop of complex products
gave other bits in v3 and v4 than in the baseline.

| Option | Still fused? |
|---|---|
| v3 with `-mno-fma` | no |
| v4 with `-mno-fma`, with or without `-mno-avx512vl` | yes |
| v4 with `-fno-tree-slp-vectorize`, `-frounding-math` or `-fsignaling-nans` | yes |

So v3 is compiled with `-mno-fma`, at the cost of an emulated `std::fma`. The build disassembles each variant and omits
one that contains these instructions.

## Wrong guess: a static library fixes the result of a call

The optimizer evaluates calls with constant arguments itself. For `sinh`, 17 of 64 float results and 19 of 64 double
results differed from musl's. Unrolling and vectorization decide which arguments are constant, so variants could
disagree, although no such program was constructed. `-fno-builtin-sinh` fixed only the doubles, because `<cmath>` calls
`__builtin_sinhf`. A generated header now redirects those builtins, and both counts are 0. The cost is that
`pow(x, 2)` stays a call. The header is inactive with clang.
