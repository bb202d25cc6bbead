# Standbys for durable shards

**Problem.** After a crash, a durable or catalog shard saves nothing until a new backup has all its records on disk. With a night's
terrain and results, that stalls submissions and outputs for seconds. The target is 1 s.

| Option | Verdict |
|---|---|
| Incomplete backups, as in recomputable shards | Not built. A cold start and `neap recover` would have to combine three disks, and displaced values would have to be on disk. The loss of the primary's disk after the first crash could leave acknowledged writes with no complete copy |
| More catalog shards | Not built. It divides the stall by a constant, and every listing and small cluster pays |
| A third follower that gets every batch | Not built. A large `put` would get half of the primary's link |
| **An older copy on a third site, refreshed by a catch-up that is never proposed** | Kept |

The last option changes no rule of commit, failover or recovery. To them a standby is an abandoned candidate, which a later
catch-up could always reuse by version. So the models needed no change. In 1,500 fault seeds, 261 completed a refresh.

It costs a third copy of each durable shard of 32 MiB or more, in memory and on disk, and one more transfer. Its effect on a
night's makespan has not been measured. Values of the last 10 s are usually not on the standby yet.

Real processes on a loaded host: 20 sites with office links and 3 GB of named items. The time is from a kill until `neap programs`,
which needs all catalog shards, returns. Without a kill it takes 0.05 s. All items were read back afterwards.

| | Three kills, seconds |
|---|---|
| Before | 2.58, 1.36, 4.65 |
| The placement policy prefers the standby | 1.23, 1.76, 0.91 |
| The primary also prefers it to the targets | 0.26, 0.30, 0.25 |

The first version took 65 ms in a simulated test with one large shard. The real run showed what that missed: a crash unbalances
the catalog, so the policy sent a stalled shard to a site with no copy. Now the standby ends the stall, and the move follows.
