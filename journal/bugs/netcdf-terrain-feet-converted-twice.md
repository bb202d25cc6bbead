# A NetCDF terrain in feet was converted twice

Found by the independent test of the forecast at 7f9a980. Cells of 10 ft became 0.929 m.

**Cause.** The NetCDF reader converted the axes to metres without telling the terrain reader.

**Fix.** A raster in feet keeps its coordinates and has a reference system in feet, with or without a grid mapping. So
it also needs a vertical unit, like other rasters in feet.

**Test.** `test_terrain_in_feet_keeps_its_coordinates` in tests/cluster/test_flood_netcdf_encodings.py.
