# Measuring the night on desktops

The published efficiency left out the cores of the daemons. `neap bench night` now pins each site to as many CPUs as it has
workers, and has the long night and its eighth. Their size raised three problems.

## The useful work of members that take hours

The largest member of the long night needs about 6,400 sequential seconds, so `neap-flood --local` supplies its output. But only
the sequential driver counted cell updates. Now the tiles report their counts through the coordinator. They might have depended
on the tiling, since a narrow strip skips more dry cells, but they hardly do. For 2,000² cells under three storms for 4,000 s:

| Driver | Owned updates, billions |
|---|---|
| Sequential | 18.258 |
| Tiles of 760 | 18.263 |
| Tiles of 256 | 18.162 |

Scaling `--local`'s task time instead would have carried that machine's noise into every later efficiency.

## A short calibration

The cost of an update came from a whole member of up to 40 s on every core. The long night's smallest takes 110 s or more, while
all machines wait. One virtual machine ran these members eight at a time:

| Side in cells; simulated seconds | Runs | Nanoseconds an update |
|---|---|---|
| 1,040; 2,500 | 12 | 2.05 (1.64 to 2.65) |
| 350; 14,700 | 12 | 1.98 (1.45 to 2.64) |
| 220; 40,000 | 12 | 2.16 (1.50 to 2.69) |
| 1,040; 14,700 | 2 | 2.06 |
| 1,040; 40,000, which ended on an emptier machine | 1 | 1.84 |

The noise hid any bias. So the first and the fourth shared one CPU, which gives both the same conditions: 1.88 against 1.83 ns.
The benchmark times the smallest catchment, shortened to about 5 s, and so may overstate an efficiency by 3% of its value. One
core's figure varies by about 15%; the mean over the pool is what counts.

## References that last

A reference's key included every output file of a sample forecast, so a new sentence in `report.html` would have discarded 30,000
core-seconds. The key now covers the rasters and `outflow.csv`. The other files have a second digest, which is compared while the
sample's is unchanged. The sample has storms now, since a change of their rain did not alter the old one.

## Other commits

The hosts communicated through the cluster under test, which fails once its protocol differs from the driver's. `--control` starts
two sites of the driver's own version for that, and the driver reaches the measured sites only through their own commands. A socket
of its own would have needed authentication and retries, which the client library already has.
