# Which members run when

## Problem

In the [full night](full-night-with-both-designs.md), 11.5% of the core time idled, nearly all of it after 165 s, and helpers of parallel loops had 26% of the task time although the pool was
saturated. Small members ran in the waits of large ones, got ahead and ended early. The large ones then had nothing to fill their waits. Two [earlier attempts](night-waiting.md) had changed one rule each, and gained nothing.

**On separate machines, an eighth of the night fell from 336 to 299 s. Idle cores fell from 6.2 to 3.2%, helpers from 21 to 5% of the task time, and moves by half. The held state fell by only 6%.**

## The ideal

The figures are task seconds of the full night, for one member and run.

| Forecasts | Each member | Share of the work | Least time, with its 3,400 rounds |
|---|---|---|---|
| 1 to 3 | 860 to 3,600 s | 45% | About 120 s on 2 to 8 sites: a task and a token delay for each round |
| 4 to 13 | 230 to 490 s | 25% | 60 to 120 s on a site of its own. A second site gains little, because of the token delay |
| 14 to 60 | 40 to 190 s | 30% | 15 to 50 s on a site |

The pool's capacity allows an end at 190 to 220 s, and is small in the first 45 s. So the middle class is as critical as the largest forecast, and only the last class has slack.

There are 960 members for 420 sites, and about two active tiles for each core. A site therefore has no queue of members to admit. With half as many open, it would have fewer tasks than cores.
So admission was not built, and neither the held state nor the checkpoints can halve by an order alone.

## What was built

1. **Least slack first** (`time_sharing.h`). A collection yields to one with a larger *critical load*. A spanning collection no longer precedes a whole one that needs all of its site.
2. **Plans do not discount a whole collection whose own load is near the pool's mean**, so spanning parts stay off its site.
3. **Backfill is preempted.** Before, it held the workers, so a task of a spanning collection took the cores by splitting four ways, and backfill was limited to fewer tasks, which split too. Now that task starts in a further
   worker, and one loop pauses on a futex. The limit on backfill and its two parameters are deleted.
4. **Moves need a larger gain among other work**: 25% more for a whole collection, and 5% more for a spanning one. Independent anchors have a target too.
5. **The small members of a verified batch are one tile**: those of 33 forecasts in the night.
6. **Large collections keep their rank and their sites until they end**, by an offset in the critical load and a least remaining fraction in plans.
7. **The flood program divides its remaining fraction by the rounds in a task.** Loads compare programs as if they had equal numbers of tasks.

## Measured

**Separate machines:** `neap bench night --sites 52 --members 1 --workers 4 --length night --time-scale 1 --seed 61 --client-host --verify`, one run each, on the same machines. They were slower than those of the full night.
The last column has steps 1 to 5, and step 7 for members of several tiles. The builds may also differ by other changes of the same hour. All 60 digests of the last equal those of
[an earlier eighth](eighth-after-concurrent-runs.md).

| | Before | Before, with two rounds a task in all tiles | After |
|---|---|---|---|
| Makespan | 336 s | 322 s | **299 s** |
| Idle | 6.2% | 3.6% | 3.2% |
| Helpers' share of the task time | 21% | 19% | 5% |
| CPU time of workers, for each sequential second | 1.27 | 1.25 | 1.17 |
| Moved items; GB sent | 5,535; 201 | 5,103; 195 | 2,866; 162 |
| Channel bytes before packing; mean held state, GB | 76; 22.9 | 66; 23.2 | 43; 21.6 |
| Offers of retries | 7,850 | 13,779 | 465 |

In the **full night** on separate machines at bf1d9a0a, with all other changes of this release, 2.0% of the core time idled and helpers had 4% of the task time. It took 318 s on machines on which its limit is 189 s.
The long tail was 7.6 s, and the largest forecast ended at 304 s. Channels carried 371 GB instead of 499, and the peak of held state was 229 GB instead of 215.

**One host**, two sites of two workers, one large and four small forecasts with `--no-verify`, one run each: helpers fell from 4.2 to 0.1 s, and the task time from 72.6 to 65.6 s. The files were equal.

## The simulator

Its defaults are now the fast calibration of [night-waiting.md](night-waiting.md), and the round trip grows with the stride. Before these changes, with `--round-stride 4 --verify`:

| | Simulated | Separate machines |
|---|---|---|
| The eighth of seed 61: makespan; idle | 229 s; 7.6% | 254 s; 14% |
| Its workers' CPU time | 23,500 s | 23,900 s |
| Seed 71: makespan; idle | 230 s; 9.2%, for a quarter | 251 s; 11.5%, at full size |
| Helpers' share | 8 to 11% | 26% at full size |

So it has the CPU time right, and about two thirds of the idle time. It missed the helpers because its backfill never paused, which it now does. It also charges a split less than real cores do.

## The steps

**Simulated**, an eighth with `--round-stride 4 --verify`, one run each. Equal designs differ by about 3 s, and a crash in the last 20 s can add 15. Both seeds were used for tuning.

| Seed 61 | Makespan, s | Moves | What ended last |
|---|---|---|---|
| Before | 229 | 4,183 | Large and middle forecasts |
| Preemption, and priority by size | 231 | 4,144 | The largest, on one site |
| Also a target 30% earlier, which anticipates the pool's growth | 223 | 5,685 | Small ones |
| Instead, a target that falls near the end, and step 4 | 224 | 3,772 | Middle ones |
| Also step 5; the same with equal rounds among whole members | 223; 222 | 3,571; 3,826 | Middle ones, and the download |
| With two rounds a task in large tiles, and a lead of 0, 0.25 or 0.5 in the plans of large members | 232, 234, 226 | 3,762, 4,094, 5,318 | Forecasts 10 to 13 |
| Step 7, and a lead for middle members too, in four variants | 226 to 235 | 5,893 to 8,153 | Forecasts 8 to 13 |
| **Steps 1 and 2, with no lead** | **213** | **2,517** | Small ones |
| Step 1 without step 2, and a lead of 0.04 | 213 | 3,067 | Middle ones |

| Seed 71, with steps 1 to 5 and 7 | Makespan, s | End of the largest, s |
|---|---|---|
| Without step 6 | 207 | 192 |
| An offset of 0.15 alone | 207 | 192 |
| **An offset of 0.2 to 0.3, and the least fraction** | **202** | 180 |
| The same with a smaller offset, `lead_exponent=0.25` and `part_count_exponent=0.2` | 220 | 174 |

With all steps, one run each:

| **Simulated** | Before | After | |
|---|---|---|---|
| The full night, seed 71 | Not run; a quarter took 230 s | 208 s | Idle cores stay at about 3% from 35 to 180 s. The largest forecast ends at 183 s, and over 50 forecasts between 185 and 195 s |
| An eighth with `--no-verify`, seeds 61 and 71 | 139, 142 s | 138, 137 s | Most members are bound by their rounds. The later runs also have other changes of the same day |

## Wrong guesses

- **Contention means other programs.** A lone program's independent anchors on other sites counted as other work, and so got the larger least gain. So did a lone stencil beside a slow link, whose test fell from 0.90 to 0.76. Plans now count only other collections for that.
- **The largest members were the problem.** Every design that ended them at 150 s made the middle ones late instead. Those shared their sites with spanning parts that had priority, and by the time that a plan split them,
  the token delay allowed no faster rounds.
- **An earlier target ends a large member earlier.** Beyond about 12 sites it gained nothing and doubled the moves. An oracle for the pool's growth changed the largest member's course little or not at all, since its plans seldom meet their target.
- **A pause is invisible.** Paused tasks seemed overdue and were repeated on other sites, whose elapsed times then inflated the loads up to fifty times. Backfill is now offered only after 600 ms.
- **Ending together is the goal.** When all 60 forecasts ended within 5 s, the client needed a further 12 s for their output.

## What is left

- **The tail.** In the simulated full night, the pool empties at about 190 s, the last forecast ends at 200 s, and the client's link of 1 Gbit/s is busy until 208 s. Most forecasts still end together. Running the middle ones to completion earlier
  would hide the download, and was not built.
- The largest forecast ends only 5 to 20 s before the pool, also with tasks a quarter faster.
- A site with one worker preempts nothing, since its tasks do not report whether they have a loop.
- Finish estimates assume equal rounds. A small forecast that yields ends later than its expected time, though within its latest one by construction. This was not measured.
