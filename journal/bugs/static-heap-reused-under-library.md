# Printing overwrote the data of a static local

**Found by** an independent test of the workers during the work on 0.4.0.

**Symptom.** After `sync_with_stdio(false)` in the initializer of a static local, printing overwrote a static table.

**Cause.** The function allocates the streams' buffers, which then came from the static heap. The end of the call undid those
allocations, while libstdc++ kept the pointers.

**Fix.** The worker replaces the function with one that leaves the streams synchronized. I thought that no other library pointer could remain, and
was wrong: see wcout-and-iword-outlive-call.md.

**Rejected.** Ordinary heap memory for the initializers of a call: `static auto* table = new Table` would then leak in every call.

**Test.** The `static_table` case of `test_standard_streams_carry_no_state` fails with the worker of a238824.
