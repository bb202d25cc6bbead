# Damage on a running site's disk stays hidden until a restart

**Found by** reading the documented limits at 7f9a980.

**Symptom.** Records were verified only at a start. Both copies could decay during a long run, and a restart of all sites then lost them.

**Fix.** Six hours after each pass, the disk's writer thread drops the file's cached pages and verifies all records, at up to 4 MiB/s or four
large records a second. Damage ends the site, as at a start, so the other replica is copied while it is intact. Two old disks of a shard
are now [detected](unrestored-site-overrides-restored-cluster.md).

**Index pages.** The first fix trusted LMDB's index, so damage there could hide records from the scrub, or end the site with a signal. Each step
of the scrub now first checks the index pages of its records, with the checker of the start. An ordinary access can still meet the damage
first. A `MappedReadGuard` then turns the signal, or the SIGBUS of an unreadable sector, into an error that names the store, and exit code 1.

A meta page that is damaged while the site is stopped acts like one old disk.

**Status.** Open.

That concerns only device snapshots of both replicas, taken while their last processes ran: the shard then serves old values. No fix exists
with two copies. Compare it with a run in which both sites froze at the snapshots and then crashed. Their disks are equal, and so is the state of
every other site, since a write involves only the two replicas and may come from a client that has gone. In that run, P1 and P6 demand that
the shard resumes with no command. Only a third site that takes part in each commit could tell the runs apart. Recording positions in the
view now and then would merely shorten the window. P1 allows one old disk at a time.

**Tests.** `LmdbStoreTest`: `ScrubbingFindsARecordThatIsDamagedWhileTheStoreIsOpen`, `ScrubbingFindsEachDamagedIndexPageThatHidesARecord` and
`UnreadablePageEndsTheProcessWithAnError`. `RestoreKnownBug.SnapshotsOfBothRunningReplicasServeNoOldValue` is expected to fail.
