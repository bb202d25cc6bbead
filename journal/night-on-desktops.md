# The eighth of the night on 52 separate machines

Each machine had seven workers and the daemon on seven of its eight cores, and the tunnel on the eighth. The tuning runs used seed 2,
one run for each variant. They had no expected outputs, so their files were not checked. [docs/performance.md](../docs/performance.md)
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

## What to try next

1. Copy a tile to its new site while the old one still computes, so that a move does not stop the member.
2. Evacuate a member from all sites that will leave in one plan, and not onto sites that leave next.
3. Tasks take about 1.6 times their sequential time, against 1.3 before parallel loops. The difference is not explained.
4. Exchange fewer bytes: a tile's saves and halos still send over 6 MB for each useful core-second.
