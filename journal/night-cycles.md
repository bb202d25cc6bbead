# Fewer cycles for each cell update

The verified night is bound by CPU time, and 71% of its cores run the flood module. The outputs must keep their bits, so the only options are
to skip work exactly, and to do the rest in fewer instructions.

**A round under the night's storms now takes 20% less time on the night's machines, and about 3% less again on another host with the last change.** Under uniform rain nothing can be skipped:
AVX-512 on Zen 5 is unchanged, and AVX2 and an idle Intel core are 6 to 9% slower. The sequential driver has the same kernel, so this shortens a night but does not raise its efficiency.
Nothing that was tried in the daemon was kept.

## Method

A probe linked all variants into one process, and ran them in random order on seven saved rounds of a forecast of 799 x 900 cells under the night's storms, from one state to another as a task
does. It compared the new states' hashes. Figures are medians of CPU time for each computed update, against the kernel of 8e58cc94, and equal variants differ by about 1%.

*Zen 5* is **one of the night's machines**, with the probe on all eight virtual cores. *Intel* is **one shared host** with Ice Lake cores, at a load of about 25 on 32.
No hardware counters were available on either.

## The roofline

A step of a block of 16 cells is 157 vector operations, of which six are square roots and two divisions, with about 50 loads and 9 stores.

| | Bound | Measured for a wet block |
|---|---|---|
| Zen 5 | Four vector units: 39 cycles, or 78 for each of two hyperthreads | 26 ns, or 78 to 90 cycles at 3 to 3.5 GHz. The clock is not known |
| Intel | The divider: 136 cycles by published timings | 51 ns, or 143 cycles at 2.8 GHz |

On Zen 5, rows that fit in the L1 cache were only 0 to 6% faster than whole rings, and deleting two of the six roots gained 1%. So the kernel was near its bound, and only fewer blocks could gain much.

## Skipping dry blocks

A round computes each row from its first wet cell to its last, with a margin of 16 cells. Of those blocks, 19% have no discharge early in a forecast, and 44% at its end, when streams and ponds are scattered
over dry slopes. Sets of blocks for a whole round would need that margin too, so each step selects its own: a row has 64 blocks at most, and a set is one word.

- **The exact set is not known in time.** A cell may get water from the row to its south, whose depth the previous step has not yet updated. So a skipped block keeps *valid* measurements, and
  the cells to update are chosen after the faces on both sides.
- **A margin of one cell, not one block.** A stream two cells wide would otherwise take three blocks. The update keeps a flag for each cell.
- **Rain on dry cells needs no faces.** The first version gave rainy blocks the whole step.

| Change, each on top of the last | Zen 5 | Intel |
|---|---|---|
| Sets of blocks, with the update inside the x loop as before | 0.96 | 0.96 to 1.00 |
| The update in its own loop | 0.90 | 0.99 to 1.01 |
| Rain without faces, one pointer for each row, and two exact fused operations (0.7 of these points) | 0.856 | 0.89 |
| The next block starts before the roots of this one are needed | 0.830 | 0.88 |
| Friction coefficients once a round, which also takes roughness out of the steps | 0.823 | 0.89 |
| The update measures its cells for the next step | 0.816 | 0.91 |
| Arrays 69 blocks apart instead of 63 | **0.797** | **0.88** |

The rows come from four runs of the probe. With AVX2, the last row is 0.81 on Zen 5 and 0.73 to 0.83 on Intel.

The joined loop that was arranged for Intel's divider ([night-waiting.md](night-waiting.md)) cost 6% on Zen 5, and is gone. Arrays of 4,032 bytes probably made the next block of one array alias a store to
another in the low 12 address bits. Strides of 68 to 73 blocks were equal.

## Prefetching what is hashed

In a profile of a night on **separate machines**, hashing had 3.9% of the cores, and over half of that was one load. Only the active columns were prefetched, but a task hashes whole rows of the bed and of both states.

| Intel, with the hashing of a task; tenth percentiles | Time |
|---|---|
| Whole rows are prefetched | 0.976 |
| Dry blocks also skip their bank factors | 0.968 |

Twice the rate of prefetches, or a rate that follows the wet blocks, made no difference. **Neither change has run on Zen 5.**

## Wrong guesses

- **The ring overflows the L2 cache.** It has 1 MB for each of two hyperthreads, and Zen 5 has 1 MiB for both. But moving each step over a band of 3 or 6 rows, which needs a third of that, was 2 to 3% slower.
- **Fewer operations are faster.** They are only if no store replaces them. Each of these is exact:

  | Stored instead of computed again | Operations; stores in a step | Zen 5 |
  |---|---|---|
  | Depths as floats | -4; +1 | 4% slower |
  | Transfers as integers | -4; +2 | 5% slower |
  | The four limits of a cell | -6; +3 | 5% slower |
  | Both signs of the bed's rise | -4; 0, with four more arrays | 5% slower |
  | All of them | | 22% slower |

- **A deeper pipeline.** Three stages were 1 to 2% slower than two, and unrolling gained nothing.
- **Skipping the Froude limit's root** behind a branch gained nothing on either CPU.
- **One limit, chosen by the sign of the discharge**, instead of two. On Intel under uniform rain it was equal with AVX-512, and 7 to 10% slower with AVX2.
- **Starting both vectors of an AVX2 block before finishing either** had a median 4% better and a tenth percentile 2% worse, so it was not kept.

## The benchmark's sequential time

It is the count of updates times their cost in a sample, and the sample of the full night was cut to 3,400 of 14,700 simulated seconds. That has 75 to 80% of wet blocks, against 63 to 75% for whole forecasts,
and an update cost 3 to 8% more in three pairs of runs. So the new kernel would have raised the reported efficiency by that much. Large nights now time several of their smallest forecasts at full length.
The two eighths that ran between the two changes have that bias.

## The daemon

In the profiles of those eighths, daemons had 3.6% of the cores with active backups and 6.3% with two runs, and the tunnel 1.4 and 2.4%. No function of the daemon had over 0.4%.
These were the messages of 906,000 tasks, in 130 **simulated** seconds of the verified eighth before tall tiles:

| Kind | Thousands |
|---|---|
| Batches and their receipts | 1,006 |
| Channel segments; their previews; their receipts | 761; 454; 245 |
| Steal requests, snapshots and transfer orders | 348 |
| Membership | 173 |
| Checkpoints | 118 |
| All | 3,290 |

**Tried: tokens wait for a quarter of the time that their program's frames wait for a worker, and then need no preview.** Frames waited 46 ms there, so a third of the messages seemed avoidable. With tall tiles and queued programs they
wait about 9 ms, and the first 25 simulated seconds had 589,000 messages against 582,000; with half of the wait, 566,000. The real eighth then showed large members waiting for tokens, so the change was dropped.

## What remains

Of the workers' samples in a forecast's later rounds on Intel, before the prefetches: steps 70%, loading and storing rows 8%, hashing 4.4%, halos 3%, the loop over rows and steps 2.4%, and clearing and copying 2.9%.
Estimates for what was not built:

| Cut | Expected gain |
|---|---|
| For square cells, one multiplication of the allowance instead of four | 1% of the steps |
| Clearing only the four arrays of the ring whose stale values are read | 0.3% of the workers |
| Fewer parallel loops in a saturated pool. Helpers had 27% of the task time with two runs, and a divided task costs about 9% more | Up to 3% of the workers, for later large members |
| Halos extrapolated from two rounds | A fifth of their bytes, for twice the time of packing |
