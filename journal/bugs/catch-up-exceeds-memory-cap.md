# `--memory` did not bound the catch-up of a durable shard

A documented limit at 7f9a980, which the independent review listed as a bug. It is partly fixed.

**Symptom.** A site with a cap of 128 MiB reached 290 MiB when it received a shard with a result of 256 MiB.

**Cause.** A snapshot was written in one LMDB transaction, which holds a copy of all its values in memory.

**Fix.** A copy that replaces none on the disk is written in transactions of 8 MiB, with its position last. That covers a new follower and the
close of a recomputable shard. At a start, the records of a shard without a position are erased, so a copy is still whole or absent.

**Open, and not attempted.** The differences to an older copy on the disk must replace it atomically, and still take one transaction. Frames, item
entries and values under 2 KiB are not spilled. A site still exits if its spill file cannot grow or a disk write fails, and a leave still waits
while its successors are full.

**Tests.** `tests/cluster/test_large_shards.py`: the first test fails at 7f9a980, and the second shows the small values and is expected to fail.
`BulkWorkTest.CopyThatLacksItsLastTransactionIsErasedAtTheNextStart`. Half of the fault seeds have transactions of 1 KiB.
