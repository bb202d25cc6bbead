# Stalls in drains and after crashes

**Problem.** In a drain of 420 sites on separate machines, a stencil stood still for 25 s. After a crash, a shard saved
nothing until a new backup had all its bodies. Figures are simulated (office links, one seed, no CPU cost for the runtime)
unless they say otherwise. Utilization is task time over online time.

## The drain

200 of 420 sites leave in 30 s, ten times the normal rate. Ten leavers hold 512 MiB each and are each other's backups. Run
`scale_simulation_test --gtest_also_run_disabled_tests --gtest_filter='Drain.*'`; the rows used another random order.

| Cumulative changes | Utilization | Longest time under 50% | Worst exit, over 3 s + 1.5 x bytes / rate |
|---|---|---|---|
| None | 0.779 | 10.0 s | 2.36 |
| Catch-up bodies on a background stream | 0.857 | 0.25 s | 1.25 |
| Lineage and incomplete backups | 0.824 | 0.95 s | 1.92 |
| Paced migrations in the scheduler, and staged checkpoints before a move | 0.868 | 0 | 1.60 |
| Evacuation of anchors | 0.888 | 0 | 1.58 |

Only the last two rows have the same leaves and placement. Other changes perturb which leaves overlap, which matters as
much as they do.

- The suspect was the wait for a new backup after a crash. That was wrong, or incomplete: the stall needs no crash.
- When both replicas of a large shard leave, the primary has no worker during the whole copy. Its tiles look like an average
  load, so nobody steals them, and the stencil stops around them. Tiles now leave once they have waited for as long as their
  migration would take. Evacuating at once would cross three links where a swap crosses none.
- On real processes, a leaver whose 256 MiB were still only in the lineage log sent them in one batch, which held up its
  swap and all its messages for 2.3 s. Above 128 MiB they are now staged. They still cross two links in turn: such a leave
  with 512 MiB took 10.2 s on one host with emulated links.
- Exits remain late where copies overlap. Up to three shared one link while the leaver's own was idle, and two leaving
  replicas need two copies in turn. Sending from the leaver, two candidates at once, and placement by bytes are in leaves.md.

## The background stream

A window on the bulk stream delays each batch by the window, and one small enough for a few milliseconds does not fill a link
with any jitter. So a connection has a third stream, which alternates with the bulk stream by 16 KiB frames. Staging 200 MB
takes under 1.65 s, and no commit meanwhile more than 10 ms. Bodies are not split, since reassembly would copy each one.

## Incomplete backups

Three designs were considered, and only the last was built.

- *Save with no backup during the copy.* An acknowledged batch would be on one site.
- *An incomplete backup that is never promoted.* It is safe if the old backup is dead. If that one is only paused, a single
  crash of the primary loses the shard, which the random fault tests rightly forbid.
- *The view keeps naming the old backup, and the incomplete one fetches from it.* A copy may then lack only values that
  the old backup is certain to keep.

Four ways to break that were found on paper, and each is a mutation of `tests/models/incomplete_backup.pml`. The value is of an
unsaved batch. The old backup was the primary, and replaced the value in a batch that it never saved. It is ahead of the
candidate, before or after the proposal. It catches up as a candidate itself. The model also passes with a further
reconfiguration (3.3 million states) or a second batch (5.3 million). In 1,600 seeds of `RandomRepairTest`, 788 completed a copy
from the predecessor, and none lost a shard.

| 42 sites, three with 256 MiB | Before | Background stream | With incomplete backups and lineage |
|---|---|---|---|
| Utilization in the 10 s after a holder is killed | 0.60 | 0.60 | 0.97 |
| Its longest time under 50% | 3.95 s | 2.15 s | 0 |
| The same after a holder goes silent | 0.37 and 3.45 s | 0.43 and 3.4 s | 0.82 and 1.35 s |

With no program, the first commit of a 100 MB shard after a kill takes 45 ms instead of 840 ms.

A silent machine still costs about 15 points in those 10 s, nearly all of it the 1.5 to 2.75 s of detection, during which a
small stencil stops. Five points would need suspicion after well under a second.

Durable shards have no incomplete backups, since recovery would have to combine three disks. See standbys.md.
