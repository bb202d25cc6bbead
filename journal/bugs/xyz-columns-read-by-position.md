# An XYZ grid's columns were read by position, against its header

**Found by** the independent test of the forecast tool at 03b4256, as a lead.

**Symptom.** With the header `x,y,band,elevation`, the band number was the elevation. With `y,x,elevation`, the axes were swapped.

**Cause.** GDAL reads the first three columns unless it knows all three names, and does not know `elevation`.

**Fix.** Such a header is refused if it contradicts that order, or has further columns and does not call the third an elevation.

**Test.** `test_xyz_columns_are_read_by_name_or_refused` in tests/cluster/test_flood_raster_formats.py.
