# An eighth of the night after concurrent verification

## The question

One host hides the cost of bytes and most waiting, and the simulator was fitted to 0.7.0. What do concurrent verification runs, fewer audits and rarer
flushes gain on separate machines, and where does the time go now? The smallest pool that answers it is an eighth of the night: 52 sites on 26 machines.

    neap bench night --sites 52 --members 1 --workers 4 --length night --time-scale 1 --seed 61 --client-host --verify

**Separate machines:** 26 virtual AMD EPYC machines of eight cores with two sites each, and a client. Their tunnel ran on the counted cores. Each column is
**one run**, the new code first, on the same machines and with the same driver. Nothing was tuned on seed 61. The new code is a91f46ae, which precedes
the last change of the flush rule and of the AVX-512 kernel.

## Where the time goes

| | 0.7.0 | a91f46ae |
|---|---|---|
| **Makespan** | **548 s** | **500 s** |
| Efficiency | 29.8% | 31.1% |
| Sequential CPU time, from a sample after the run | 20,490 s | 19,712 s |
| Limit: when the cores online add up to twice that | 301 s | 285 s |
| Makespan over the limit | 1.82 | 1.75 |
| **Half, 90% and the last, in seconds** | | |
| Inputs uploaded | 11, 13, 14 | 20, 25, 26 |
| Sites that stay have finished | 541, 546, 546 | 488, 489, 499 |
| Files written | 328, 505, 548 | 463, 482, 500 |
| Long tail | 2 s | 11 s |
| **Core time up to the 90%** | | |
| Sequential work, for two runs | 59.9% | 63.3% |
| Further CPU time of workers | 10.3% | 12.6% |
| Daemons | 5.5% | 6.5% |
| Other kernel time and the tunnel | 5.8% | 5.8% |
| Taken by the hypervisor | 5.2% | 7.4% |
| Idle | 13.3% | 4.4% |
| Workers with no task: no frame; awaiting tokens; stalled | 7.3; 3.5; 1.8% | 2.1; 0.0; 0.0% |
| Links busy; disks busy | 10.5%; 2.6% | 11.9%; 5.5% |
| **For each sequential second and execution** | | |
| CPU time of workers; daemons; kernel | 1.17; 0.092; 0.096 | 1.20; 0.103; 0.091 |
| Bytes sent; messages | 5.5 MB; 267 | 5.9 MB; 227 |
| **GB before packing** | | |
| Flushes; checkpoints; channels; log; audits | 152; 51; 85; 41; 18 | 138; 114; 67; 40; 6.5 |
| Peak of held state | 14 GB | 29 GB |
| A newcomer's first commit: median, p95, last | 0.6, 1.6, 5.3 s | 0.5, 3.0, 46 s |
| A leave: median, p95; late ones of 24 | 3.7, 11.2 s; 3 | 5.3, 13.5 s; 4 |
| Longest commit gap after a fault | 14.8 s | 14.0 s |

**The last ones.** With 0.7.0, the largest forecast ended last, and its sites were busy for only 62 to 74% of their last 28 s. Now one site ended 10 s after all others. The hypervisor had taken
17% of its machine, and it was the only one that was still busy.

**The makespan fell by 9%, and that is less certain than it looks.** The two sequential samples differ by 4% for the same work, which is why the efficiency rose by only 4%. The hypervisor
took 2 points more from the faster run. The fall of the idle share from 13 to 4% is the firm result.

These machines needed 1.75 times their limit, and the full night's target is 1.31 times its limit. Their makespans cannot be compared with the full night's 463 s, whose limit was 195 s.

## Wrong guesses

- **The simulator had predicted 16%**, from 448 to 376 s. It had the idle shares right, 16 and 3%.
- **I expected fewer bytes, and there are more.** Audits fell by two thirds. But both runs of all 60 forecasts now hold their state until the end, and each is
  checkpointed about every 36 s, which also forces a flush. By subtraction, the flushes that the policy chose fell from about 101 to 24 GB, and checkpoints took that back.
- **Concurrent runs make the median forecast later**, by 135 s. Time shares let all forecasts end together.
- **Uploads take twice as long.** The probable cause is the body store's three saved requests for each input. It was found by reading. A longer lookahead removed it on one host ([body-store.md](body-store.md)), and has not run on separate machines.
- One newcomer committed its first task after 46 s. That was not traced.

## What stands in the way

The pool is now bound by CPU time: 37% of the cores do something other than the two executions, and only 4 points of that are idle. Workers' excess
is 13 points ([night-waiting.md](night-waiting.md)), daemons and kernel 12 ([night-bytes.md](night-bytes.md), [active-backups-model.md](active-backups-model.md)), and the hypervisor 7.

## Answers

All 60 forecasts of both runs equal a single machine's, the largest included. Six of the machines computed the references afterwards with the new code, the largest
ones with `--local`, and `bench/check_report.py` compared them. For 0.7.0 it compared only the rasters and `outflow.csv`, since `summary.json` and the report have new fields.

The run without verification was not repeated.

## One host, alternately

    neap bench night --sites 8 --workers 4 --no-churn --eighth --data-mib 5790 --length 6000 --seed 53 --link-mbit 1000 --link-rtt-ms 2 --verify

**One host** of 32 virtual AMD EPYC cores ran nothing else. The commits alternated, with 0.7.0 first.

| | 0.7.0 | a7087496 |
|---|---|---|
| Makespan, s | 113.1, 110.4, 101.0 | 107.7, 102.4, 96.2 |
| Efficiency, % | 37.2, 37.5, 37.1 | 38.9, 37.4, 41.1 |
| Daemon CPU, s | 180, 173, 160 | 155, 151, 133 |
| Sent, GB | 10.4, 10.2, 10.1 | 6.9, 6.8, 6.5 |
| Idle, core-seconds | 179, 252, 213 | 119, 97, 88 |
| Taken by the hypervisor, core-seconds | 5.9, 0.7, 0.5 | 1.9, 0.9, 0.8 |

Bytes fell by a third, and daemon time by 13%. **The makespan shows no certain gain:** the ranges overlap, and the host got 11% faster during the runs, which favours the commit that ran second.
The target for this pool is 42%. All six runs had the same rasters and `outflow.csv`, which were not compared with a single machine's.
