# Keeping a worker busy, and its outputs uncopied

## Problem

On separate machines, a one-worker site that always had ready frames ran tasks for only 88 to 90% of the time. The guess was
that the site's copy of each rewritten tile caused the gaps.

## Bugs in the recall of queued tasks

- A worker's silence was never reset by its answers. So every 50 ms its queued task was recalled, and the supposed silence
  entered the run time estimate, until the worker held one task at a time. Found by reading the code.
- An estimate rose halfway to a longer sample but fell by 1/32, so preempted tasks kept it above 50 ms, with the same effect.
  In a traced night on a loaded host, 13,706 of 36,000 tasks started after such a gap, and 2,110 in a later, less loaded night
  with a symmetric estimate.
- A recalled command with large spilled inputs is slow to receive, which counted as silence and recalled the next task, without
  end. Found while looking for the cause of a hang in a memory test.

## No copy

| For 8 MiB, on a loaded host | Time |
|---|---|
| Copy | 0.54 ms |
| `mprotect` before and after the task, on the worker's time | 0.47 ms |
| A new sealed file for each body (first-touch faults) | 7.5 ms |

So revoking write access costs as much as the copy. Instead each program has a `BodyArena`, whose blocks stay writable, and
only recomputable private items go there. A review found that the first version had no guards between blocks: a runaway loop
could have filled 64 GiB that killing the worker does not free.

A checksum of 128 samples would have saved nearly all hashing, which was 2.6% of the workers' time on separate machines. It
was removed again, since a replay could then mix two runs of a nondeterministic task. Workers now hash bodies of up to 256 KiB,
and all bodies on sites with four workers or more.

## Gaps that remain

Time-stamp counters of each task in `night --sites 6 --tasks 30000 --data-mib 560 --max-crashes 0 --link-mbit 480
--link-rtt-ms 2`. The host was overloaded, so means were several times the medians.

| The next task | Count | Median gap |
|---|---|---|
| Was queued in the same worker | 22,285 | 56 us |
| Was queued in another program's worker, which the first one wakes | 8,771 | 136 us |
| Waited in the site for a worker | 2,105 | about 0.2 ms |
| Followed a task estimated at 50 ms or more, or unmeasured | 2,110 | 1.3 ms |
| Followed two others that the site had not yet collected | 290 | 0.6 to 2.1 ms |
| Needed a new process | 216 | 1.0 ms |
| Was not ready | 123 | |

Not loading libcrypto cut the page faults of a worker's start from 303 to 177.

## Gains

Efficiency in percent of `taskset -c 0-19 neap bench stencil --sites 16` on idle hosts, three alternating runs for each pair of
rows. The last column has two sites of 15 workers on 32 cores. The first pair also differs by a dozen other commits.

| | 0.27 ms, 1.5 s | 1 ms, 3 s | 10 ms, 3 s | 100 ms, 15 s | 1 ms, 15 workers |
|---|---|---|---|---|---|
| Before | 49.8 to 50.8 | 82.4 to 83.0 | 92.2 to 92.5 | | |
| No copy, and the first two fixes | 53.1 to 54.2 | 84.2 to 85.7 | 93.2 to 94.3 | | |
| Later, on another host | 49.3 to 51.4 | 83.1 to 84.6 | 93.7 to 94.4 | 97.8 to 98.2 | 43.7 to 49.3 |
| Workers hash, and a shard with no frames left reports at once | 51.0 to 52.5 | 80.4 to 82.3 | 93.5 to 94.3 | 98.1 to 98.7 | 47.9 to 53.4 |

- The loss at 1 ms in the last row is not explained.
- At 10 ms the steady part reaches 98%; the start and the tail take about 70 ms each. The earlier report was meant for that tail,
  but shortened only that of the 100 ms runs, in two of three.
- A site spends 100 us on a stencil task, spread over batches, TLS and the frame path. So it feeds about nine workers at 1 ms.
- `fork-join --task-ms 0 --sites 6` peaks at 19.2, 22.0 and 22.3 MiB a site for 8, 80 and 800 million tasks, with fused tasks.
