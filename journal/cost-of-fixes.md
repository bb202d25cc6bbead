# What the fixes since 0.3.0 cost

`bench/baseline.py --seed 31 --sites 24 --cells 4000000` on one host of 32 cores, with the two commits run alternately. All outputs were correct.

| Candidate | Makespan at 7f9a980 (s) | Makespan of the candidate (s) | Ratio of the medians |
|---|---|---|---|
| f83d5df without verification | 30.68, 31.40, 30.75 | 33.59, 34.96, 35.11 | 1.14 |
| f83d5df with verification | 33.14, 31.74, 32.29 | 69.96, 69.47, 72.89 | 2.17 |

Without verification, the daemons' median CPU time rose from 50.8 to 73.2 s. The cost of each fix was not isolated.

## At bb7e479

The same method, with no warm-up. 7f9a980 is unverified in both rows, and all outputs were correct.

| Verification | 7f9a980, s | bb7e479, s | Ratio of the medians |
|---|---|---|---|
| Off | 33.14, 30.57, 29.97 | 34.71, 34.97, 35.06 | 1.14 |
| On | 32.43, 31.36, 31.56 | 71.58, 71.92, 68.45 | 2.27 |

## At 0326a04

The same method. The candidate's forecasts have 3% more tasks, and its daemons used 72.6 s of CPU time against 54.2 s without verification.

| Verification | 7f9a980, s | 0326a04, s | Ratio of the medians |
|---|---|---|---|
| Off | 31.25, 30.69, 31.57 | 35.42, 34.21, 35.59 | 1.13 |
| On | 31.62, 31.83, 30.59 | 69.31, 69.70, 68.64 | 2.19 |
