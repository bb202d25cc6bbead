# A retry sent the whole item once for each range

**Found by** the independent execution test at 7f9a980. A task declared 200 ranges of an item of 32 MiB, and its retry queued 6.25 GiB.

**Cause.** Each range read had a snapshot with the whole body. That costs nothing in the daemon, but every encoding repeats the bytes.

**Fix.** `SnapshotBodies`: the transaction omits a body that the task already has, and the worker restores it before it verifies
checksums. So the worker ring, retries, audits and the lineage log all see each body once, with no change of a format.

**Rejected.** Slicing the body for each range still repeats overlapping ranges, takes 32 KiB for a single cell, and loses the address
by which lineage and audits recognize a body that the backup has.

**Test.** `ManyAccesses.RetrySendsEachBodyOnce` fails without the fix.
