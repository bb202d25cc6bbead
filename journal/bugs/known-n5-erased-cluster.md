# An early copy of the first site's directory starts an empty cluster

**Found by** seeds 11002120 and 11049640 of the fault simulation: see [sole-voter.md](../sole-voter.md).

**Symptom.** Beside empty disks, the copy formed a new cluster, which answered "does not exist" for saved items.

**Cause.** The records of that copy equal those of a new cluster whose first site has restarted.

**Fix.** The files differ: the store records its own inode number and birth time at `neap init` and at each admission. A sole voter whose
store is another file starts no election. It adopts the cluster's view if it meets one, and otherwise waits for
`neap recover --accept-stale-data`. This also covers a copy from before the first start, and one from just after a recovery with one survivor.

**Cost.** A one-site cluster that is moved to another file system needs that confirmation once.

**Status.** Open.

**Limit.** A snapshot of the whole device, or a copy that overwrites `store.mdb` in place, keeps the file's identity. Every bit that a site
can read then equals that of a new cluster. Only a confirmation at each restart of a sole voter would cover it. That was rejected: the
first site restarts by itself at each end of a period, and no leave may need a command. Nor would it cover a snapshot from before the first
start, or from just after the confirmation. So no fix exists: no reachable disk has a trace of the old cluster, and a new one must start from
this very state.

**Tests.** `OldFirstDisk.CopiedStoreBesideEmptyDisksWaitsForARecovery`, and
`test_early_copy_of_the_first_site_beside_empty_disks_needs_a_recovery`. `OldFirstDisk.ClusterIsErasedIfNoSeedHasItsDisk` shows the limit, and
`RestoreKnownBug.SnapshotOfTheFirstDiskBesideEmptyDisksReportsNoItemAsAbsent` is expected to fail.
