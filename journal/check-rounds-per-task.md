# Check: flood tasks of several rounds

An independent check of the flood tasks that run several rounds. It found no difference.

## Method

Random scenarios on a valley raster of 90-170 by 90-140 cells, with 1 or 2 members, `steps_per_round` from 1 to 32, point and line gauges, and a saved state at a random second. Each scenario is followed by a warm start from the reference's saved state.

The reference is `neap-flood --sequential` at 5efb2ba2, which predates the change. Every output file was compared byte for byte with that of `--local`, with 1 or 3 workers on one host, in two tilings:

- `rounds_per_exchange=2` with a `tile_size` from 16 to 70;
- one tile for the whole raster, with a `task_ms` of 1, 3 or 60.

## Result

89 scenarios and 356 comparisons, all equal. Of the 84 scenarios whose inputs were counted, 55 had an inflow, 49 a stage boundary, 34 losses, 28 a NetCDF rain grid, 18 storms, 17 CSV rain, 21 no rain, and 16 an initial water level.

## Not covered

A cluster of several sites, faults, the defaults for a batch of 16 or more scenarios, `steps_per_round` of 64, and GRIB input. The parity of the round in which a state was saved was random and not recorded.
