# Replicating tiles by lineage

## Problem

A token leaves a shard only when the state that produced it is saved. So a stencil that spans sites replicated every tile
in every round: 300 MB for each core-second of the flood model, on a link of 125 MB/s. The model answered with rounds of 128
steps, which cost 1.4 times the sequential work, and the full night reached 31%.

## Options

- **Log the consumed tokens and the committed frame ids, and replay the shard.** Designed, not built. It has the smallest
  batches, but a steal, an item request or any other message would force a checkpoint: about a second of stall for a whole
  member, each time one tile moves. A racy program would also need the exact commit order.
- **Replicate all metadata, and replace only large task outputs by their lineage (built).** A replay is a set of pure
  function calls that touches no frame or item, so no protocol had to change, and a steal ships only the stolen tiles. The
  price is that frames, fired keys and item states still travel in every batch.

A task is logged only while new inputs have cost under half of the bytes that were eligible, so a program whose inputs are
never reused sends at most 1.5 times what it would with every output shipped.

The first version compared only the sizes of recomputed outputs, and failed the program if they differed. That would have let
a task with a static random generator mix two runs silently. A checksum with a failure would punish harmless padding bytes.
So a different checksum restarts the program.

## Gain by itself

`neap bench stencil --sites 16 --duration 2`, **one host** of 20 cores, one run each.

| Task | Efficiency before, after | Daemon CPU | Sent |
|---|---|---|---|
| 0.3 ms | 29%, 38% | 76 s, 46 s | 23.5 GB, 3.6 GB |
| 1 ms | 51%, 63% | 29 s, 18 s | 7.4 GB, 1.4 GB |
| 10 ms | 76%, 78% | 7.3 s, 6.4 s | 1.0 GB, 0.6 GB |

The guess in [stencil-cost.md](stencil-cost.md), that most of the daemons' time follows the bytes, was only half right: a
sixth of the bytes still cost 60% of the time. Scattered tiles caused 6.5 messages a task.

Single runs of three other ideas, on a build that gave 35%, 54% and 78% in the same minute:

| Change | 0.3 ms | 1 ms | 10 ms |
|---|---|---|---|
| Workers at nice 19 instead of `SCHED_IDLE`, so that daemons wake on free cores | 33% | 60% | 80% |
| That, and tokens that collect for up to 12 ms instead of 4 | 38% | 60% | 83% |
| Nice 19 and jemalloc | 37% | 61% | 82% |
| Nice 19 and mimalloc | 39% | 63% | 83% |

Nice 19 was kept. In the first 25 s of a night with six sites on each of seven eight-core machines, it raised the task count
from 52,100 to 55,800 (one run each). A quarter of the workers' elapsed time had been spent preempted, while a quarter of the
cores idled. Normal priority gained another 1%, and so did keeping 1 GiB of freed buffers instead of 256 MiB.

## Cost

The time lost to one killed site in the 16-site stencil rose from 0.07 s to 0.34 s (medians of three, with other changes in
between; the replay is the likely cause). In nights, the longest stall after a kill was 7 to 21 s.
