# A projected GRIB grid that starts in the north was displaced by its height

Found by the independent test of the forecast at 7f9a980. A terrain 39 km outside a Lambert grid got its rain.

**Cause.** GDAL 3.6 reorders the rows, but takes the first point as the south-western one.

**Fix.** grib_grid.cpp projects the first point and applies the scanning mode. ecCodes 2.28 ignores that mode for
Lambert grids, but the WMO's table is unambiguous, so the file is read and not refused.

**Test.** `test_projected_grid_starts_at_its_first_point` in tests/cluster/test_flood_grib.py.
