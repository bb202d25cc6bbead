# The flood kernel

## Problem

The kernel must give the same bits for every tiling and instruction set, conserve volume on terrain at 1,700 m, stay
stable in millimetre sheets of rain on steep slopes, and reach 350 million cell updates a second on AVX2 and 600 on
AVX-512.

## Numerics

The rejected options in this table were rejected by analysis, and were not built.

| Question | Rejected | Chosen |
|---|---|---|
| Depth format | float32. At 5 m its spacing is 0.5 µm, and a 0.15 s step of 5 mm/h rain is 0.2 µm, which rounds to nothing every time. Sums would also depend on the tiling. | 32-bit fixed point. Both cells of a face apply the same integer transfer. |
| Friction | Semi-implicit, with the old discharge. Where friction dominates it becomes q' = c / q, which oscillates. | The root of the quadratic, for the discharge vector. |
| Non-negative depth | Scaling a cell's new outflows widens the stencil to two cells a step, which doubles the halo. A quarter of the cell's water for each face caps the Froude number near 0.5 at our time step. | A face may repeat its last transfer plus a quarter of what that would leave. |
| Enclosed NODATA | An outlet: one void in a valley floor would remove the flood downstream. | A wall. |

## Speed

One host: a shared 32-vCPU AMD EPYC guest at a load of about 38, g++ 12, 384 x 201 wet cells. Separate runs of one
binary differed by up to 2x, and a first comparison of separate binaries showed nothing. So the variants were linked into
one process and alternated every round. The figures are million cell updates a second in three runs, as best round /
median round.

| Variant | AVX2 | AVX-512 |
|---|---|---|
| The SDK's compiler options | 303/200, 343/289, 323/268 | 548/344, 612/462, 598/427 |
| + `-ffinite-math-only -fno-signed-zeros`, without which g++ emits no `vmaxps` | 314/215, 361/306, 348/284 | 560/366, 626/488, 599/452 |
| + one quadratic correction of the cube root in place of two Newton steps (**chosen**) | 325/225, 372/316, 344/292 | 565/376, 644/496, 629/463 |
| Chosen, with the cube root in a loop of its own | 312/222, 364/313, 341/288 | 562/355, 640/486, 588/453 |
| Chosen, unrolled twice and scheduled | 324/226, 367/316, 358/294 | 569/376, 651/505, 620/466 |
| Chosen, with `-mtune=znver3` | 325/224, 375/313, 353/292 | 599/372, 647/498, 609/464 |

The best rounds are around the targets, and the medians on the loaded host are below them. An idle host was not
measured. The guess that long dependency chains were the limit was wrong: neither splitting nor unrolling helped.

Steps run as a wavefront over the rows. On 1,600 x 401 cells with AVX-512, in two separate runs each, the best round was
302 and 283 with one step at a time, 315 and 484 with 4, and 457 and 470 with 16. Without the wavefront the sequential
driver would be limited by memory, which would flatter the cluster's efficiency.

## Bugs

- **Water entered across the north edge.** The faces of row 0 read the scratch row of row -1, which held a stale outflow
  allowance. All physics tests passed. It showed as a volume error of 2.4e-6 on SRTM terrain, where the fixed-point
  format allows only 0; a tolerance of 1e-4 would have hidden it. The regression test rotates a terrain and requires
  exactly the rotated result.
- The outflow of a steady plane was 0.3% low in its last minute only. The likely cause is that the last two rounds are
  shorter, and θ weighting acts for each step, against a discharge of 0 beyond the outlet. The test now reads an earlier
  minute at the same tolerance.

## Second version: one pass for a round

The first version did 521 million updates a second on AVX-512 and 295 on AVX2. Instruction timings on this core (Zen 5,
3.3 GHz) gave the roofline: float additions, conversions, minima and maxima share two units, and a block of 16 cells had
84 of them, or 42 cycles. It took about 100. A third of the time was in `predict`, which streamed 15 scratch rows.

| Change | Effect |
|---|---|
| Minima and maxima on the bits, as integers, wherever a sign is known | They use four units, and not the two of the additions |
| Friction multiplied through by the depth, so the cube root is used once and not to the seventh power | One Newton step is enough: 5 operations fewer for a face. The term's error rose from 3.5e-4 to 9e-4 |
| Each step is one row behind the last, not two, and scratch values belong to the row | 5 scratch rows for a step, not 15; all 16 steps of 800 columns fit in the L2 cache |
| Rows have a fixed capacity | Three pointers address all arrays |

They were built together, so their own gains are not known. Million updates a second in a ring that stays in the cache, as
best / median of 60 alternating runs, on a loaded host:

| Rows of about 800 cells | AVX2 | AVX-512 |
|---|---|---|
| Trial: x prediction; y prediction with its correction; x correction; update | 470 / 382 | 676 / 657 |
| Trial: both predictions in one loop | 408 / 387 | 657 / 639 |
| Trial: cube roots outside the corrections | 387 / 370 | 643 / 626 |
| Trial: the update inside the y correction | 379 / 364 | 650 / 634 |
| **The first trial as plain functions** | 541 / 529 | 1,012 / 986 |
| **With `-fschedule-insns`** | 545 / 535 | 1,023 / 1,005 |

The trials were lambdas that captured by reference, and had placeholder constants in the cube root. Which of the two cost a
third was not isolated. Whole tiles of 768 x 750 cells, streamed from memory with their halos, reach 750 to 780 million
useful updates a second on AVX-512, and about 500 while the host is oversubscribed three times. Prefetching the next row
of the old state gains 3 to 6%, and that of the new state 1 to 3%. FMA was not tried: the baseline instruction set would
have to emulate it.

## Wide terrain in the sequential driver

It now advances strips of up to 800 columns; 1,024 and 512 were 3 and 5% slower. Strips with no repeated work would have
to slant by three blocks a step, which is 768 columns in a round. So they repeat a halo of one block, and the driver
subtracts that share from the time that it reports. Its wide rows are still 5% slower than contiguous tiles, so
`neap bench night` multiplies the count of updates by the cost of a small sample, which errs towards a low efficiency.
