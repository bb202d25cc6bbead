# Boundaries, gauges, arrival times and detached forecasts

## Problem

A forecast needs rivers, tides and weather-model rain as inputs, and warnings as output. The files had to stay identical
for any tiling, and a rain-only forecast was not to pay for the additions. All timings are from one shared, loaded host.

## Arrival time

It is a fifth plane of the tile, updated once a round from the peak depth. To pay for it, the peak is packed as its excess
over the depth, which is 0 while water rises. The two were not measured separately.

| The demo with 2 members | Before | After |
|---|---|---|
| Bytes replicated among 3 sites, two runs | 530, 508 MB | 487, 488 MB |
| CPU time of `--sequential`, three pairs | 1 | 1.015 to 1.017 |
| CPU time of `--local`, three pairs | 1 | 1.020 to 1.030 |

Each pair ran at the same time on one core, because consecutive runs varied by more than the difference. The times include
writing the new raster and the report. The first version cost 1.022 to 1.029 and 1.029 to 1.046: `advance_sweep` had grown
past the compiler's inlining limit. A 10 s forecast of 4,000² cells, almost all input and output, takes 9% more CPU time
and no more wall time. Depth rasters are unchanged bit for bit.

## Boundaries and gauges

- Inflow could have been added to the rain array, but 100 m³/s into a 5 m cell overflows its 32 bits in about a minute.
  Rows with boundary cells take a separate path in each step instead.
- The time step anticipates a stage's depth, and twice an inflow's critical depth. With that, 50 random scenarios with a
  surge from 0 to 900 m³/s in 10 s had no restart, and equalled the sequential driver.
- Gauge samples are integers that tiles add to the member's outflow item, so they need no task and no order. Warnings use
  the rise of the peak depth in each interval, because sampled depths miss a peak between two samples.

## The analytic flood wave

The first test expected an RMS error below 3% of the inlet depth, and failed at n = 0.03. The error does not depend on the
depth, though. It is that of the omitted advection: a travelling wave obeys (1 − u²/gh) h′ = −n²u²/h^(4/3), which makes it
about 7/4 u²/g deeper. The test now bounds the error by that term plus 2 cm.

| n | u (m/s) | Inlet depth | RMS error | 7/4 u²/g | Front (exact: 1,800 m) |
|---|---|---|---|---|---|
| 0.03 | 0.25 | 0.54 m | 1.0 cm | 1.1 cm | 1,800 m |
| 0.1 | 0.25 | 1.51 m | 1.1 cm | 1.1 cm | 1,830 m |
| 0.03 | 0.5 | 0.98 m | 3.5 cm | 4.5 cm | 1,780 m |
| 0.1 | 0.5 | 2.74 m | 3.5 cm | 4.5 cm | 1,820 m |

## Collecting on another machine

The georeferencing, NODATA mask, gauges and map background are an input that the program copies to its output. A named
item would have needed its own cleanup, and a crash could have left it without its program or the reverse.

## Submission order

All scenarios used to load and upload at once. Now 8 at a time start from the smallest, and at least 4 from the largest.
With 60 forecasts of 60 million cells, a client on 4 cores and 3 sites on loopback, in three alternating runs:

| | First forecast runs after | Largest runs after |
|---|---|---|
| All at once | 0.7, 1.4, 1.3 s | 2.0, 2.0, 2.8 s |
| From both ends | 0.8, 0.7, 0.8 s | 2.2, 2.6, 2.2 s |

That is within the noise of a host whose load was about 200. The largest forecast is still among the last to start. A slow
link, where the order should matter more, was not measured.

## Bugs

- GDAL 3.6's `GetMetadataItem` does not find a NetCDF file's subdatasets. A test file with two variables found it.
- An invalid scenario left the previous night's summary in place, because the directory was opened after loading. Found by
  reading; all directories are now opened when the command starts.

## Files from real producers

The first tests used files that GDAL wrote, with consecutive intervals, and the reader ignored the start of a GRIB2
interval. The GRIB2 files below are one ECMWF field, rewritten by ecCodes in each centre's layout, with 186 mm in 3 hours.

| Layout | Before | With the declared intervals |
|---|---|---|
| GFS mean rates over hours 0–1, 0–2, 2–3 | **171 mm, with no message** | 186 mm |
| ECMWF running totals with no step 0 | 155 mm: the first hour was dropped | 186 mm |
| The same with `accumulation = "interval"` | **309 mm, with no message** | Refused |
| ICON totals, which are encoded as an accumulated rate | **3,600 times too much**, refused only above 0.7 mm | 186 mm |
| GFS totals, which overlap and repeat | Refused: GDAL names each interval length as a variable | 186 mm |

Real MRMS radar (GRIB2), KNMI Harmonie and Bureau of Meteorology files (NetCDF, one with axes in km), and the output of
`grib_to_netcdf` and CDO, were read correctly. CCSDS packing, ICON's own grid and an RMI file were refused with no
remedy; the errors now name one.
