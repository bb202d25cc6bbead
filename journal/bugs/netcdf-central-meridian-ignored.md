# NetCDF rain was displaced if its meridian had another attribute name

Found by the independent test of the forecast at 7f9a980. With `longitude_of_projection_origin`, a storm moved by 128 to
714 km.

**Cause.** GDAL 3.6 substitutes 0 for each parameter that it does not find.

**Fix.** netcdf_mapping.cpp builds the listed projections itself, with the usual alternative names, and refuses one that
lacks a parameter. Requiring every parameter was too strict: pyproj omits the pole of a polar projection, and UTM
mappings omit the equator, so these two are inferred.

**Test.** `test_grid_mapping_has_the_positions_of_proj` in tests/cluster/test_flood_netcdf_encodings.py.
