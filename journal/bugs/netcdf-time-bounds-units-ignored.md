# The time bounds of xarray shifted the rain by one interval

Found by the independent test of the forecast at 7f9a980. 150 mm fell six hours late.

**Cause.** Bounds were read in the units of their coordinate, but xarray gives them their own epoch.

**Fix.** Bounds of times and of axes are converted from their own units.

**Test.** `test_default_time_bounds_of_xarray_are_read_in_their_own_units` in
tests/cluster/test_flood_netcdf_encodings.py.
