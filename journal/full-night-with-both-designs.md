# The full night with two runs and with active backups

## The question

The full night last ran at 0.7.0. An eighth of it hides what only 420 sites show: the cuts of members that span a fifth of the pool, the coordinators' load, and the tail of the outputs.
How long does it take now, with two concurrent runs and with active backups, and where does the time go? The expected digests of a fresh seed, 71, are computed beforehand on five machines of the same kind, which
also time variants of the flood kernel on that processor.

    neap bench night --sites 420 --members 8 --workers 4 --length night --time-scale 1 --seed 71 --client-host --verify [--site-option=--set=use_active_backups=1]

**Separate machines:** 210 virtual AMD EPYC (Zen 5) machines of eight cores with two sites each, and a client. Their tunnel ran on the counted cores. The code is 3f64c342. Each column is
**one run**, two runs first, on the same machines. Nothing was tuned on seed 71. The first column repeats the run of 0.7.0, which had seed 41 and other machines.

## Where the time goes

| | 0.7.0 | Two runs (default) | Active backups |
|---|---|---|---|
| **Makespan** | 463 s | **251 s** | **293 s** |
| Sequential CPU time | About 115,000 s | 69,750 s | 70,000 s |
| Limit: when the cores online add up to twice that | 195 s | 127 s | 127 s |
| Makespan over the limit | 2.4 | 1.98 | 2.30 |
| **Efficiency** | 24.7% | **23.9%** | **21.3%** |
| **Half, 90% and the last, in seconds** | | | |
| Inputs uploaded | 20, 24, 24 | 26, 30, 31 | 12, 15, 16 |
| Sites that stay have finished | 418, 452, 453 | 231, 247, 248 | 286, 288, 290 |
| Files written | 296, 392, 463 | 220, 236, 251 | 173, 284, 293 |
| Long tail | 11 s | 4.0 s | 4.7 s |
| **Core time up to the 90%** | | | |
| Sequential work, for two executions | 50.5% | 48.4% | 43.1% |
| Further CPU time of workers | 13.3% | 16.8% | 17.5% |
| Daemons | 6.9% | 6.8% | 4.8% |
| Other kernel time and the tunnel | 11.3% | 8.0% | 6.9% |
| Taken by the hypervisor | 2.3% | 9.4% | 8.6% |
| Idle | 15.7% | 10.5% | 19.1% |
| Workers with no task: awaiting tokens; no frame; throttled | 9.7; 5.8%; not counted | 2.3; 5.1; 0% | 14.9; 1.3; 5.3% |
| Links busy; disks busy | 11%; 1.4% | 12%; 3.3% | 9%; 1.8% |
| **For each sequential second and execution** | | | |
| CPU time of workers; daemons; kernel | 1.26; 0.14; 0.23 | 1.35; 0.14; 0.17 | 1.41; 0.11; 0.16 |
| Bytes sent; messages | 6.8 MB; 380 | 8.0 MB; 404 | 6.8 MB; 317 |
| **GB** | | | |
| Sent, after packing | 1,600 | 1,109 | 958 |
| Before packing: channels; log; flushes; checkpoints; catch-ups | | 499; 206; 488; 371; 44 | 346; 324; 0; 166; 338 |
| Checkpoints written; peak of held state | | 915; 215 | 408; 129 |
| A newcomer's first commit: median, p95, last | | 1.3, 3.1, 160 s | 0.8, 2.0, 23 s |
| A leave: median, p95; late ones of 200 | | 5.2, 15.3 s; 28 | 4.3, 17.2 s; 72 |
| Longest commit gap after a kill; a freeze | | 4.0; 16.9 s | 38.6; 20.4 s |

Neither run had a rollback or a suspension. **All 60 forecasts of both runs equal a single machine's**, the largest included. The references came from 8e58cc94, whose kernel skips no dry
block, and that of the largest from `--local`.

**251 s does not meet the target of 255 s in the sense in which it was set.** That figure was 40% on machines whose limit was 195 s. The sequential time has fallen by 39%. The
[kernel](night-cycles.md) explains about 20 points, and other machines and another seed the rest. So the efficiency is unchanged. The hypervisor took 7 points more than in the run of 0.7.0; without its
share, the efficiencies would be 25.3 and 26.4%. The runtime's overheads fell about as fast as the kernel's time, and no faster.

**The last ones.** With two runs, all forecasts but two had ended by 237 s. The largest and the eleventh ended at 248 s, and 61% of the cores idled after the drain. With active backups,
the 20 smallest forecasts had ended by 173 s, and the nine largest then waited for tokens with nothing to fill their waits.

## The choice

**Two runs stay the default.** Active backups sent 14% fewer bytes, not the 41% that the [model](active-backups-model.md) predicted, and were 17% slower instead of 6% faster.

## An eighth, an hour earlier

The same with 26 machines, `--sites 52 --members 1 --seed 61` and 8636794a, active backups first. The sequential times are about 6% too high, since the timed member was shortened.

| | Two runs | Active backups |
|---|---|---|
| Makespan; limit | 254 s; 144 s | 287 s; 144 s |
| Idle; after the drain | 14%; 48% | 23%; 40% |
| CPU time of workers; daemons; kernel | 1.16; 0.12; 0.12 | 1.16; 0.08; 0.09 |
| Sent | 139 GB | 97 GB |
| Late leaves of 24 | 2 | 3 |

All 60 digests of both equal those of [the earlier eighth](eighth-after-concurrent-runs.md), which were compared with a single machine's.

## Wrong guesses

- **The simulator had the two designs level**, at 373 and 375 s. It modelled cores of half the speed. A faster kernel leaves the latency of a round as it is, so large members become the critical path.
- **The eighth hid the cost of repairs.** Catch-ups were 10 GB in both of its runs. At full size, active backups needed 338 GB, which is four times the eighth's share.
- **The eighth also hid the workers' excess**, which is 1.35 at full size against about 1.23 after its correction.

## What stands in the way

1. **Workers take 1.35 s for each sequential second**, and helpers of parallel loops have 26% of the task time, although hardly a worker awaits tokens before the drain. The profile of one machine showed no single
   function outside the flood module above 2.2%. It is not known how much of the excess is the hypervisor's neighbours, which took 13% in the storm and 8% later.
2. **Every member is open from start to end**, so 30 GB of live state is held as 215 GB, and 915 GB of checkpoints are written. Flushes and checkpoints are half of the bytes. The admission of members is not built.
3. **The last 27 s run at 26% of the workers.** The largest forecast needs about 3,400 rounds of 50 ms, plus its stalls ([night-waiting.md](night-waiting.md)).

One newcomer committed its first task after 160 s, and one never did. Neither was traced. The run without verification was not repeated.
