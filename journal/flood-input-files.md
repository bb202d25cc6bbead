# Trusting GDAL less with input files

## Problem

`neap-flood` exited 0 with a wrong forecast on ordinary files. GDAL's raster API is made to display something: it guesses
a geotransform, reads text as 0, fills a short file with zeros, and reports its doubts as warnings, which we discarded.
The findings below are from the source of GDAL 3.6.2, and from files written by netCDF4-python and ecCodes. The earlier
tests used only files that GDAL wrote, so they shared its assumptions.

## NetCDF

The multidimensional API supplies arrays and attributes, and we interpret them. Its own interpretations were not enough:

| GDAL 3.6 | Consequence | Now |
|---|---|---|
| Ignores the axes' units when it builds the projection | Kilometres are read as metres | Axes are converted |
| Drops a rotated pole that has no ellipsoid | No projection | Built from the attributes |
| Passes degrees to `cos` for a cone with one parallel | No projection, in our test | Built from the attributes |

CF gives `false_easting` in the axes' unit, but files in kilometres exist with both 500 and 500,000. A value that would
exceed 65,000 km is taken as metres.

With several reference times and several lead times we could choose the latest run, or chain the runs. Chaining is wrong
for running totals, and either is a guess, so the file is refused. For members we first planned a list of dimensions that
are not members. An unnamed lead time would have passed it, so members must now be recognized, or named in the scenario.

## Truncation

libnetcdf returns zeros beyond the end of a classic file. Opening the file from memory does report a short one, but also
refused every valid test file with about 600 bytes of data or less. We walk the header instead, which gives the exact size.

GDAL omits a truncated GRIB message, so we walk those too. Comparing with ecCodes then found three more faults:

- A constant GRIB1 field is multiplied by its binary scale factor: 800 m³ of rain became 0.78 m³. We decode the constant.
- A grid stored from east to west is displaced by its width. It is refused.
- Padding after the last message is reported on standard output, which corrupted `--json`. GDAL no longer sees it.

ASCII grids are parsed here, since validating them needs every token anyway. A 1 s forecast of 3,000² cells took 5.1, 5.4
and 5.3 CPU seconds in 0.1.0, and 4.7, 4.3 and 4.3 now (alternating runs on one shared host, with other changes included).

Not detectable: a CSV or XYZ file declares no size, and most formats have no checksum.

## Network access

A list of allowed drivers would have had to exclude VRT, which mosaics need. Replacing GDAL's `/vsicurl/` handlers would
have left the WMS driver, libnetcdf's OPeNDAP client and the database clients. A seccomp filter that denies `socket` covers
all of them. It cannot be removed, so each file is read on a thread of its own. That exposed that libnetcdf silences HDF5
only on the first thread: a second NetCDF-4 file printed pages of diagnostics.

## Projections

Refusing projections by name missed polar stereographic at 50° N (area 17% too small on the ground) and UTM 15° from its
meridian (7%). Refusing by measured error alone would have refused the European and US equal-area grids, whose errors
exceed 1% at their edges. So the cell size is corrected, and only its variation and skew are limited. Errors up to 0.5%
are left, so that results in UTM do not change. The factor is rounded to four decimals, because PROJ's last bits depend on
the CPU.

## Break points and missing rows

The times alone cannot distinguish them: 0, 1, 2 and 24 h is a triangular hydrograph or a logger that stopped. Dropping the
check would have interpolated across a missing tide. A long regular record with an interior gap is still an error, constant
base flow is accepted, and the cases between get a warning.
