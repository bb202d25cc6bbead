# NetCDF depths in a VRT were read as elevations

**Found by** the independent test of the forecast tool at 03b4256.

**Symptom.** A channel bed at -2 m was at +2 m.

**Cause.** Only the reader of a whole NetCDF file checked `positive` and `standard_name`.

**Fix.** A VRT's NetCDF sources get the same check.

**Test.** `test_netcdf_depths_are_refused_alone_and_in_a_mosaic` in tests/cluster/test_flood_raster_formats.py.
