# Graceful leaves remove the last copies of a checkpoint

**Found by** the independent test of histories at 7f9a980. A power cut after a drain restarted a program from its beginning.

**Cause.** A leave waited only for replicas and votes. In 0.4.0, the coordinator copied endangered parts one at a time through its own link,
and the leaver waited 2 s for that.

**Fix.** The leaver has each of its objects pulled by one active site that lacks it (`FileHandover`). The new holder reports itself in its
retention query, and a load that fails at the named holders asks all live sites. A leaver waits without a time limit for an object that no
active site has, and up to 2 s for the others.

| Design | Leave ratio in `Drain.AStencilContinuesWhileBothReplicasOfLargeShardsLeave` (limit 1.25; 0.89 in 0.4.0) |
|---|---|
| Wait for every object | 3.45. Parts of 256 MB pass from leaver to leaver, and each copy takes about 4 s. |
| Wait for those with no active holder | 1.33 |
| And not if another leaving holder still has replicas, and so exits later | Under 1.25 |

**What failed.** With disks of 1 MB/s and a leave every 3 s, the copies starved the checkpoint that would have made them obsolete, and the
leaver also refused the parts that it was receiving: the checkpoint's age reached 161 s. A leaver now finishes those parts, and defers its copies for up
to 30 s while a checkpoint is being stored.

The changed timing also showed that a late `BlockNotQueued` could cancel a newer request, so that a block was sent three times. Probes now have numbers.

**Limit.** A large part can have fewer than three copies from the leave until the next checkpoint, which is then due after 10 s.

**Tests.** `CheckpointHandover`, above all `PartsThatTakeLongToCopyOutliveTheirHolders` and `SmallObjectsKeepThreeCopies`.
