# Moves without a stall, and replays side by side

## Problem

The largest forecast is the night's critical path, and lost about 45 s in stalls of over 2 s ([night-waiting.md](night-waiting.md)). Their causes had not been traced. In the
[full night](full-night-with-both-designs.md), 28 of 200 leaves were late, the workers of a leaver stopped after 4.4 s at the 95th percentile, and replays took up to 87 s.

Figures are **simulated** single runs unless they are marked. The *storm* is `simulate_night --sites 30 --backfill 30 --crash-interval 0 --run-timeout 50`, and the
*eighth* is `simulate_night --verify --round-stride 4`, both with the fast calibration. Equal designs differ by 3% in the eighth's makespan.

## What the stalls were

| Event | Stall of the largest forecast | Cause |
|---|---|---|
| A plan | 0.2 to 0.6 s, about 8% of the storm | The bytes on the busiest link. The cost model predicts twice that |
| A leave | 0.3 to 0.5 s alone; 1 to 4 s for a leaver's last program | The same. A leaver has 150 to 300 MB of tiles |
| A crash | 4 to 13 s | The replay of 11 to 50 core-seconds on four cores |
| None | 9 s | The dispatcher started no task of a spanning part that led another one. [night-order.md](night-order.md) has the fix |

So plans are many small stalls, and none of those over 2 s. The stall recorder takes the maximum over both runs and all tiles, so it sees only the leading run, and shows
a slow round as a stall.

## Moves

| Option | Why not |
|---|---|
| Send the body ahead, and then its changed chunks | A round rewrites every wet cell |
| Move one anchor at a time | A tile takes 80 ms of the link, and its neighbours can run only one round ahead |
| The receiver follows the shard's log | The log refers to loans and to the outputs of other anchors, which the receiver lacks |
| **Send the body, and have the receiver repeat the anchor's tasks since** | Chosen. It needs about three tasks, since the receiver waits for no token |

[member-stalls.md](member-stalls.md) had rejected the last one, since a receiver would catch up only on idle cores. But three tasks are cheap enough to run before the receiver's own.

| Storm, seeds 61, 62 and 63 | Pushed | Precopied |
|---|---|---|
| Sum of the stalls over 0.2 s | 3.7, 6.2, 4.7 s | 0.9, 1.4, 1.6 s |
| The same on 40 sites with 8 small forecasts, for 80 s | 4.0, 5.7 s | 0.4, 1.2 s |
| Rounds that remain after 50 s | 52.2, 56.7, 56.9% | 53.0, 56.6, 57.9% |
| The same on 40 sites, after 80 s | 5, 19% | 9, 11% |
| Sent | 10.5, 15.4, 12.5 GB | 10.7, 15.2, 13.4 GB |

**The stalls fell by 75 to 90%, and the progress did not change.** Plans and time shares pace a member so that it ends with the pool, so it makes up for short stalls. The gain can show only
where the member is late. The cost model still charges a plan its old stall. The eighth took 229 s before, and 225, 227 and 229 s in three builds with this change and the next.

On **one host**, with four real sites of one worker and emulated office links, 18 anchors of up to 6.5 MB were held for 2 to 115 ms, and for 29 ms at the median. No precopy failed, and the output was right.

## Replays

In the full night, five programs had used their [slack](flush-slack.md) on one site. Its backup replayed them in turn on half of its workers, so 2.5 core-seconds waited for 47 s.

| Option | Why not |
|---|---|
| Shortest replay first | It delays the critical member, and the last replay still ends after the sum |
| Retry each task elsewhere, as a site without workers did | 20 MB cross the link for each task of 15 ms |
| Divide one part's replay among several sites | Not built. The logged halos of 1,200 tasks take 2 s on the link, of a replay of 5 s, and each round would wait for a token again |
| **A starved replay moves to another site as a whole** | Chosen. It shares the protocol of the precopy |

| Eighth, seed 61 | Before | After |
|---|---|---|
| Replays of the programs that were not first: median; mean; longest | 3.5; 7.7; 22.4 s | 1.7; 3.7; 12.3 s |

The crashes of the two runs hit different parts, since any change shifts the plans. The first replay of a site is as long as before, **so a kill still stalls the largest member for 3 to 7 s, against a target of 1 s.**
With passive backups that is the log's length over the cores, and a flush each 2 s would cost about a fifth of a part's CPU time. Only [active backups](active-backups.md) remove it.

Beside a far larger program, a replay gets only half of a site's workers, on its backup and on its server alike. In later builds, whose whole members have longer logs, such replays took up to 28 s.
Looking for a server with all of its workers to spare was not landed: over two eighths, replays took 5.8 s on average and 24 s at most, against 5.9 and 28 s, and 6.8 and 20 s, in two builds without it.

**Wrong guess:** the first version sent replays only to near sites. The calibration's stride makes all sites distant, so nothing moved, and the night looked unchanged.

A backup without workers now gets the log too, since it can have another site replay it.

## Leaves

- **Workers.** The late ones were idle audit workers, which lived until their timeout or the site's exit, and were seen runnable as they ended. The run with active backups has no audits, and stopped its workers in 0.24 s.
  A leave now ends them with the others.
- **A loop in the prefetch.** A leaver's target backup was meant to read the records that change until the swap. Its request omitted the generation, so it read the whole shard every 100 ms, from a site that works.
  The eighth sent 241 GB with that, and 227 GB without.
- **Late leaves.** Their logs show most of the 28 still waiting for one last shard after 10 s. That is probably the swap's wait for an urgent checkpoint.
- **Tiles before files.** A leaver's checkpoint files and shards shared its link with the tiles for which members wait. They now pause while such a tile is pushed. In the eighth with seeds 61 and 62, a leaver began its
  last push after 1.44 and 1.73 s on average, instead of 1.85 and 2.16 s, with 6 and 9% fewer pushes. The leaves took as long as before.
- **A newcomer** that joined just after a crash adopted the promoted shard, and had no primary until its replays had ended. It now gets a new shard if the surplus one is large.

Not landed:

| Attempt | Result |
|---|---|
| The new backup reads a shard from the leaving backup instead of the primary, so that a leave takes the time of the leaver's own bytes | With 10 holders of 256 MiB among 60 and 64 sites, the worst leave took 1.9 and 2.5 times its allowance, against 1.3 and 2.8, and 11 of 20 holders were late instead of 8. Leavers sent up to 3.7 times what they held, in checkpoint files and to targets that then left too |
| A leaver runs on during precopies | Not built. Its workers take up to 0.25 s to end, which leaves 0.25 s of the 0.5 s, or three tiles |

So a leave still stalls a member for the time of the leaver's tiles on its link. In a drain that nobody announced, a copy's target may leave too. The disabled simulation in which 200 of 420 sites
leave had a worst leave of 3.1 times its allowance in one run, and 3.5 times with all of these changes. The test allows 2. In the first run, its ten holders of 512 MiB took 7 to 30 s, and all but two of the other 190 sites at most 2 s.
At 5efb2ba2, before this day's work, it was 2.2 times. Each figure is one run, and the commits between them were not bisected, so this may be a regression.

`Drain.AStallAfterACrashDoesNotGrowWithTheBytesHeld` cut a second site's power 10 s after the first crash, while that site needs about 10 s to copy two shards of 512 MiB. With seeds 4, 5 and 6 it had not finished, both replicas
were lost, and the stall was 7.5 to 9.8 s, at 5efb2ba2 too. The test now waits for the repair, for at most 5 s more. Seeds 1, 4, 5 and 6 then stall for 1.1 to 2.0 s.
