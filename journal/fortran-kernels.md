# C and Fortran kernels

## Problem

`neap_add_module` forced a C++ header on every language. A Fortran kernel with one `allocate` needed libgfortran: the shared library built and then
failed on the sites with "No such file", and the static one pulled in its I/O, signal and thread code.

## Equal bits

The plan was to compile Fortran three times, like C++. A probe with gfortran 12.2, `-O3 -ffp-contract=off`, showed two differences.

| Difference | Cause | Remedy |
|---|---|---|
| `z = exp(x)` calls `_ZGVbN2v_exp`, `_ZGVdN4v_exp` or `_ZGVeN8v_exp`, and x86-64-v4 gave other bits | gfortran includes glibc's vector declarations even without fast math | `-nostdinc`, with the path of the intrinsic modules restored |
| `max(x, y)` of two zeros has another sign with x86-64-v4, in over a third of 67 elements | gfortran treats `max` as commutative | No option |

Fortran also has no `-fno-builtin`, so the optimizer could evaluate `exp` of a constant in only some variants. `max(0d0, flow)` is in every hydrological
model, so Fortran is compiled once, for x86-64, and that object joins all three variants. This costs AVX in vectorizable Fortran loops. I did not
measure that cost. Omitting a variant only if it contains `maxpd` would recover little, since most kernels do.

## The runtime library

| Option | Outcome |
|---|---|
| Stubs for what `allocate` needs | `pack`, `reshape`, `trim` and `matmul` would still fail to link |
| All of `libgfortran.a` | Its error path refers to the I/O library, whose constructor makes forbidden system calls |
| **The archive, with its error and stop functions replaced** | They throw, so the task fails with the message |

`matmul` selects code by `__cpu_model`; a zeroed definition selects the baseline everywhere. The archive joins in the final link: in a variant, the fused
instructions of its unused complex `matmul` would make the build omit that variant. My first replacement missed the `_gfortrani_` aliases that the library
uses internally, and the link failed with duplicate symbols.

I/O statements are refused at build time. Discarding `write(*,*)` would be easy, but `write` to a string uses the same entry points and must work or fail.
