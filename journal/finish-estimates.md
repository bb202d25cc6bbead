# Finish estimates

## Problem

Three storm forecasts were predicted to take 103 to 129 s, and took 203 to 301 s. The estimate assumed that the remaining
simulated time costs as much as the mean so far, but a forecast's first rounds are nearly dry. The goal is a range with both
ends within 20% of the run time, once a quarter of it has passed.

## The cost of the remaining work

The data are the cell updates of each round in 69 single members: five kinds of weather, cells of 5 to 30 m and three seeds.
They do not depend on the machine. A miss is a member with either end over 20% wrong at any time after the first quarter.

| Method | Misses with storms, of 41 | With uniform rain, of 28 |
|---|---|---|
| Mean cost so far, with no range | 32 | 26 |
| Cost over the last quarter of the run time; range −5% to +10% of the rest | 18 | 15 |
| Progress weighted by (rain / 60 mm)^(1/4), a window of 40% and ±10% | 16 | 8 |
| By (rain / 250 mm)^(5/16), −5% to +15% | 14 | 9 |
| **By 0.4 + 0.6 (rain / 120 mm)^(1/2), −5% to +10%** | **11** | **2** |

The constants were fitted to these same members. The power 5/16 had no miss on the first nine, and failed on the next
cell size that was tried.

Seven of the remaining misses are 22 to 29% early, mostly where a late storm reaches new ground. Tracing the storms over 144
points of the terrain was expected to fix those, but left 12 to 15 misses of 60 against 12, and was removed. The worst is 331%
late: a terrain of 750 m that drains completely. Nothing short of running the model predicts that.

## Real runs

One host, four one-worker sites, with other jobs at a load of about 60 on 32 cores. The four workers received between 1.2
and 3.3 cores, changing within seconds, so these runs do not show what a quiet pool gives. The last column replays the
method with the workers' CPU time as the clock. All used a window of 10 s for the cores.

| `demo.toml` with | Run time | Estimate at a quarter of it | Worst ends in CPU time |
|---|---|---|---|
| 24 members | 43 s | 31 s | −17% to +1% |
| 8 members for 4 h, beside the next two | 163 s | 147 s | −15% to +7% |
| 7 h | 237 s | 270 s | −5% to +15% |
| 10 h | 249 s | 285 s | −2% to +25% |
| 4 members, storms for all of 4 h | 51 s | 42 s | −14% to +1% |

An earlier series on that host, with the power 5/16, had worst ends of −46% to +67% in wall time, and once +300%. That did
not recur. The likely cause is a few seconds without cores inside the window, which is now at least 30 s.
`bench/finish_estimates.py` repeats the measurement on any cluster.

## Cost

A catalog shard keeps up to 32 samples of a program, each at least 4% of the run time after the last, and writes them in
batches that its progress reports cause anyway. Estimates are computed only by whoever asks for the status.
