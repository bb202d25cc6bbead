# Making a task a function of its inputs

## Problem

An independent check got wrong outputs with exit code 0 from a global counter and from uninitialized memory, and `--check`
passed both. A module could read the uptime, its process id and `AT_RANDOM`. Every crash restarted a valid program with
`{double, bool}` elements, because a replay wrote other padding bytes.

## Global variables

Only the last option was built.

| Option | Verdict |
|---|---|
| A new process for each task | 8.8 ms, against 0.25 µs for a fused call. |
| Refuse writable symbols when linking | A `const std::vector` is writable too. Existing modules stay unchecked. |
| Make the data read-only after loading | Fails on `static const` locals, and on copying a constant `shared_ptr`. |
| Compare after each call, and fail the program | The first plan. The flood module of 0.1.0 has static buffers, so stored programs would need an exemption, and it would cover every impure module of that version. |
| **Undo each call's changes** | No exemption and no compiler support. The old flood module just constructs and destroys its buffers in each task. |

The pages are read-only until a write faults, so a module that writes no global pays for no comparison. The worker replaces
`malloc`, because the elements of a global vector are state too: what initializers allocate comes from a heap that is
tracked in the same way. Undoing an insertion into a global map leaks its node. Freeing all of a call's blocks would also
free caches that libstdc++ creates on first use, so the worker counts the bytes and is replaced at 256 MiB.

A suspended call's changed pages are copied aside. Unwinding and replaying it instead would be quadratic in its accesses.

### Static locals

Keeping results gave wrong answers, and was later removed: see bugs/kept-initializer-side-effect.md.

`static const int first = argument;` is state, and `static const auto table = compute_table();` is not, but both compile to
the same guard calls. Keeping every result leaks the first. Keeping none repeats a table's computation in each task. So a
result is kept only after its repetitions have cost 10 ms and have all changed memory in the same way. A slow initializer
whose argument changes later still leaks. For `--check`, one run keeps results at once and the others only after 1 s.

A pure value whose unused bytes vary is never kept, which is slow but right; the program's log then says what to do. In
1,000 tasks, a table of 100,000 padded structs was built 9 or 10 times, and a hash map 3 or 4 times. A small `std::regex`
was built 415 times, and by every task if the tasks suspended.

### Several threads in one task

`running_call` and `allocation_policy` are thread-local, and freeing a static block outside an initializer does nothing.
A further thread needs its own signal stack, a `ModuleCodeScope`, the call's allocation policy (with its byte count added to
the call's), and its thread-local block as a compared region. `ModuleState::handle_write_fault`, `add_destructor` and the span
from `begin_initializer` to `end_initializer` then need one recursive lock, and no result may be kept while other threads run.

## Uninitialized memory

Zeroing every allocation would cost a pass over each task's scratch memory, 4 MiB for a flood task, and would miss the
stack. So only `--check` fills memory. Comparing two whole runs would not name the task, and would miss item bytes that
reach no output but break a replay, so it compares each task's effects. It uses the bytes 0, 0x47 and 0xff: the usual 0xa5
is a tiny float that a sum absorbs, a NaN can be ignored by a maximum, and two nonzero bytes are the same `bool`.
Address space randomization changes neither the order of heap blocks nor the low bits of a stack address, so both are
varied explicitly.

Its first finding was a bug of this change. The flood's row buffers had moved from a static mapping to the heap, on the
wrong guess that "values left from earlier rounds" meant any values, and three large runs still gave equal output. But the
kernels multiply stale values by 0, so a NaN reached a tile's state. Each task now zeroes the buffers that it uses.

## Padding

| Option | Verdict |
|---|---|
| Refuse padded types | Valid programs would stop compiling. |
| Checksums that skip padding | Every item would carry a mask, to every place that hashes or compares it. |
| Zero the heap, and compile with `-ftrivial-auto-var-init=zero` | All programs pay, and a register's garbage can still be stored. Modules of 0.1.0 get the zeroed heap. |
| **The SDK zeroes padding when the task returns** | Types with no padding pay nothing. |

Clang 16 has no `__builtin_clear_padding`, so a mask is built with `__builtin_dump_struct`. Neither covers an empty
`std::optional`, which needs structured bindings. The first test of whether those compile, a deleted conversion, accepted
anonymous structs in g++ and base classes in Clang. Bindings are now used only on structs known to hold an optional or a variant.

## What the sandbox allowed

| Source | Now |
|---|---|
| `sysinfo`: uptime, load and memory, which also chose `qsort`'s algorithm | Constants |
| `getpid`, `gettid`, which `abort` needs | Constants; `tgkill` is translated |
| `AT_RANDOM`, and the user and CPU entries of the auxiliary vector | The bytes are zeroed, and `getauxval` is refused |
| `futex` with an absolute timeout is a clock; its priority-inheriting commands store the thread id | Forbidden |
| `mmap` of a standard stream | Forbidden |
| `getcpu` through the vDSO or rseq, `mallinfo`, `malloc_usable_size`, glibc's CPU features | The imports are refused |
| `sysconf` of cache sizes | 0 |
| `__builtin_cpu_supports`, whose `cpuid` is in libgcc; `xgetbv`, `lsl`, x87 transcendental instructions | Refused when linking |
| The vDSO's clocks; `sched_yield`, relative waits, signal masks | Unchanged: the first fault, and the others return no data of the machine |

A module that searches for them can still find the true thread id in glibc's structures.

## Costs

**One host**, with a load of about 28 on 32 cores and no instruction counter. CPU time of `--local --workers 1`, in
alternating runs. The last four rows are differences from the same program with no variable, over a million calls.

| Workload | 0.1.0 | Now |
|---|---|---|
| Fibonacci of 30: 4.0 million nearly empty fused calls; five runs | 0.89 to 1.03 s | 0.99 to 1.16 s |
| Flood, 647 tasks on nine tiles of 760² cells; three runs | 16.5 to 19.5 s | 17.5 to 19.3 s |
| Its page faults | 108,400 | 107,300 |
| Its worker's profile samples outside the module; two shorter runs | 2.6 and 3.1% | 3.9 and 2.7% |
| The flood module of 0.1.0, with equal output | | 18.6 to 19.3 s; 108,700 faults |
| A call that changes a global | | 0.5 µs more |
| A call that changes a `thread_local` | | 0.1 µs more |
| A call that initializes a `static const` number | | 0.6 µs more |
| A call that fills a `static` vector | | 0.9 µs more |

A fused call costs about 27 ns more by the means, although a profile gives `ModuleState::run_call` only 1.9%, or 5 ns.
The flood's times are too noisy to show a cost of 1%, and precede the zeroing of its row buffers, which are still in a huge
page. With it, three profiles of a worker with tasks of about 24 ms have 0.27 to 0.31% of their samples in `memset`, and 0.23
to 0.32% in allocation and `ModuleState`. Both include what 0.1.0 spent there. Zeroing padding and `--check` were not timed.
