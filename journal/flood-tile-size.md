# Small tiles only for a pool that needs them

## Problem

A command of under 16 scenarios cut each forecast into 128 tiles, down to 400² cells, whatever the pool. On three sites of four
workers on **one host**, tiles of 800² gave the flood's module 6 to 7 points more of the cores. With 1.3 tiles for each core, 6 to
7% of the cores idled, and tiles of 1600² were slower than either.

## The rule

The tool asks for the cluster's status, and aims at three tiles for each worker and at least four for each site, divided among the
command's scenarios. The limits of 128 tiles and of 400² cells stay, so no forecast gets smaller tiles than before. Sites count in
every state, and a pool without workers counts as large, since forecasts are submitted before the desktops arrive. The request is
omitted if its answer cannot matter. A batch, and so the night, is unchanged: it has only 2.5 tiles for each core.

## Gain by itself

**Simulated**: `simulate_night member --tile-size N`, seed 31 unless there is a range, which covers seeds 31 to 34.

| Sites × workers | 424²: makespan; daemons | 600² | 690² to 800² |
|---|---|---|---|
| 3 × 4 | 164.6; 197 s | 163.1; 154 s | **157.2; 124 s** |
| 12 × 1 | 206 to 220; 322 to 340 s | 538 s, and 208 s with seed 32 | **187 to 194; 199 to 211 s** |
| 8 × 4 | 64.6; 209 s | 66.1; 175 s | 65.1; 130 s |

**One host**: `neap bench member --sites 4 --workers 1 --length 900`, seeds 13 and 14, one run each, beside other work on other
cores. The digests of the three columns are equal.

| | 0.7.0 | Now, with `tile_size=424` | Now |
|---|---|---|---|
| Makespan | 41.9, 39.1 s | 38.3, 37.4 s | 43.7, 37.0 s |
| Daemons | 27.2, 23.4 s | 25.3, 22.7 s | 22.1, 18.3 s |
| Messages | 45, 46 thousand | 46, 46 thousand | 28, 27 thousand |
| Sent | 2.37, 2.11 GB | 2.17, 2.15 GB | 2.49, 2.14 GB |
| Idle core-seconds | 7.7, 8.3 | 5.2, 6.1 | 15.3, 10.7 |

On these real sites, larger tiles save a sixth of the daemons' time and 40% of the messages, but **no makespan gain shows**. Cores
idle more, and the channels carry 45% more, probably because each move is larger.

## A collapse that was seen and not fixed

The run of 538 s (`member --sites 12 --workers 1 --tile-size 600 --seed 31`) was normal for 150 s, and then suspended healthy sites
36 times and moved 7,383 anchors. By reading, a one-core site's daemon delays its worker during a transfer, the task is completed
elsewhere, and `record_wasted_run` charges the whole delay to the site. Its anchors then move, which delays the receivers. This is
[N30](bugs/known-n30-healthy-sites-suspended.md). The daemon's own CPU time should be excused there, as `PreemptionFilter` does.
