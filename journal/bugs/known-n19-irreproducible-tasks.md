# N19: a task's result can depend on more than its inputs

**Found by** the list of documented limits at 7f9a980. Each part lets an output differ from one machine's with no error.

## Fixed

| Part | Cause | Fix | Test |
|---|---|---|---|
| Memory that an initializer maps | Only the module's segments and its `malloc` blocks were restored after a call | The worker replaces `mmap` and its relatives. Anonymous mappings made while a module loads come from the static heap | `test_memory_that_an_initializer_maps_carries_no_state` |
| Clang's constant folding | `<cmath>` calls `__builtin_log10f` and the like, which Clang evaluates with other bits than musl: 14 of 200 arguments | `opaque_math.h` redirects those builtins for Clang too | `SdkNativeMath.ClangFoldsNoCall` |
| `dlsym` of a refused function | The inspection sees only imports | `dlsym` and `dlvsym` are refused imports | `ModuleInspectionTest` |
| A slow `static` initializer | See kept-initializer-side-effect.md | | |
| State of the C and C++ libraries | It outlived a call | It is reset for each call, or its functions are refused | tests/cluster/test_worker_reuse.py |

**Cost.** A module that imports `dlsym` no longer loads. An initializer's mapping is never returned to the kernel, has no guard
pages, and cannot be made executable. A module that Clang built must be rebuilt. A module that makes system calls itself, or parses
glibc's symbol table, still gets around the first and third fix; none does so by accident.

## No fix is possible

P3 excludes these programs, since they have no single result that a cluster could reproduce.

- **A `commutative` write whose order matters.** The declaration asks for arrival order, which differs between two runs on one
  machine too. Whether two functions commute in all reachable states is undecidable. `Write<T>` gives a fixed order.
- **Uninitialized memory.** Reading it is undefined behavior, so each variant may be compiled to another value. Zeroing the heap
  and the stack would hide most cases from `--check`, and still leave registers and dead stores. Neither was tried again; see
  module-state.md.
- **Addresses as data.** A task's items are mapped wherever its site has room, and the libraries' addresses depend on the machine.
  Turning off address space randomization would change neither.

## Open: the bits of a NaN

**Status.** Open.

With two NaN operands, x86 returns the first, and the compiler orders the operands of a sum or product differently in each
variant. `a * b + a` gave three different arrays at three levels. Text output already prints every NaN as `nan`, so only a program that
emits a NaN in binary, or branches on its sign, is affected.

Canonicalizing floats when a task returns would miss the branch and untyped bytes, and would destroy payloads that a program
only copies. g++ 12 has no option that keeps the order of operands. What remains is to run only the x86-64 variant on all
machines, which takes AVX from every program for the sake of those that emit NaNs. That was not done.

**Test.** `SdkKnownBug.NanBitsEqualTheBaseline`, expected to fail.
