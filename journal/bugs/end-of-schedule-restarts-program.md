# The end of a scheduled period rolls programs back

Also `end-of-period-restarts-forecast`. **Found by** the independent tests of replication and of the operator's tools at 7f9a980.

**Cause.** Sites that leave together restart with no workers. A backup's copy has logged tasks in place of their outputs, and a site with
no workers abandoned the attempt instead of replaying them.

**Fix.** Such a site has other sites run the logged tasks, eight at a time, as a quarantined site does. It waits while no site has a
worker. Waiting alone would hang a shard on a `--workers 0` server, and a flush at the close cannot reach a backup that has closed too.

**Cost.** A remote replay sends each task's inputs and outputs. A task that is too large to send still causes a rollback.

**Tests.** `GracefulStop/LeavesAndJoins` has 120 seeds with only leaves, returns with or without workers, joins and slow disks, and
requires a `rollback_count` of 0. It fails at 7f9a980. `Lineage.SiteWithoutWorkersReplaysOnAnotherSite` replaces the test that expected the restart.
