# A site that was not restored overrides a restored cluster

**Found by** the independent test of the operator's tools at 7f9a980.

**Symptom.** All members were restored from a cold backup and acknowledged writes. A desktop then returned with its own directory. Every
restored site exited 2, and after a restart 10 of 24 items had their values from before the restore.

**Cause.** The restored voters commit other views under the numbers that the abandoned history had used, with the same history id. Any
site installed any view with a higher number.

**Fix.** A view lists its *branches*. A leader that no view has admitted, which is the only kind that a quorum of old disks can have,
starts one with its first view. Envelopes name their sender's branch, and sites whose views have forked ignore each other and say why.

- Making one side exit was rejected: neither can know that it is the abandoned one.
- A site that arrives before the restored voters' first view has a true descendant of their view, so they adopt it. Shards with both
  replicas on restored disks then returned old values. A disk now records the processes that ran on it, and a shard waits if both disks
  predate its configured processes. `neap recover` lists it as possibly stale.
- A forced recovery starts a branch too. A member that joined in the views that it gave up counts as excluded. Before, it joined with
  copies of shard ids that the view did not have, and exited at each start. An exclusion is now on the disk before the site exits.

**Cost.** 24 bytes in each envelope, up to 6 KiB in a view, and one fsync before a restarted site announces itself.

**Limits.** A view keeps 256 branches. A site that has seen a forced recovery still supersedes a backup from before it: it cannot be
told from [an excluded quorum](known-n7-excluded-quorum.md). Device snapshots of running sites name the configured processes, so two of them are not detected.

**Tests.** `RestoredCluster.*` and `ForcedRecovery.ExcludesASiteThatJoinedInTheAbandonedViews`; tests/cluster/test_restore.py follows the documented procedure.
