# The full night in the order of least slack, and 1,000 sites

## The question

An eighth of the night has risen from 31 to 35% with longer tasks and a new order of members. The eighth has hidden losses before, such as the cost of repairs and the workers' excess. What does the full night reach now, and
what limits it? The night has never run on 1,000 one-core sites, and the storm, the drain and `hot-items` have not run there since 0.7.0. Those runs reuse a part of the same machines.

    neap bench night --sites 420 --members 8 --workers 4 --length night --time-scale 1 --seed 71 --client-host --verify
    neap bench night --sites 1000 --members 8 --workers 1 --length night --time-scale 1 --seed 71 --client-host --verify --memory 3500M

**Separate machines:** 210 virtual AMD EPYC (Zen 4) machines of eight cores and a client, and then 125 of them. The code is bf1d9a0a, and each column is **one run**. The scheduler was tuned on simulations of seed 71, so
that seed is not fresh. The sequential program takes as long on these machines as it did in the run of 0.7.0, but only because its faster kernel makes up for slower machines.

## Where the time goes

| | 0.7.0 | [3f64c342](full-night-with-both-designs.md), Zen 5 | 420 sites | 1,000 sites |
|---|---|---|---|---|
| **Makespan** | 463 s | 251 s | **318 s** | **667 s** |
| Sequential CPU time | About 115,000 s | 69,750 s | 115,500 s | 113,800 s |
| Limit: when the cores online add up to twice that | 195 s | 127 s | 189 s | 353 s |
| **Efficiency** | 24.7% | 23.9% | **32.9%** | **29.0%** |
| **Half, 90% and the last, in seconds** | | | | |
| Inputs uploaded | 20, 24, 24 | 26, 30, 31 | 10, 11, 12 | 5, 6, 6 |
| Sites that stay have finished | 418, 452, 453 | 231, 247, 248 | 305, 310, 317 | 599, 618, 667 |
| Files written | 296, 392, 463 | 220, 236, 251 | 309, 313, 318 | 599, 607, 667 |
| Long tail | 11 s | 4.0 s | 7.6 s | 49 s |
| **Core time up to the 90%** | | | | |
| Sequential work, for two executions | 50.5% | 48.4% | 67.1% | 62.2% |
| Further CPU time of workers | 13.3% | 16.8% | 14.1% | 11.0% |
| Daemons | 6.9% | 6.8% | 5.6% | 10.9% |
| Other kernel time and the tunnel | 11.3% | 8.0% | 7.7% | 12.5% |
| Taken by the hypervisor | 2.3% | 9.4% | 5.3% | 10.4% |
| Idle | 15.7% | 10.5% | 0.3% | 0% |
| Workers with no task: awaiting tokens; stalled; no frame | 9.7; not counted; 5.8% | 2.3; 0.4; 5.1% | 0.5; 0.1; 1.6% | 3.1; 4.6; 2.8% |
| Links busy; disks busy | 11%; 1.4% | 12%; 3.3% | 12%; 3.9% | 4.9%; 7.5% |
| **For each sequential second and execution** | | | | |
| CPU time of workers; daemons; kernel | 1.26; 0.14; 0.23 | 1.35; 0.14; 0.17 | 1.21; 0.08; 0.12 | 1.18; 0.18; 0.21 |
| Bytes sent; messages | 6.8 MB; 380 | 8.0 MB; 404 | 5.7 MB; 136 | 9.8 MB; 367 |
| **GB** | | | | |
| Before packing: channels; log; flushes; checkpoints | | 499; 206; 488; 371 | 371; 139; 870; 585 | 590; 261; 1,453; 948 |
| Checkpoints written | | 915 | 1,484 | 2,614 |
| A newcomer's first commit: median, p95, last | | 1.3, 3.1, 160 s | 1.1, 2.0, 7.9 s | 1.5, 3.1, 6.9 s |
| A leave: median, p95; late ones | | 5.2, 15.3 s; 28 of 200 | 5.5, 14.1 s; 19 of 200 | 3.3, 8.1 s; 45 of 476 |
| Longest commit gap after a kill; a freeze | | 4.0; 16.9 s | 5.5; 12.8 s | 27.8; 64.8 s |

**All 60 forecasts of both runs equal a single machine's**, the largest included. One healthy site of the 1,000 was suspended.

The last column's shares add up to 107%. The likely cause is that the kernel's and the hypervisor's time is measured for whole machines, including the cores of sites that are offline. So the idle row, which is
the remainder, is too low in both new columns, and the workers' own row is the better measure.

**Slower cores flatter the efficiency**, since a token's delay stays as it is. The new order has not run on Zen 5. The comparison on equal machines is that of the eighth: [30.6 to 35.4%](night-order.md).

**The last ones.** At 420 sites, 55 forecasts ended between 299 and 317 s, and the last waited for a replay. At 1,000 sites, 58 forecasts had ended by 610 s. One member of the ninth then ran by itself on one
slow core until 666 s, while 523 sites had no frame. No plan divided its tiles, and the cause was not traced.

## What stands in the way

40% needs 80% of the core time in sequential work. The pool hardly waits any more, so the 13 points must come from the other three rows, beside the hypervisor's 5.

1. **Workers take 1.21 s for each sequential second**, against a budget of 1.09. That is 8 points. [worker-cycles.md](worker-cycles.md) has the parts.
2. **Flushes and checkpoints are three quarters of the bytes**, and grow with the makespan, since every member is open to the end. [night-flushes-and-checkpoints.md](night-flushes-and-checkpoints.md) has their roofline.
   Daemons and kernel take 13 points together.
3. **On one-core sites**, daemons and kernel take 23 points, a crash stalls a member for up to a minute, and a late member is not divided.

## Hot items

`neap bench hot-items --variant NAME` with eight one-core sites on each machine, one run each, all with right answers. Tasks take 10 ms, and 0.3 ms in `tile-write`. The runs of `accumulate` have 8 s of work, and the others 2 or 3 s, so their start and
end weigh more.

| Updates a second | 75 writers | 300 | 1,000 |
|---|---|---|---|
| `accumulate` | 3,380 (46%) | 9,260 (31%) | 30,000 (30%) |
| `write-range` | 2,870 | 8,790 | |
| `tile-accumulate` | 2,990 | 11,090 | |
| `named-accumulate` | 2,700 | 10,730 | |
| `named-update` | 2,300 | 6,230 | |
| `tile-write` | 4,310 | **1,590** | |

Five forms rise. The tile with a `CommutativeWrite` falls, which was not traced.

On the same 38 machines, `accumulate` with 300 writers had 32% at 5efb2ba2, and 31 and 28% at bf1d9a0a. So the [changes to the barrier](barrier-reports.md) gained nothing there, and may have lost. The 49% of
[an earlier run](storm-on-separate-machines.md) had faster machines with five sites each.

## All desktops leave

    neap bench drain --sites 425 --servers 5 --holders 420 --data-mib 60 --tasks 6800 --time-scale 1 --confine --memory 22G --client-host

One run on 54 of the machines, with no announcement and no crash. The state was 26 GB instead of 40, because three checkpoint copies of 40 GB would have filled the servers' disks.

**The state reached the five servers with no rollback, and was read back intact.** The run ended after 362 s, where the last leave began at 315 s. The pool sent 8.1 times the state, against a target of 4 and 4.4 in the simulator.
133 of the 420 leaves were late, and the longest took 69 s. One healthy server was suspended twice while the state was read back.
