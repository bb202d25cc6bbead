# flood-silent-misreads

**Found by** the independent test of the forecast at 7f9a980, and later reading.

| Symptom | Cause and fix |
|---|---|
| An ILWIS map that lacked part of its last row was accepted | GDAL ignores that short read. The size is checked. |
| −3 in a signed byte was 253 | GDAL 3.6 has no such type. Marked bands are converted; SAGA grids and widening VRTs are refused. |
| Land at 0 m where a VRT has no source | It had no NODATA value. A second read with another background finds those cells. |
| Rain of 999.9 in a grid, in every row, or beside 600 | It was compared only with the other values. From 999, only nines are always refused. |
| No warning for rain that starts after time 0 | It has one. |
| `24:00`, `T12Z` and `GMT+1` were refused | They are read. |
| A gauge line on an inflow's edge had no discharge | Water enters without crossing that face. The section goes around the cell. |
| Edge names were reversed in EPSG:2053 | They follow the directions of the axes. The report's maps still show x to the right. |
| A paused submitter could replace a later attempt | The outcome is an item of its own, so the worst case is a refusal. |
| A missing part of the output would be dry land | Never seen. Output format 5 counts the parts; no test removes one. |
| `run` ignored SIGTERM while no site answered | It checks every 10 s. |

The other leads were already fixed in 0.4.0, by reading and by their tests: the row limit of gauges, a name of 245 bytes, a `scale_factor`
as text, unwritten bytes, an alternating total, GRIB times, the `.prj` file of an XYZ grid, a smaller tile, a missing high water, m²/s and mm/day.
That `cdo` cannot open gauges.nc was not examined: the file has the layout of Delft-FEWS, and xarray and netCDF4 read it.

**Test.** test_flood_raster_formats.py, test_flood_series.py, test_flood_gauges.py, test_flood_publication.py and test_flood_alerts.py in tests/cluster.
