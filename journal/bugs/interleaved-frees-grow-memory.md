# Memory grows when interleaved chains free collection elements

N33. **Found by** a pipeline of 3 million elements, which had 198 MiB after 40 s; see [element-reclamation.md](../element-reclamation.md).

**Cause.** A freed element keeps its depth, and neighbours share a record only if their depths are evenly spaced. With n interleaved chains,
the depth rises by one every n indexes, so at best n elements share one.

**Why it has no general fix.** A later access must fail exactly if it is not deeper than the free. A program can encode any bit string in the
depths of its frees, and read each bit back through that rule, so no exact encoding is bounded. Rounding up fails race-free programs, and
rounding down hides races. Ranges with a stride would cover this one pattern; they change a stored type, and were not built.

A second design, on paper only, failed too. The stride must be guessed, and 64 chains in step also fit a stride of 63 for a while. A directory
holds only blocks of a collection, 256 for each doubling of the index, so each chain would still need a range in each block.

**Workaround.** Give each chain consecutive indexes, or use single items, which keep nothing.

**Status.** Open.

**Test.** `Reclamation.ElementsFreedByInterleavedChainsTakeConstantSpace` is an expected failure.
