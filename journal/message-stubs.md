# Halos, moved tiles and the cost of a crash

## Problem

A sent message was a record of its sender. So each remote halo and each moved tile crossed three links: to the sender's
backup, to the receiver and to its backup. Two of those hops were batches, so a tile of 10 MB also held back every token of
both shards for 0.17 s each. And a replay stored the messages that arrived for it, with no bound.

## What was built

- **Stubs.** The channel's record refers to bodies of the attempt's lineage. After a failover, the replay recomputes them too,
  and the channel pauses until then.
- **Staging before delivery.** Large bodies reach the receiver's backup in the background, and only their channel waits.
- **Paused channels** replace the stored messages of a replay. The sender's window is the bound.
- A migration sends its next chunk at the receiver's acknowledgement, since the sender's batch no longer measures the link.

Together they raised the **simulated** eighth of a night from 84.6% to 90.5% busy, and cut its online time from 12,876 to
12,031 core-seconds (one run each). They were not measured separately.

If the attempt ends before its messages are recomputed, their bodies are gone. Dropping such a message would break the order
that later ones rely on, such as an item before its tokens. It is replaced by an `AttemptStop`.

A leaver that gives tiles away postpones its checkpoint until they are acknowledged, for 3 s at most. A simulated one with
3.2 MB of tiles sent 4.8 MB in all, instead of 6.4.

The first version put staged packets at the front of the background queue. A review showed that a steady flow could starve
a catch-up and earlier packets. They now have their own queue, with a lead of at most 16 MiB.

Pipelining the two remaining hops of a tile was not built. With a later scheduler, doubling the link rate, which bounds its
gain, changed the eighth of a night from 96.6% and 95.5% busy to 96.2% and 97.1%.

## What the batches carry

On **one host**, `night --sites 6 --tasks 20000 --data-mib 570 --link-mbit 480 --link-rtt-ms 2` put 2.8 GB into batches. Of
that, 87% was bodies over 300 KB, which are tiles, 9% smaller bodies and 4% all other records. So the metadata was left alone.
In stencil runs on a loaded host, a checkpointed byte cost the two daemons roughly 2 ns.

## Crashes

`tests/simulation/scale/forecast_crash_test.cpp` replaces one of 20 sites every 10 s. One forecast spans about half of the pool.
Figures are **simulated**, with no CPU cost for the daemons, over four seeds.

| Checkpoints | Utilization without crashes | With them | That forecast's mean stall | Longest |
|---|---|---|---|---|
| Default | 94 to 98% | 78 to 81% | 4.0 to 4.4 s | 10.0 s |
| `--frequent-checkpoints` | 95 to 98% | 82 to 86% | 1.9 to 2.5 s | 5.1 s |

Neither meets a stall of 1 s. A site's 95 MB take 1.7 s to send, and the tasks of that time must be replayed as well.

The switch saves 9 core-seconds for each crash, and costs about 4% of a core in the daemons. It pays if each site crashes every
four minutes. In the full night that interval is 3.5 hours, so it is off.

A trace showed three faults around the shard moves that follow a crash. Their fixes gained less than the seeds differ.

- A move restarted a running replay. It now waits, unless the site has no workers. One seed's longest stall fell from 16 to 10 s.
- Logging stopped when the view named the next primary, even if the move could not begin. The unlogged tiles then filled the
  link: one batch took 4.1 s.
- A new primary logged nothing until its first batch, and did not recognize bodies that had been stored without logging.

Ordering the replays gained nothing, and was dropped (two seeds each):

| Order | Crash interval | Utilization | Mean stall |
|---|---|---|---|
| All replays first, by attempt id | 10 s | 79.5%, 79.4% | 3.5 s, 4.4 s |
| Those of attempts that were sending come first | 10 s | 78.2%, 80.3% | 5.2 s, 3.7 s |
| That, and the others after the site's own coupled stencils | 10 s | 79.9%, 78.3% | 5.2 s, 4.1 s |
| All replays first, by attempt id | 23 s | 89.8%, 89.4% | 3.6 s, 4.6 s |
| Those of attempts that were sending come first | 23 s | 88.8%, 89.2% | 4.1 s, 4.4 s |

[lineage.md](lineage.md) blamed the replay for the time that a kill costs the 16-site stencil. That was mostly wrong. In the
simulator, six different kills cost 0.16 to 0.56 s, with frequent checkpoints 0.14 to 0.51 s, and with no lineage at all 0.12 to
0.50 s. The lost core explains 0.1 s. The likely rest is the time in which the backup has two sites' tiles.
