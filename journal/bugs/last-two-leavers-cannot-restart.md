# Two remaining sites cannot restart without a third that left gracefully

Also `two-remaining-sites-stall-after-one-restart`. **Found by** the independent test of replication at 7f9a980. After one of three
sites had left, a restart of the other two, or one crash, stopped the cluster, although they held every shard.

**Cause.** The leaver stayed the third voter, and restarted voters need all three, or their witness. The witness could be that leaver.

**Fix.** A third voter that has left gracefully and holds no replica is removed, if the other two are active. Two voters are always
a quorum together. A witness is preferably a site that holds replicas.

A better witness alone does not cover the crash. Not counting an offline third voter is unsafe: it may have returned, and committed with a
voter whose disk is now old. The change to two voters also waits for the witness of any closure. Otherwise the two could admit a later process
without the witness, which would then still form a quorum with an old closed disk.

**Cost.** If one of the two then loses its disk, the earlier leaver's return no longer restores the quorum. That takes `neap recover`,
as in any cluster of two sites.

**Tests.** `GracefulStop.LastTwoSitesRestartWithoutAnEarlierLeaver` and `TwoRemainingSitesResumeAfterCrashes` fail at 7f9a980.
`RaftRandomSchedules.ChangesToTwoVotersKeepThemConsistent` checks safety with old disks.
