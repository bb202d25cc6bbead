# The eighth of the night on 52 separate machines

Each machine had seven workers and the daemon on seven of its eight cores, and the tunnel on the eighth. The tuning runs used seed 2,
one run for each variant. They had no expected outputs, so their files were not checked. [figures-before-0.8.0.md](figures-before-0.8.0.md)
has the final runs.

## With churn

An eighth of the long night is about 47,000 sequential core-seconds, or 130 s of 364 cores. The benchmark crashes one of the 52 sites
about every 21 s. For each site, that is over ten times the rate of a crash every 30 s among 420.

| Scheduler | Result |
|---|---|
| The first plan for each collection | Unfinished at the timeout of 400 s, 56% busy. A third of the cores idled beside ready frames, because the dispatcher admitted about three tasks at a time and left the other cores to their parallel loops |
| No such limit | Unfinished at 360 s, 66% busy |
| The limit only while a lagging collection runs | Unfinished at 480 s. The small members ran ahead, and the largest was at 36% after 240 s |

These changed the largest member's pace by less than two runs differ:

- A `spanning_slack` of 0.6 with an exponent of 0.1, and one of 1.5. The defaults stayed.
- A `lag_exponent` of 3. It stayed for its [gain in the simulator](placement.md).
- A loop of backfill gives up its last core to a lagging collection. It stayed, but its own gain was not isolated.
- **Wrong guess:** that the moves came from site speeds measured on cold runs. Comparing warm runs only stayed, but ignoring the speeds
  altogether gave the same pace.
- **Wrong guess:** that the daemon waited for a core behind the workers. Short kernel time slices and `SCHED_IDLE` for workers changed
  nothing: the waits are the wake-up latency of halted virtual CPUs.

The traces of the late phase show where the time goes. Sites are between 12% and 92% busy. A token between sites takes 9 to 15 ms. The
largest member stands still through the drain, because one of its sites evacuates every 2 to 3 s and all tiles wait for each transfer.
Outside the drain, it makes a small move about every 7 s, with the same effect.

## Without churn

`night --eighth --length 24000 --no-churn`, with `min_relative_gain` 0.12 and loads smoothed over 3 s, reached 39.4% in 186 s. The
defaults reached 36.3% in 199 s, but on another pool of machines, so they stayed. On the variant's pool they later reached 37.4% in 191 s.

Release 0.1.0, with its cheaper flood kernel, had these results on that workload:

| Each machine | Makespan | Efficiency | Daemon CPU | Sent |
|---|---|---|---|---|
| 7 workers | 288 s | 17% | 2,549 s | 213 GB |
| 2 workers | 349 s | about 49% | 3,638 s | 265 GB |
| 1 core and 4 GiB | about 1,325 s | 25% | 0.25 of each core | 7 MB/s a site |

One member on four machines of seven workers reached 36% in 98 s at `de6f2c5`, and 33% in 115 s with parallel loops but the old placement.

## One core

With churn, the eighth was unfinished after 1,400 s. After the drain, 28 sites with a memory cap of about 1 GB each held the whole night.
They evicted 744 GB and moved 16,400 items, against 6,500 with seven workers, and the longest stall was 113 s. Plans that undo the offloading
of cold items are a suspect, which was not checked. The old scheduler was not run on this workload, so this may be a regression.

## From release 0.2.0 on

Single runs with churn, each on other machines. Each row adds many changes, whose own gains are in the linked entries.

| Code | Seeds | 7 workers | 4 workers | One core |
|---|---|---|---|---|
| Release 0.2.0 | 1 | 37%, 551 s | 44%, 756 s | Unfinished at 1,400 s |
| [Large collections first](placement.md), [speculation](speculation.md), [the priority of replays](member-stalls.md), packed bodies | 1 | 48%, 392 s | | Stopped at 430 s: plans caused their own load |
| Work as CPU time, cold buffers spill first | 1 | | 54.5%, 595 s | Stopped at 760 s; the largest member had a third left |
| [Workers on separate CPUs, and cheaper wake-ups](task-time-ratio.md); no debug logging | 11, 12 | 56 to 60% | 63 to 65% | 34%, 1,132 s |

Without churn and on one pool, `de6f2c5` took 323 s (22%) and `0df9b7c` 191 s (37%).

The first guess had been that transfers stalled the largest member. Crashes did: its replay ran as backfill, for 15 to 45 s.

## What to try next

1. With 4 workers, the cores were about 96% occupied in the steady phase, so only less CPU time helps there. The daemon and the network take about
   a quarter of the useful time. A third of the segments are estimated to be the coordinator's, and could be combined or sent without previews.
2. With 7 workers, the full pool has too little parallel work while large members wait for tokens. The last minute costs about 5 points.
3. On one core, each checkpoint copies all 5 GB for only 28 cores' progress. Running a few members at a time would copy and spill far less.
   The second half of that run was a third idle, since the large members lagged.
4. Healthy sites are still suspended now and then, for reasons that the reports do not keep.
