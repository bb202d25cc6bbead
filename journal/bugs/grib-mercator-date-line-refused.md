# grib-mercator-date-line-refused

**Found by** the independent test of the clients at a238824.

**Symptom.** A Mercator grid that crosses 180° did not cover a terrain east of that line.

**Cause.** GDAL's central meridian is 0, so x jumped within the grid.

**Fix.** The projection is centred on the grid.

**Test.** `test_positions_equal_those_of_eccodes[mercator_date_line_1]` in tests/cluster/test_flood_grib.py.
