# N26: hot items with `write` slow down as writers are added

**Found by** the benchmarks before 0.1.0; see [hot-items.md](../hot-items.md).

**Symptom.** `neap bench hot-items --variant write` fell from 3,022 to 2,419 updates a second between 75 and 300 writers. Today's simulation
of such machines falls from 1,468 to 1,333, with the same number of updates. The output is right. Undeclared commutative writes
fell between 300 and 600 writers, and were not measured again.

**Cause.** Each update carries 32 KiB to the owner, whose link is full with 75 writers. More writers add only overhead to it: in the
simulation the busiest site receives 88 MB a round instead of 80.

**Status.** Open. It is a matter of speed, and no fix was tried.

**Workaround.** Use `accumulate` or range writes, whose throughput rises with the writers.

**Test.** `HotItemsKnownBug.CommutativeWritesAreNoSlowerWith300WritersThanWith75` is expected to fail.
