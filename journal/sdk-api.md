# The SDK's API

## Problem

A microthread must be a plain typed function, with no serialization or registration code, and its index must be equal
in every instruction set variant. The examples were written before the API. The alternatives below were rejected on
paper; only the chosen one was built.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Which parameters are slots | Partial application: those that the creator leaves unbound | An `In<T>` wrapper: a function would be tied to one frame shape, and its body would unwrap every value |
| Results | A non-void function takes its result slot as an implicit first argument, for `spawn`, `create_frame` and `update` alike | Detecting an optional leading slot: ambiguous when the first parameter is a slot |
| Registration | Naming `spawn<f>` instantiates an inline variable whose initializer registers `f`; the name comes from `__PRETTY_FUNCTION__` | A macro or a list for each function: can be forgotten. A hash of the name: the ABI needs dense indexes, and static functions share names |
| Codec | Our own | cereal, which the runtime uses: modules must build with the standard library only, and need spans into the encoded bytes |
| Large tokens | A plain vector that is the whole value has no count, so the host copies straight from the caller's memory | A count prefix everywhere: one more copy |
| Output keys | Printable: integers padded to 20 digits | Big-endian bytes: shorter, but not valid in JSON or readable in errors |
| Real sums | Terms below 2^63 in a 128.128 fixed-point number, so 2^64 terms cannot overflow | Detecting overflow when deltas merge: whether an intermediate sum overflows depends on the order |

A frame with up to 512 bytes of arguments and 8 accesses is built on the stack. `SdkAllocation` counts zero
allocations in the module for a Fibonacci task.

## A bug in the first stencil example

A tile's step waited for halos from both neighbours, and nothing else. That looks complete, but the neighbours' step s
depends only on this tile's step s - 1, so this tile's step s + 1 could run before its step s. The mock host, which
runs the newest ready frame first, ran step 0 of a tile before its initialization and crashed on the absent item. The
fix is a third slot that the tile's own previous step fills; docs/programming.md points it out.
