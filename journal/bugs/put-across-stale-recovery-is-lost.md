# A large put that spanned a recovery from stale copies destroyed its item

**Found by** the independent test of the fix for [a put across a recovery](put-across-recovery-is-lost.md).

**Symptom.** A put of over 64 MiB outlasted `neap recover --accept-stale-data`, which lost no shard. It exited 0, and then `get` failed with "a chunk is missing".

**Cause.** A stale shard lacked chunks that it had acknowledged. Only a reset ended the open uploads, and only a lost shard causes a reset.

**Fix.** A catalog shard ends its open uploads when the view shows a further excluded site or replacement of the voters. The put fails, and the old value stays.

A recovery that has a quorum and excludes no site leaves no such trace, but its old disks [cause a reset](stale-recovery-drops-program-inputs.md).

**Cost.** Such a put also fails if no chunk was lost. Each catalog shard of a recovered cluster has one more record.

**Test.** `StaleUpload.FailsAndKeepsTheOldValue` fails without the fix.
