# Stealing: which frames move, and from whom

## Problem

A stencil runs at the pace of its most loaded site: with 16 tiles a site, one site with 17 costs everybody 6%. Its sites
are also idle for a moment in most rounds, so a thief that reacts to idleness alone moves tiles for ever.

All figures here are **simulated**, with office links, one worker a site, and one run of seed 1 unless two are given.
The workload is `tests/modules/dataflow/grid_stencil.cpp`: 16 tiles of 192 KiB a site, all created on one site, and 10 ms
tasks. "Steady" is the busy fraction in the last tenth of the ideal run time. "Whole" is the efficiency from submission
to result.

## Options tried

The first design probed random sites, and evened out the number of anchors with a waiting frame, but always gave at least
a quarter of the ready frames.

| Step | 16 sites: steady, whole, moves | 100 sites: steady, whole, moves |
|---|---|---|
| First design (100 and 50 steps) | 99%, 96.5%, 1,487 and still rising | 98%, 89.7%, 13,288 and still rising |
| Even out measured round times; probe neighbours and the hinted site; busy sites probe for fairness | 100%, 97.0%, 876 | **79%, 71.8%**, 9,845 |

Wrong guess: that the drop at 100 sites came from a site that was the backup of several shards. Every site was the
backup of exactly one. A log of each steal showed the cause: two sites with different estimates of one program's share of
the pool each took that program for a starved one, and moved half their tiles. A program now never displaces itself.

The next steps are cumulative, with 50 steps on 16 sites and 30 on 100 (seeds 1 and 2).

| Step | 16 sites: whole | 100 sites: whole | Kept |
|---|---|---|---|
| A program never displaces itself | 94.2% | 83.3%, 77.2% | yes |
| Remember refuted hints, so that gossip cannot bring them back | 92.1% | 85.2%, 84.5% | yes |
| No lifelines for a site that has tiles | 91.5% | 78.2%, 81.1% | yes: no gain in time, but it saves about 18 messages for each wait |
| No small cuts while a fresh hint names a site with 8 times the load | 94.7% | 83.8%, 81.1% | yes, though within the noise between seeds |

All four end at 98 to 100% steady, with no tile moving. What is lost is the first 10 to 15 rounds, in which each tile moves
about five times, and every first token for a tile passes through the collection's directory shard.

With 1 ms tasks the steady figure is 76 to 91%: a token takes 4 ms between sites, and single tiles that were moved to even
out the load have all their neighbours elsewhere. See [stencil-cost.md](stencil-cost.md) for the next step.

Fork-join (Fibonacci of 23, 10 ms tasks, 100 sites) reaches 95% under either design. A thief takes half of the frames at
the bottom of the stack, not half of the stack, which would be nearly all the work.

## Checkpoints by program

A message releases only when its batch is saved, and a batch used to hold every change in the shard. So one token of one
program shipped the tiles of all the others. An attempt that has neither sent nor consumed a message is now left out of
the batch until its own checkpoint is due (`src/dataflow/checkpoint_timer.h`).

## Sharing, deadlines and slow links

`tests/simulation/scale/sharing_test.cpp` showed three faults of the design above. Figures are simulated.

| Fault | Before | Change | After |
|---|---|---|---|
| 60 equal programs on 420 sites: smallest and largest share of the mean | 0.07, 9.0 | A program's share is its measured core count, not its number of shards; it also weights each site's time slices; the ratio that justifies a steal fell from 2 to 1.25 | 0.71, 1.8 |
| A program with a deadline, 4.6 s of work, on a full pool of 64 | 11.7 s | Probe at once on falling back to a less urgent program | 15.7 s: a wrong guess |
| | | Gossip names the site with the earliest deadline in its backlog | 6.9 s |
| One link of 32 drops to 5 Mbit/s under a stencil; busy fraction | | Tiles count as slower while their batches are overdue | **0.01** |
| | | A stalled site keeps counting its tiles as load | 0.95 |

The collapse to 0.01 came from a rule meant for frames that never fire: after 0.5 s of idleness, a thief reported no load.
In any stall, every site of a stencil then took half of its neighbour's tiles, the site with the slow link included.

## Sharing a site by rounds: tried and dropped

In a night, the largest catchments end last, with too few tiles to fill the pool. The guess was that they should get more of
each site: time slices in proportion to round time, no fairness steals between stencils, and busy thieves from twice their
own load instead of four times. One run each of `neap bench night --sites 28 --duration 45 --task-ms 100`, on **separate
machines** (seven, of eight cores):

| | Makespan | Efficiency | Bytes sent |
|---|---|---|---|
| Equal time | 97 s | 0.55 | 58 GB |
| By rounds | 111 s | 0.47 | 68 GB |

The tail got no shorter, and more was sent. The three changes were not measured separately, and a run has some 15 faults, so
this shows only that there was no gain.

## The full night scattered its members

The first full night (420 sites, **separate machines**) was abandoned after two minutes. Its median site was busy for half of
the time, and the largest forecast had touched 392 shards. The simulations had shown nothing, because each ran one stencil.
With 480, evening out two sites' loads by a tile or two started a new part of some member each time, and the fairness rule cut
the small members. Every part must replicate its tiles in each round, and waits for the slowest of the others.

A thief now names its collections. A victim adds to those first, and starts a new part only by giving at least a third of a
group that is among the pool's largest. Stencils make no fairness steals from each other, and a waiting site probes the peer
whose token came last. These changes were measured only together: 100 s into the second night, the median site ran tasks for
4.2 s of a sample of about 6.3 s, against 3.0 s.

[night-scheduling.md](night-scheduling.md) has the design that replaced these rules.
