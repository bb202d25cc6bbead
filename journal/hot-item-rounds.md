# Rounds on hot items: relay trees, early releases and batched accumulations

## Problem

`neap bench hot-items` reached 17% efficiency on 300 sites, and on one host it was slower than Ray and Dask. One owner
granted and revoked every permission, and each task moved its 32 KiB delta through the worker ring.

Simulated figures run the benchmark's own module on office links, with updates of 10 ms and 32 for each site and round,
unless stated. They are single runs, in which rounds vary by about 15 ms. The simulator charges nothing for daemons or TLS.

    hot_items_simulation_test --gtest_also_run_disabled_tests --gtest_filter='*variant0_sites300_tasks32'

## Roofline

A round is 320 ms of work, so 85% leaves 56 ms. A hop takes 3 ms: a round trip to the backup and one way to the receiver.
A site reads about 12 of the 16 arrays and changes as many, which is 3 ms of its link each. Through one link, 300 sites
would take 0.9 s each way, so both directions need trees, with different inner nodes for different arrays.

| Step on the critical path, with trees of two levels | Time |
|---|---|
| Sites end their last tasks at different times | 10 ms |
| Deltas go up: 3 hops, and 17 arrays into one link on each level | 18 ms |
| Copies go down likewise | 18 ms |
| Joins and spawns, if they do not overlap with the above: 3 hops each | 18 ms |
| Revocations and requests, if they precede deltas and copies: 3 hops each | 18 ms |

So the limit is 87% if the last two rows overlap with the others, and 80% if not. An `update` carries its 32 KiB to the
owner, whose link allows 3,815 a second.

## Results

Simulated, in updates a second over the whole program: 6 rounds, or 2 for `update`. A commutative `write` gave the same
figures as `update` at 75 and 300 sites.

| Sites | 75 | 150 | 300 | 600 |
|---|---|---|---|---|
| `accumulate` | 5,648 | 11,207 | 21,628 | 40,650 |
| `write_range` | 5,772 | 11,310 | 21,899 | 41,355 |
| `update` | 3,037 | 3,314 | 3,478 | 3,570 |
| Messages of the busiest site over the median, `accumulate` | 1.6 | 2.2 | 4.0 | 7.4 |
| The same for `update`, whose owner receives every update | 9 | 21 | 55 | 119 |

| Updates for each site and round, 300 sites | 8 | 32 | 64 | 128 |
|---|---|---|---|---|
| Efficiency from the third round on | 52% | 83% | 89% | 95% |
| Efficiency of 6 rounds, with submission and module | 39% | 72% | 82% | 90% |

When half of the sites are 1.7 times slower than the others, 6 rounds of 32 updates reach 66%.

The workload changed too: a separate frame now hashes and frees the old arrays, so that no update waits for that.

| | Old runtime, old workload | Old runtime, new workload | New runtime, old workload | New runtime, new workload |
|---|---|---|---|---|
| Simulated, 300 sites | 42% (4 rounds) | 48% | 68% | 72% |
| One host, 16 sites, 10 ms | 79 to 80% | 76 to 81% | 85 to 86% | 86 to 88% |
| One host, 16 sites, empty tasks, thousand updates a second | 10 to 12 | 12 | 86 to 88 | 87 to 102 |

The ranges are of three alternating runs on an idle host. With emulated office links, the 16 sites went from 59 to 61%
(old runtime and workload) to 79 to 80%.

Against the peers, on an idle host with 16 workers and empty tasks, in thousand updates a second (medians of three):

| Updates for each writer and round | Neap | Ray | Dask | MPI |
|---|---|---|---|---|
| 32, which the peers send to an actor | 101 | 3.1 | 1.5 | |
| 32, which the peers sum in each writer | 97 | 24 | 16 | 350 |
| 8,192, which the peers sum in each writer | 465 | 3,414 | 2,560 | 8,007 |

Neap has a frame for each update in all rows. With `--local`, one costs about 4 us in the site and 4 us in the worker, against
0.8 us for the sequential kernel. Allocation is a fifth of that, and no other overhead stands out.

## What each change gained

In the order in which they were made. The first ones were measured while stealing still wasted a quarter of each round.

| Change | Gain |
|---|---|
| Holders relay permissions along 17 fixed trees | 300 sites: 759 to 713 ms a round; the busiest site went from 12.6 to 5.5 times the median |
| Range marks take 2 bytes instead of 28 (with relays) | `write_range`, 300 sites: 1,207 to 709 ms, and 61 to 2.4 MB on the busiest link |
| An item stays if its queued updates take longer to send than to run | `update`, 300 sites: 1,930 to 3,482 a second |
| Bursts are spread with no steals (`Spreader`) | 75 sites: 514 to 473 ms |
| Quick splits run before long tasks | 468 to 433 ms |
| A site steals before it runs out | 10 ms, also when half of the sites are 1.7 times slower |
| An idle shard releases its deltas early | 17 ms |
| Copies are pushed to the shards that sent deltas | 10 ms |
| Two levels instead of three | 150 sites: 10 ms |
| Batches of accumulations, which stay on a site while they are shorter than moving their arrays | Most of the gain with empty tasks: one site now runs a round of 512 alone |
| An accumulating shard delays its batches by 2 ms at most, not 20 | One host, 16 sites, 512 empty updates each: 103,000 to 129,000 a second, together with bursts at barriers |

## Failures and wrong guesses

- Relay trees alone gained only 6%. A timeline of busy sites showed that a quarter were idle in the middle of a round.
- Early releases and pushed copies at first gained nothing. The predictor learned only from revocations that found the
  shard idle, but the next round's frames usually arrive first. It now asks whether the shard was idle since its last use.
- Thieves took arrays together with their queued updates of 32 KiB. Everything still on its way to the old owner then
  crossed the network again, so throughput fell as writers were added.
- The hashing frame needs all 16 arrays, so it became runnable last, ran last and was stolen. Its frees then moved 16
  bodies on the critical path. A run that deeper ones have overtaken now goes first.
- With most seeds, the hashing frame got 1/17 of the pool in a burst, which cost 30 ms. The first fix spread only known
  splits, but the root site then never ran one. A burst now spreads the siblings of its prevailing microthread.
- Refusing steals of the last one or two accumulating frames changed a round by -1 and +10 ms.
- Deltas with no permission were not built. The permission is requested when the frame starts, so its round trip
  overlaps with the task, and a linearizable read must know who may hold deltas.
- Owners are not spread. With relays an owner handles one holder for each array. For `update`, spreading could gain up
  to 3.4 times, since the hottest array gets 30% of the updates.
