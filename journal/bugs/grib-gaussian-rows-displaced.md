# The rows of a Gaussian GRIB grid were displaced

Found by the independent test of the forecast at 7f9a980. A terrain at 40 S got the rain of the row at 37.67 S.

**Cause.** GDAL 3.6 spaces the rows by 90 / N degrees.

**Fix.** grib_grid.cpp computes all axes from the message, for listed grid types and scanning modes, and takes only the
projection from GDAL. Gaussian latitudes come from an expansion of the Legendre roots. This also corrects GRIB1 grids
without increments, for which GDAL takes the missing value as 65.535 degrees.

**Test.** `test_positions_equal_those_of_eccodes` in tests/cluster/test_flood_grib.py.
