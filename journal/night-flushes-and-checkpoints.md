# What the flushes and checkpoints of a verified night are for

## The question

The [full night](full-night-with-both-designs.md) sent 1,109 GB after packing, or 8.0 MB for each sequential second and execution. The budget is 2. Which bytes does no promise need?
**Few, and no default was changed.** The one large lever is the bound on a replay, which trades bytes for stalls.

## The roofline

P8 needs each run's state on three disks at most 40 s apart, since a checkpoint may take 20 s. That is two copies on the network, of which the first is also the flush that P1 needs.
The full night wrote 915 GB, so one copy of all its checkpoints was 305 GB. The packed sizes are estimates, with the ratio of 0.45 from [word-packing.md](word-packing.md).

| GB | Measured, before packing | Needed | Needed, after packing |
|---|---|---|---|
| Flushes | 488 | About 240: the checkpoints, at 40 s instead of 27 to 39 | 110 |
| Third copies and handovers | 371 | About 240 | 110 |
| Channels | 499 | About 310 of halos at today's cuts. Moved tiles are most of the rest | 310 |
| Log | 206 | About 100 of small records | 100 |

That is about 630 GB, or 4.5 MB. The halos alone exceed the budget, so it needs fewer cuts between sites and cannot be met here.
With the simulator's calibrated costs, 100 GB on the wire are about 1,000 core-seconds, or 0.35% of the night.

## Attribution

**Simulated**, with temporary tallies: an eighth with the fast calibration of [night-waiting.md](night-waiting.md), `--seed 61 --verify --crash-interval 120`, one run. The simulator does not pack.
It had two rounds between exchanges, and all members from the start. Flushes are counted as they begin.

| Flushes | GB | Count |
|---|---|---|
| For a checkpoint | 27.9 | 798 |
| **The replay would exceed 8 s and the slack** | **34.5** | 336 |
| The age limit, or a restored log | 3.8 | 34 |
| Young's formula | 3.1 | 133 |
| Moves, the log's ratio and small states | Under 0.1 | 1,503 |

| Checkpoint blocks | GB |
|---|---|
| Third copies | 34.7 |
| Written by the primary and the backup from their replicas | 56.8 |
| Not found in a replica, such as small buffers and loans. About half is the primary's, and crosses no link | 9.6 |
| Handovers that crossed a link; that a new replica had | 4.7; 1.3 |

Of 728 rounds, 131 were first ones, 285 came after the usual interval, 190 after the shorter one of a drain, 9 sooner still, and 113 followed a move of the catalog shard. None was due to lost copies.
The log had 3.6 GB of large bodies, probably the terrain of moved tiles, and 1.0 GB of output.

The flushes for the replay bound are of about 100 MB each, so they come from sites that one large member fills. Slack needs crashes to be rare, and an eighth with the night's interval has eight times
its rate for each site. That probably explains why an eighth on **separate machines** flushed 1.9 times its checkpoints, and the full night 1.6 times.

## A longer replay

**Simulated**, the same options on a slightly later build, one run each. Runs of one design differ by up to 3% in makespan.

| `max_replay_time_s` | Flushes | Sent | Daemons | Makespan |
|---|---|---|---|---|
| **8** (kept) | 62.4 GB | 182 GB | 1,469 s | 205 s |
| 16 | 46.7 GB | 164 GB | 1,374 s | 203 s |

So it saves a tenth of the bytes, and 0.3% of the cores in daemons. But these runs had one crash, and the full night has eight, whose replays already delay its largest forecast. Only a full night can decide it.

## Leads that were not built

| Lead | Finding |
|---|---|
| Flushes exceed one for each checkpoint | They do, for the replay bound above |
| Checkpoints every 38 s, also in a drain | By the counts, about 15% of their bytes. It would take the margin that [rolling leaves](checkpoints-under-rolling-leaves.md) need |
| No checkpoint before a program's end | A wrong estimate would break the bound, unless it still starts by 40 s, which saves nearly nothing |
| Held state of 215 GB | By count, two runs of 30 GB are held three times: live, as the replay's base on the primary, and on the backup. The rest is probably loans. P1 needs the base twice |
| Halos in the log | They are loans already. The log had 0.3 GB of bodies under 256 KiB |
| The terrain in checkpoints | Parts were 33 GB against 28 GB of their flushes, so it cannot be much |
| Writes through the page cache | They are direct already |
| A flush that stays packed | Packing costs 0.27 ns a byte, or about 80 s for the second packing of all checkpoints |
| A better code for tiles | Second differences save a tenth, or about 460 s, and were estimated to cost 300 s |
| One checkpoint for both runs | If both cut at the same rounds, their parts are equal, each primary holds one copy, and one transfer gives the third instead of four. It needs cuts that are a function of the program and not of time, and a replay base from the other run. It is the only design seen that halves these bytes |

No profile of a real night was taken for this entry.
