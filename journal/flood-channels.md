# Channels that are oblique to the grid

## Problem

A channel of 3.5 cells at 45° was 7.9 m deep where Manning's formula gives 3, and its depth depended on the time step.
De Almeida's weighting, with θ = 0.9, mixes each face with its neighbours at every step. Beside a bank the neighbour is 0,
so this is a drag of 5% a step, which grows as the step shrinks. Every earlier test had a plane or a channel along an axis.

## Damping

| Option | Verdict |
|---|---|
| θ = 1 | Not built. Only friction would damp short waves, and at n = 0.01 there is little. |
| Skip dry neighbours | Not built. Across a sloping bank the neighbours are wet and still differ. |
| A fixed fraction of the divergence's gradient in each step | Not built. It is 0 in steady flow, but its viscosity still grows as the step shrinks. |
| **The divergence's gradient, with a viscosity of 0.09 √(gh) times the wave spacing** | 0 in steady flow, and independent of the step |

In one dimension this has the form of the old weighting. 0.09 is about the most that keeps the old Courant number of 0.9,
so the step counts are unchanged. √(gh) comes from the exponent bits, in two integer operations. The divergence of a
boundary's cell is set to 0, since there it does not vanish in steady flow.

## The steps of a bank

Damping alone is not enough, by calculation. A face has the depth of its shallower cell, so a row of five cells at 45° has
four open faces. With the lower friction of the outer ones that is 82% of the conveyance, or 12% too deep. The outer faces
should carry 1.5 times their share.

Let r be the depth of a cell's shallower face over its own depth, along the axis where that is larger. The cell raises the
conveyance of its faces by 5/12 (1 − r). The same 5/12 follows from both limits: a vertical bank needs √2 at r = 0, and on a
gentle bank each cell owes a quarter of 5/3 (1 − r). Planes and channels along an axis have r = 1.

The factor is set once a round. It needs the depths of the neighbours, so the west and north halos grew from 16 to 17 cells,
as the others were: 3% more halo cells, no more updates, and the same state. Rejected by analysis: the bed alone mistakes
a thin sheet on an oblique plane for a bank, and a factor from the discharges would feed back on itself.

Depth in metres, for a normal depth of 3, with cells of 10 m, n = 0.03 and a slope of 0.0005 unless stated (before → after):

| Channel | 0° | 10° | 18° | 27° | 35° | 45° |
|---|---|---|---|---|---|---|
| 3.5 cells, vertical banks | 3.03 → 3.00 | 3.82 → 3.09 | 5.16 → 3.11 | 6.76 → 3.08 | 7.64 → 3.10 | 7.86 → 3.00 |
| Banks of 3 cells | 3.03 → 3.00 | 3.12 → 3.01 | 3.27 → 3.02 | 3.43 → 3.03 | 3.57 → 3.03 | 3.64 → 3.01 |
| 1.5 cells, vertical banks | 3.03 → 3.00 | 6.88 → 3.30 | 8.20 → 3.31 | 8.19 → 3.07 | 8.20 → 3.05 | 8.22 → 2.99 |
| Cells of 50 m | 3.00 → 3.00 | 3.52 → 3.15 | 4.15 → 3.19 | 4.94 → 3.12 | 5.92 → 3.14 | 6.20 → 3.00 |
| The same with 64 steps a round | 3.00 → 3.00 | 3.87 → 3.15 | 5.15 → 3.19 | 6.41 → 3.12 | 7.47 → 3.14 | 7.43 → 3.00 |
| n = 0.01, Froude number 0.66 | 3.14 → 3.00 | 4.86 → 3.07 | 7.45 → 3.08 | 7.99 → 3.06 | 8.24 → 3.07 | 8.27 → 3.00 |
| n = 0.01, Froude number 0.86 | 3.14 → 3.00 | 5.22 → 3.13 | 7.70 → 3.19 | 8.09 → 3.15 | 8.27 → 3.46 | 8.29 → 3.12 |

The last row misses 10%, probably because the outer faces reach the Froude limit. The front of the analytic flood wave is
now 40 m ahead after 1,800 m at n = 0.1, where it was within 30, so that test's tolerance grew by a cell for one of
its four cases ([independent-check.md](independent-check.md#the-analytic-flood-wave)).

## Speed

One loaded host. Both versions ran in one process in alternating rounds of 780 x 200 wet cells, timed by thread CPU time.
The figures are the median ratios of updates a second to the old kernel's, which did 320 to 400 million on AVX-512 and
260 to 300 on AVX2. They repeat within about 0.015.

| Variant | AVX2 | AVX-512 |
|---|---|---|
| **Chosen** | 0.87 | 0.90 |
| Without computing the bank factors | 0.89 | 0.91 |
| Without applying them | 0.91 | 0.91 |
| Without the loops over outlets and boundary cells | 0.89 | 0.91 |
| Without the Froude flag | 0.88 | 0.88 |
| The divergence inside the x prediction, with a lane shift | 0.87 | 0.92 |
| Predictions not doubled | 0.86 | 0.90 |
| That, and the friction coefficient folded into the bank factor | 0.88 | 0.88 |

The guess that additions were the limit was wrong: removing two changed nothing. No one part holds the cost.
