# How the benchmarks measure

## Verification that is cheaper than the run

A minute on 420 cores is 25,000 CPU seconds, so the expected answer cannot come from repeating the work. Modules have no
clock either, so tasks cannot spin until a deadline.

- Padding whose result is discarded would be free to verify, but a runtime that skipped it would go unnoticed. The
  padding is therefore a linear congruential generator, which the reference advances in one multiplication.
- The stencil's sweeps alone would still take minutes. All blocks of 4 x 4 tiles start equal, so the reference sweeps one.
  That would hide a halo delivered to the same position of another block, so each tile also chains a checksum of its own.
- The flood model has no such shortcut. Its digests are cached.

A fixed step count drifts with the processor's speed. With 40 to 140 runnable processes on 32 shared vCPUs, the cost
before and after a run differed by 0.3 to 10% for padding, and once by 27% for the flood kernel. The report averages the
two and shows the difference.

## Counters in files

A status request visits every site, and its timing depends on the network under test. Stalls need a resolution of tens of
milliseconds, which status polling cannot give at 1,000 sites. Each site appends to a local file instead, and only
summaries cross the network, after the run.

## Sizing the night

The first guess was that cell updates are proportional to simulated time: 0.6 for each cell and second, fitted to small
and short forecasts. Forecasts of the full night's size showed 1.3 to 1.7, so the night would have been 2.3 times too
long. Deeper water needs shorter steps.

| Side, cells | Simulated time, s | Updates for each cell | 1000 x (time / 1800)^1.41 |
|---|---|---|---|
| 1,000 | 600 | 187 | 212 |
| 1,000 | 1,800 | 1,144 | 1,000 |
| 1,000 | 5,000 | 3,579 | 4,223 |
| 1,040 / 1,800 / 3,500 | 16,500 | 20,776 / 28,712 / 21,720 | 22,738 |

A small night cannot have long tasks: its catchments are smaller than one tile. A night of 34 CPU seconds asked for 10 ms
and got 0.24 ms. Small nights now take up to 64 steps in a round, which narrows the gap but does not close it.

## Peers

With each writer's 32 updates summed in one task, Ray made 9,485 and Dask 13,193 hot-item updates a second in a short run
on a loaded host, and MPI 360,249. Sending each update to an actor had given about 3,000 and 1,700, so a ratio against
actors would flatter Neap several times over.

## The night's sample overstated the sequential time

The sample was a forecast of 1,000 x 300 cells under uniform rain, on the assumption that a state in the cache suits the kernel
best. But a full night reported 85,467 sequential seconds, and the reference runs had taken 67,081 on other machines. So four
forecasts ran side by side, twice on each of six **separate machines**:

| Forecast | Mean ns for an owned update |
|---|---|
| The sample | 1.93 |
| 700² cells for 4,000 s | 1.86 |
| 4,000² cells for 1,500 s | 1.87 |
| 1,040² cells for 14,700 s, like the night's smallest | 1.71 |

Short runs cost more for each update; the cause was not isolated. So earlier night efficiencies in this journal are up to 13% too
high, relatively. The benchmark now times one of the night's own members. On the two fastest reference machines, updates of
large forecasts took 1.00 ns and those of small ones 0.92, so the new figure errs low.

Pinning daemons to the spare cores and workers to their own changed nothing: a 16-site stencil's tasks took 6 to 7% longer than
their CPU time in the sample either way. The machines reported about 3% of their busy time as stolen by the host.
