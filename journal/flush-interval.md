# When to flush

This is revised by [flush-slack.md](flush-slack.md).

## Problem

With [loans](loans.md), flushes were the night's largest traffic: 155 of 313 GB on **separate machines**, and 130 of 329 GB in
the simulator. The old rule was made for one-worker sites with one large part each. It flushed a part of 10 MB at 6 MB for each
core-second, and any part after 10 s, even one that had mostly waited. Yet it let the largest member, for which the whole pool
waits, replay for as long as a part for which nothing waits.

## The rule

`flush_policy.h` applies Young's formula: flush when the expected loss since the last flush equals the flush's cost. The loss
counts the logged run time, and for a coupled part all cores of the attempt during the replay. The replay takes at least the
log's critical path. Each site estimates the crash rate from the suspicions in its views. A state under 1 MB still flushes about
ten times a second, which costs little and keeps a small stencil's stall short.

## Gain by itself

**Simulated**: `simulate_night night --sites 52 --workers 7 --round-stride 8`, seeds 1 and 2, one run each. A site is killed or
frozen every 15 s. The first three rows have one build.

| Rule | Flushed | MB a useful second | Daemon CPU | Efficiency |
|---|---|---|---|---|
| The old one, but with an age limit of 30 s | 114, 120 GB | 9.6, 10.0 | 5,523, 5,791 s | 32.4%, 32.0% |
| 20 ns a byte, half of the cores stalled | 57, 58 GB | 7.6, 8.0 | 5,045, 5,443 s | 31.2%, 32.0% |
| The same with no crashes | 50, 50 GB | 6.7, 7.0 | 4,346, 4,595 s | 47.8%, 49.0% |
| The second row with a later scheduler | 58, 57 GB | 7.1, 7.7 | 4,640, 5,175 s | 34.1%, 32.8% |
| **10 ns a byte, all cores stalled**, with a faster upload and a still later scheduler | 71, 73 GB | 8.7, 8.8 | 5,706, 5,792 s | 35.3%, 34.3% |

So the rule halves the flushed bytes, and gains no measurable efficiency. The guess that bytes bound the night was wrong at these
speeds: **crashes cost 12 to 17 points**. The last row was therefore chosen for its shorter stalls, although it sends more. That is
a judgement, since runs of one configuration differ by more than the last two rows do.

On **separate machines**, in two unfinished runs with other changes between them, flushes fell from 155 GB in 400 s to 107 GB in
480 s. The second sent 334 GB: also 91 of channels, 52 of batches, 44 of checkpoints and 13 of catch-ups. Its batches had 16 KB
for each task, twice the simulator's, and real halos are half as large as modelled ones. So loans now start at 4 KiB and not
at 16. That change was not measured. Nor was the one that sends a channel's receipt after 1 MiB or 100 ms, instead of 64 KiB or
40 ms; receipts had been a fifth of all packets.

## Where a crash's time goes

From traces of the second and fourth rows, for a site with 100 MB or more of tiles:

| Step | Time | Who waits |
|---|---|---|
| Detecting a frozen site | 2 s | The programs of its shards, and of those that it backs up |
| Fetching loans | 0.5 to 2.5 s | All programs of the shard |
| Replaying, in the order of the attempts' ids | 1.5 to 11 s | Those, and the backup's own programs |
| Moving a shard to the returned site | About 1 s | The programs of that shard |

- Replays are now ordered by their programs' cores, and a small one yields to a larger program of the backup. A first version of
  that gave 30.1% and 37.0% against 35.3% and 34.3%, which shows only the noise. It reserved no worker on a one-worker site, and
  starved the replay there.
- One planned move went through the target backup, which replayed for 3 s and then handed the shard on. An active site now catches
  up the target primary directly.

## Not built

The second of these was built later: see [member-stalls.md](member-stalls.md).

- **No flush near the end of a program.** By the same formula it saves at most half a flush for each part.
- **Replaying during the fetch.** It would save the second row of the table. It needs a primary that runs with missing values,
  and yet does not replace its backup.
- **Replaying on several sites.** It is the only way below half of a flush interval, but the tiles would first have to move.
- **No flush after a replay.** The new backup gets the old tiles and then the new ones. Without the first copy, the shard would
  have one holder for the whole replay. Delaying the second saves half a flush.

## The age limit

A log flushed after 30 s at the latest, and a checkpoint flushes it after 33 to 39 s. So a slow program sent its state twice within a few
seconds. With a limit of 45 s, a night on six one-worker sites of **one host** flushed 3.9 GB in 170 s instead of 5.3 and 5.5.
