# Restarting totals, rounded times and undeclared fill values were misread

**Found by** a search of public bug reports of other tools, and trying each on neap-flood.

| Input | Symptom | Fix |
|---|---|---|
| Running totals of two reference times | 24 mm of 36, because the second run's first total had the first run's last subtracted | Each band has its reference time, from GRIB, or from a NetCDF reference or lead coordinate. A total restarts where that changes. An overlap, a gap, and a reference time for every band are refused. |
| Zeros outside a `gdalwarp` cutline | 3.4 times the flooded area | A common fill value whose border is a vertical step is refused, with the line `terrain_nodata = [0]` that resolves it. |
| Float32 times | Unix seconds have a resolution of 128 s, so steps of 300 s became 256 or 384 s | The times are restored to the longest round period that is at least twice the resolution and fits them all, or refused. This covers bounds, packed integers, and float64 that was converted from float32. |

**Options not taken.** Treating zeros as NODATA without asking would delete a sea at elevation 0. Refusing every float32 time would refuse
hourly "hours since 1900", which are exact. Fitting a constant step to rounded times fails for files whose steps lengthen.

**Limits.** A NetCDF total that restarts with no reference or lead time, and decreases in no cell, still loses rain. Zeros beside land
under 1 m are not detected, nor fill values outside the list in terrain_fill.cpp. A cliff coast at exactly 0 is refused until
`terrain_nodata = []` is set. Times that were rounded and then converted to another epoch show no trace of it.

**Tests.** tests/cluster/test_flood_misreads.py.
