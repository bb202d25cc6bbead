# Rounds, tiles and halos of the night

The first design had long rounds and packed tiles. [Short rounds](#short-rounds-on-unpacked-tiles) replaced it.
[flood-task-cost.md](flood-task-cost.md) and [flood-start-and-tail.md](flood-start-and-tail.md) have the later changes.

## Problem

The baseline's efficiency was 0.2 to 0.25. A member that spans sites replicates every tile once in each round. At 300
million cell updates a second and 16 bytes a cell, rounds of S steps change 4.8 GB / S for each core-second: 300 MB at 16
steps, against a link of 125 MB/s. Redundant halo work grows as (1 + S / T)² on tiles of side T. So long rounds need large
tiles, and give long tasks.

All figures are single runs on one shared host at a load of 7 to 30. CPU times vary by 20% between runs.

## One member on three sites

2,400² cells for an hour. The sequential driver takes 59.6 CPU seconds.

| Variant | Tasks | Task time | Daemon CPU | Replicated |
|---|---|---|---|---|
| 16 steps, tiles of 384, raw | 13,936 | 75.6 s | 76.5 s | 31.5 GB |
| 64 steps, tiles of 1024, packed | 1,004 | 81.4 s | 16.4 s | 4.9 GB |
| 128 steps, rounds of at most 80 s and 1/8 of the elapsed time | 754 | 87.5 s | 16.3 s | 4.6 GB |
| **128 steps, at most 120 s and 1/5** | 594 | 83.3 s | 14.8 s | 3.7 GB |

In the second row, the step count explains at most 4x of the 6.4x; packing and tile size were not measured separately.
The third row gained little because the limit of 80 s kept most rounds at 64 steps, with halos for 128. The last row is
44 MB for each second of tasks. Its tasks cost 1.4 times the sequential driver, so such a member cannot exceed an
efficiency of about 0.7, or 0.6 if the daemon shares the worker's core.

A small baseline (16 forecasts, 1.6 million cells, 1,500 s, 6 sites with spare cores for the daemons; the runtime also
changed between the two builds):

| | Makespan | Efficiency | Useful updates a second | Sequential | Task time | Daemon CPU |
|---|---|---|---|---|---|---|
| Before | 8.45 s | 0.49 | 910 million | 25.0 s | 39.8 s | 21.9 s |
| After | 6.07 s | 0.55 | 1,233 million | 19.9 s | 31.1 s | 6.6 s |

## Accuracy

A round's step count doubles only while the round stays short in simulated time, so steps are never shortened to fill a
round. The step counts fell by 1%. The largest depth changed by under 0.1 mm on two generated terrains, and from 21.137 to
21.106 m on SRTM mountains. No member of the demo or the SRTM run restarted. A restart still begins at time 0.

The active columns are found every 16 steps. Once a round, their margin of 129 dry cells would have slowed the sequential
driver too, and raised the efficiency for no gain.

## Packing

The format is that of Stream VByte with a code for 0. It is written here because it packs directly from the patch's rows,
inside a module that is compiled for three instruction sets. No general compressor was measured. Output depths are
rounded to 15 µm and sent as differences: the files of a 1,300² forecast fell from 9.7 to 5.6 MB.

With these, the faster terrain generator and a thread for each output raster, a 10 s forecast of 6,000² cells, which is
almost all input and output, takes 5.3 s and took 9.3 s. Rasters are written block by block, past GDAL's shared cache,
whose evictions could otherwise reorder a large file's blocks. That was found by reading, and was not observed.

## Costs and failures

- A lone small forecast is split into strips, whose halos are now deeper: 300² cells take 11.2 CPU seconds and took 9.0.
  As one tile they take 8.1, so commands of many scenarios use no strips.
- Splitting the friction loop in three, to shorten its chain of square roots, lost 3% on both AVX2 and AVX-512.
- The kernel's best and median rounds, in million updates a second, were 521 and 431 on AVX-512 and 295 and 259 on AVX2,
  with rows of 1,200 cells. With rows of 8,000 they were 393 and 380 on AVX-512. The sequential driver has no blocking by
  columns, so it is 12 to 25% too slow on the widest catchments, which overstates their efficiency.
- Not built: a block's round as a chain of 10 ms tasks. Each would copy its part of the block, and every token to another
  site would replicate the half-finished blocks too. Skewed tiles have no redundancy, but only a third of them can run at
  once, and the wavefront spans more than the two rounds that the time step allows.

## Short rounds on unpacked tiles

The full night reached 31%, and a quarter of its core time was halo work, packing and copying. Once the runtime replicated
tiles by lineage, a round's length no longer changed the traffic. A tile of W x H cells repeats 32 / W + 17 / H of its
work at 16 steps, which is 6.5% for tasks of 10 ms. By calculation, 32 steps would repeat 15%, and 8 steps would double
every cost of a round, including the daemon's copy of the tile.

- A `Write` access copied the tile before the task began. `Rewrite` gives the old body and an uninitialized new one, and
  the round streams from one to the other. The daemon still copies the result, which is about 6% of the tasks' time.
- A member of one tile has no coordinator, and runs as many rounds in a task as fill `task_ms`.
- Arrival times are a list, because a cell gets one at most once. That saves a fifth of the state.
- With a lag of four rounds, a tile that became active again after one round would not be ordered after its last task.
  It now stays inactive for three, and the margin around water is 8 halos, not 4. A comparison of outputs passed
  without this rule, because the race needs a late task; the test now uses the happens-before check.
- Gathering 17 columns from long rows was 4% of the workers' time, in the first load of each copy. A prefetch cut it to
  about 2%.

One member of 2,300² cells with `--local --workers 1`, beside the sequential driver on a loaded host: the worker took 21.5
and 22.2 CPU seconds, and the driver 20.8 and 19.8 without its halos. The next change added about 1%.

## Halo bytes

A remote halo crosses a link three times, and in the simulator edges of 100 KB left a member 44% busy at 60 MB/s. Bytes
for each cell of a catchment over a whole night, of 12 unpacked; about 55% of the cells are wet:

| Prediction | 0, 1, 2 or 4 bytes | 0, 4, 8 or 16 bits | Exp-Golomb | Rice |
|---|---|---|---|---|
| The row before (0, 2, 3 or 4 bytes) | 3.98 | 3.58 | 3.30 | 6.52 |
| The last round | 2.81 | 2.83 | 2.13 | 2.96 |
| **Both** | **2.20** | 1.96 | 1.75 | 3.15 |
| Linear from two rounds | 1.91 | 1.46 | 1.34 | 2.84 |

The chosen one uses the existing vectorized packer, and one stored halo at the receiver, which adds 7% to a tile's state.
Two rounds would need four. Discharges are rounded to 24 bits after each round, which saves up to two bytes for a wet cell.

## Start and tail

These were reasoned, and not timed separately.

- Terrain is generated in float32, row by row, and uploaded raw, so that a task reads it in place.
- Peak depths are rounded to the rasters' resolution before they are packed. Each tile's statistics run at the site of one
  member's tile and read the others, which moves no ownership. A sorting network replaced a sort for each cell.
- The command keeps results packed and unpacks them row by row. The full night's rasters were 8.5 GB of first-touch memory.
- Left: compressing the rasters takes 0.25 µs a cell, or about 4 s on four threads for the largest forecast, and it starts
  only when all of that forecast's output has arrived.
- GDAL's `NUM_THREADS` gave the same bytes and saved 0.5 s on 16 million cells. It is not used: the threaded encoder was
  fixed for a deadlock in 3.7.3, and Debian 12 has 3.6.
